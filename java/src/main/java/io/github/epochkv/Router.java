package io.github.epochkv;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;

/** Fetches the routes that calls lack or doubt, and finds a relay to an owner that only this client cannot reach. */
final class Router {
    static final long RELAY_DELAY = Clock.SECOND;

    private static final int PAGE_LENGTH = 64;
    private static final int MAX_LOOKUP_COUNT = 960;
    private static final int MAX_KNOWN_ROUTE_COUNT = 1024;
    /** It exceeds the encoded size of a hash, a partition or an epoch. */
    private static final int MAX_ELEMENT_BYTES = 11;
    private static final long SUBSCRIPTION_WAIT_MILLIS = 1000;
    private static final long RELAY_PROBE_INTERVAL = 500 * Clock.MILLISECOND;
    /** A split that the nodes have not known for this long was lost with its children. */
    private static final long LOST_SPLIT_DELAY = 3 * Clock.SECOND;

    /** It is null until the first answer. */
    RouteTable table;
    /** The reason for which the last lookup has brought no route, or null. */
    String lookupError;

    private final Pool pool;
    private final EventLoop loop;
    private final EventLoop.Batch queries;
    private final RouteQuery lookup;
    private final RouteQuery subscription;
    private final List<Long> missingHashes = new ArrayList<>();
    private final Set<Route> doubtedRoutes = new LinkedHashSet<>();
    private final Map<Peer, RelayProbe> relayProbes = new HashMap<>();
    /** The route of the last answer that has brought nothing new. A request that names it makes the node ask the controller. */
    private Response.RouteUpdate outdated;
    private long outdatedSince;
    private long outdatedAt;
    private long routeRevision;
    private long refreshedAt;

    private record RelayProbe(long callId, long sentAt) {
    }

    Router(Pool pool) {
        this.pool = pool;
        loop = pool.loop;
        queries = loop.createBatch(this::sendQueries);
        lookup = new RouteQuery(pool);
        subscription = new RouteQuery(pool);
    }

    /** Asks for the route of hash. The caller repeats that for as long as it waits. */
    void reportMissing(long hash) {
        if (missingHashes.size() < MAX_LOOKUP_COUNT) {
            missingHashes.add(hash);
        }
        queries.request();
    }

    /** Asks for a newer route. The caller repeats that for as long as it waits. */
    void reportStalled(Route route) {
        doubtedRoutes.add(route);
        queries.request();
    }

    /** Takes every response. isQuery is true unless it belongs to a call. */
    void handleResponse(Link link, Response response, boolean isQuery) {
        boolean hasLearned = !response.routes.isEmpty() && storeRoutes(response);
        if (isQuery) {
            handleQueryAnswer(link, response, hasLearned);
        }
        if (response.routeRevision > routeRevision && table != null && loop.now >= refreshedAt + Clock.SECOND && link.isUsable()) {
            routeRevision = response.routeRevision;
            refreshedAt = loop.now;
            link.send(createSubscription(link, List.of()));
        }
    }

    void forgetRoutes() {
        listRoutes().forEach(route -> route.isReplaced = true);
        table = null;
        routeRevision = 0;
        pool.listener.wakeCalls();
    }

    private Collection<Route> listRoutes() {
        return table == null ? List.of() : table.listRoutes();
    }

    private boolean storeRoutes(Response response) {
        if (table == null && response.clusterId != 0 && response.rootCount != 0) {
            table = new RouteTable(response.rootCount);
        }
        boolean hasLearned = false;
        for (Response.RouteUpdate update : response.routes) {
            Route route = table == null || update.members().isEmpty() ? null : table.prepareUpdate(update.partition(), update.epoch());
            if (route != null) {
                route.epoch = update.epoch();
                route.members = update.members().stream().map(member -> pool.getPeer(member.address())).toList();
                route.ownerName = update.members().get(0).name();
                route.isRedirecting = false;
                hasLearned = true;
                pool.listener.wakeCalls();
            }
        }
        return hasLearned;
    }

    private void handleQueryAnswer(Link link, Response response, boolean hasLearned) {
        boolean isLookup = lookup.acceptAnswer(response, hasLearned);
        if (isLookup) {
            lookupError = response.status == Status.OK ? null : link.peer.address + ": " + response.describeStatus();
        }
        if ((isLookup || subscription.acceptAnswer(response, hasLearned)) && !hasLearned && table != null) {
            response.routes.stream().filter(update -> table.isSplit(update.partition())).findFirst().ifPresent(this::recordLostSplit);
            outdated = response.routes.isEmpty() ? null : response.routes.get(0);
        }
        relayProbes.forEach((owner, probe) -> {
            if (probe.callId == response.callId && response.status == Status.OK) {
                owner.recordRelay(link.peer);
                pool.listener.wakeCalls();
            }
        });
    }

    private void recordLostSplit(Response.RouteUpdate parent) {
        outdatedSince = loop.now - outdatedAt > LOST_SPLIT_DELAY ? loop.now : outdatedSince;
        outdatedAt = loop.now;
        if (loop.now - outdatedSince > LOST_SPLIT_DELAY) {
            outdatedAt = 0;
            forgetRoutes();
        }
    }

    private void sendQueries() {
        Link source = missingHashes.isEmpty() ? null : lookup.selectSource(null, listRoutes());
        if (source != null && (lookup.isFirstAttempt() || pool.budget.admitQuery(Budget.Query.ROUTES))) {
            lookup.send(source, createLookup(source));
        }
        missingHashes.clear();

        List<Route> doubted = new ArrayList<>(doubtedRoutes);
        doubtedRoutes.clear();
        doubted.removeIf(route -> route.isReplaced);
        Collections.shuffle(doubted);
        source = doubted.isEmpty() ? null : subscription.selectSource(doubted.get(0), listRoutes());
        if (source != null && pool.budget.admitQuery(Budget.Query.ROUTES)) {
            Request request = createSubscription(source, doubted);
            // The silence of a node that has not just responded must not pass for a wait.
            request.waitMillis = loop.now - source.heardAt < Link.OVERDUE_DELAY ? SUBSCRIPTION_WAIT_MILLIS : 0;
            subscription.send(source, request);
        }
        relayProbes.values().removeIf(probe -> loop.now - probe.sentAt > RELAY_DELAY);
        doubted.forEach(this::seekRelay);
    }

    private Request createLookup(Link link) {
        Collections.shuffle(missingHashes); // One unavailable route must not delay the others.
        Request request = new Request(Operation.ROUTES, "");
        request.arguments.putFixed64(Request.ROUTE_HASH, missingHashes.get(0)).putNumber(Request.LIMIT, PAGE_LENGTH)
                .putMessage(Request.KNOWN_ROUTES, new Encoder(0));
        missingHashes.stream().skip(1).distinct().limit(link.getMaxArgumentBytes() / MAX_ELEMENT_BYTES)
                .forEach(hash -> request.arguments.putFixed64(Request.OTHER_ROUTE_HASHES, hash));
        if (outdated != null) {
            request.partition = outdated.partition();
            request.epoch = outdated.epoch();
        }
        return request;
    }

    /** Lists doubted, and then as many other cached routes as fit, in a KnownRoutes of api/route.proto. */
    private Request createSubscription(Link link, List<Route> doubted) {
        Set<Route> listed = new LinkedHashSet<>(doubted);
        listed.addAll(listRoutes());
        Encoder partitions = new Encoder(listed.size());
        Encoder epochs = new Encoder(listed.size());
        IntSupplier freeBytes = () -> link.getMaxArgumentBytes() - partitions.getSize() - epochs.getSize();
        listed.stream().limit(MAX_KNOWN_ROUTE_COUNT).takeWhile(route -> freeBytes.getAsInt() > 4 * MAX_ELEMENT_BYTES).forEach(route -> {
            partitions.putVarint(route.partition);
            epochs.putVarint(route.epoch);
        });
        Request request = new Request(Operation.ROUTES, "");
        request.arguments.putMessage(Request.KNOWN_ROUTES,
                new Encoder(0).putMessage(1, partitions).putMessage(2, epochs).putNumber(3, doubted.size()));
        return request;
    }

    /** Probes the owner of route through another node, once a failover would have ended. */
    private void seekRelay(Route route) {
        Peer owner = route.getOwner();
        RelayProbe last = relayProbes.get(owner);
        if (!owner.isSilent() || pool.isolation.isActive() || loop.now - owner.failingSince < RELAY_DELAY
                || owner.relay != null || last != null && loop.now - last.sentAt < RELAY_PROBE_INTERVAL) {
            return;
        }
        Link relay = subscription.findBestLink(route);
        if (relay != null && relay.peer != owner && pool.budget.admitQuery(Budget.Query.PROBE)) {
            Request probe = new Request(Operation.PROBE, "");
            probe.partition = route.partition;
            probe.epoch = route.epoch;
            probe.allowsForwarding = true;
            relay.send(probe);
            relayProbes.put(owner, new RelayProbe(probe.callId, loop.now));
        }
    }
}
