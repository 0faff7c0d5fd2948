package io.github.epochkv;

import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;

/** A Response of api/request.proto. */
final class Response {
    /** The key's state: the fields value, version, token, holder, ttl_ms, session_key, session_token and holder_count. */
    final Entry entry = new Entry();
    long callId;
    Status status = Status.OK;
    long commitVersion;
    long ticket;
    List<Entry> records = List.of();
    List<Event> events = List.of();
    boolean hasMore;
    List<RouteUpdate> routes = List.of();
    long clusterId;
    long rootCount;
    String message = "";
    int failedCondition;
    Greeting greeting;
    List<Long> predecessorClusterIds = List.of();
    long retryAfterMillis;
    List<Long> failedTokenConditions = List.of();
    int failedOperationNumber;
    int window;
    /** It is true if the answer to a ping has a window for any class. */
    boolean hasWindows;
    long requestDelayMillis;
    long routeRevision;
    boolean needsConnection;
    long sessionProof;
    /** The partitions that replace the addressed one. The client sets them itself, in place of an answer. */
    List<Long> children = List.of();

    /** A Route of api/route.proto. The first member is the owner. */
    record RouteUpdate(long partition, long epoch, List<Member> members) {
    }

    /** An Endpoint of api/route.proto. */
    record Member(String name, String address) {
    }

    /** A Greeting of api/connection.proto. ticket is null unless the client has asked for one. */
    record Greeting(String memberName, long clusterId, Decoder ticket) {
    }

    static Response decode(Decoder input) throws ProtocolException {
        Response response = new Response();
        while (input.hasRemaining()) {
            response.decodeField(input.readField(), input);
        }
        return response;
    }

    /** Returns the time for which the node asks the client to hold back its requests. */
    long getPause() {
        return Math.min(retryAfterMillis * Clock.MILLISECOND, 3 * Clock.SECOND);
    }

    /** Reports whether a success is the stored outcome of a write whose lease has ended since. */
    boolean isReplayOfEndedLease() {
        return entry.version != 0 && entry.token != 0 && entry.ttlMillis == 0;
    }

    String describeStatus() {
        return message.isEmpty() ? status.name() : status + ": " + message;
    }

    private void decodeField(int field, Decoder input) throws ProtocolException {
        switch (field) {
            case 1 -> callId = input.getNumber();
            case 2 -> status = Status.findByNumber(input.getNumber());
            case 4 -> commitVersion = input.getNumber();
            case 5 -> entry.version = input.getNumber();
            case 6 -> entry.value = input.getBytes();
            case 7 -> entry.token = input.getNumber();
            case 8 -> entry.holder = input.getText();
            case 9 -> entry.ttlMillis = input.getNumber();
            case 10 -> ticket = input.getNumber();
            case 11 -> {
                records = makeMutable(records);
                records.add(Entry.decode(input.getMessage()));
            }
            case 12 -> hasMore = input.getNumber() != 0;
            case 13 -> {
                events = makeMutable(events);
                events.add(Event.decode(input.getMessage()));
            }
            case 14 -> {
                routes = makeMutable(routes);
                routes.add(decodeRoute(input.getMessage()));
            }
            case 15 -> clusterId = input.getNumber();
            case 16 -> rootCount = input.getNumber();
            case 17 -> message = input.getText();
            case 18 -> failedCondition = (int) input.getNumber();
            case 20 -> greeting = decodeGreeting(input.getMessage());
            case 21 -> {
                predecessorClusterIds = makeMutable(predecessorClusterIds);
                input.addNumbers(predecessorClusterIds, Encoder.FIXED64);
            }
            case 22 -> retryAfterMillis = input.getNumber();
            case 24 -> {
                failedTokenConditions = makeMutable(failedTokenConditions);
                input.addNumbers(failedTokenConditions, Encoder.VARINT);
            }
            case 29 -> routes = decodeRouteChanges(input.getMessage());
            case 37 -> failedOperationNumber = (int) input.getNumber();
            case 110 -> window = (int) input.getNumber();
            case 111 -> {
                List<Long> windows = new ArrayList<>();
                input.addNumbers(windows, Encoder.VARINT);
                hasWindows |= windows.stream().anyMatch(size -> size != 0);
            }
            case 120 -> requestDelayMillis = input.getNumber();
            case 121 -> routeRevision = input.getNumber();
            case 130 -> needsConnection = input.getNumber() != 0;
            case Request.SESSION_PROOF -> sessionProof = input.getNumber();
            default -> entry.decodeSharedField(field, input);
        }
    }

    private static <T> List<T> makeMutable(List<T> list) {
        return list.isEmpty() ? new ArrayList<>() : list;
    }

    private static RouteUpdate decodeRoute(Decoder input) throws ProtocolException {
        long partition = 0;
        long epoch = 0;
        List<Member> members = new ArrayList<>();
        while (input.hasRemaining()) {
            switch (input.readField()) {
                case 1 -> partition = input.getNumber();
                case 2 -> epoch = input.getNumber();
                case 3 -> members.add(decodeMember(input.getMessage()));
                default -> { }
            }
        }
        return new RouteUpdate(partition, epoch, members);
    }

    private static List<RouteUpdate> decodeRouteChanges(Decoder input) throws ProtocolException {
        List<Long> partitions = new ArrayList<>();
        List<Long> epochs = new ArrayList<>();
        List<Long> indexes = new ArrayList<>();
        List<Member> endpoints = new ArrayList<>();
        while (input.hasRemaining()) {
            switch (input.readField()) {
                case 1 -> input.addNumbers(partitions, Encoder.VARINT);
                case 2 -> input.addNumbers(epochs, Encoder.VARINT);
                case 3 -> input.addNumbers(indexes, Encoder.VARINT);
                case 4 -> endpoints.add(decodeMember(input.getMessage()));
                default -> { }
            }
        }
        if (epochs.size() != partitions.size() || indexes.size() != 3 * partitions.size()
                || indexes.stream().anyMatch(index -> index < 0 || index >= endpoints.size())) {
            throw new ProtocolException("route_changes lacks one epoch and three valid member indexes for each partition");
        }
        List<Member> members = indexes.stream().map(index -> endpoints.get(index.intValue())).toList();
        List<RouteUpdate> updates = new ArrayList<>();
        for (int index = 0; index < partitions.size(); index++) {
            updates.add(new RouteUpdate(partitions.get(index), epochs.get(index), members.subList(3 * index, 3 * index + 3)));
        }
        return updates;
    }

    private static Member decodeMember(Decoder input) throws ProtocolException {
        String name = "";
        String address = "";
        while (input.hasRemaining()) {
            switch (input.readField()) {
                case 1 -> name = input.getText();
                case 2 -> address = input.getText();
                default -> { }
            }
        }
        return new Member(name, address);
    }

    private static Greeting decodeGreeting(Decoder input) throws ProtocolException {
        String memberName = "";
        long clusterId = 0;
        Decoder ticket = null;
        while (input.hasRemaining()) {
            switch (input.readField()) {
                case 2 -> memberName = input.getText();
                case 3 -> clusterId = input.getNumber();
                case 130 -> ticket = input.getMessage();
                default -> { }
            }
        }
        return new Greeting(memberName, clusterId, ticket);
    }
}
