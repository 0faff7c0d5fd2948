package io.github.epochkv;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.atomic.AtomicInteger;

/** What the client knows about one address. */
final class Peer {
    final String address;
    final TcpLink connection;
    final Throttle throttle;
    /** The last failure since the node has responded, or null. */
    EpochKvException lastError;
    long failedAt;
    long failingSince;
    /** Until this time, other nodes are preferred for route queries. */
    long avoidedUntil;
    /** A node that has been shown to reach this one while the client does not, or null. */
    Peer relay;

    private final AtomicInteger resolutionCount = new AtomicInteger();

    Peer(Pool pool, String address) {
        this.address = address;
        throttle = new Throttle(pool.loop);
        connection = new TcpLink(pool, this);
    }

    /** Returns a link that can carry a small request now, or null. */
    Link findUsableLink() {
        return connection.isUsable() ? connection : null;
    }

    /** Returns the link for request. If none is usable, it starts to open one, and returns null. */
    Link selectLink(Request request) {
        connection.open();
        return findUsableLink();
    }

    /** Reports whether an attempt on the suspected link could be repeated on another. */
    boolean hasOtherPath(Link suspected) {
        return findUsableLink() != null || relay != null && relay != suspected.peer;
    }

    boolean canOpen() {
        return connection.canOpen();
    }

    boolean isOpening() {
        return connection.isOpening();
    }

    void open() {
        connection.open();
    }

    void recordFailure(EpochKvException error) {
        failedAt = connection.loop.now;
        failingSince = lastError == null ? failedAt : failingSince;
        lastError = error;
    }

    String getHost() {
        return address.substring(0, Math.max(address.lastIndexOf(':'), 0)).replaceAll("^\\[|]$", "");
    }

    /** Blocks, and returns the next of the addresses that the host name stands for. */
    InetSocketAddress resolveAddress() throws UnknownHostException {
        InetAddress[] candidates = InetAddress.getAllByName(getHost());
        int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
        return new InetSocketAddress(candidates[Math.floorMod(resolutionCount.getAndIncrement(), candidates.length)], port);
    }
}
