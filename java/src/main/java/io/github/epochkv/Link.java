package io.github.epochkv;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import java.security.cert.X509Certificate;

/**
 * A path to one node, with its health. It is opened when a call needs it. A silent node is pinged and then suspected,
 * as "Failures" in docs/internals/protocol.md describes.
 */
abstract class Link {
    static final long OVERDUE_DELAY = 200 * Clock.MILLISECOND;

    private static final long PING_TIMEOUT = 50 * Clock.MILLISECOND;
    private static final long MIN_PING_INTERVAL = 100 * Clock.MILLISECOND;
    private static final long MAX_PING_INTERVAL = 500 * Clock.MILLISECOND;
    private static final long MAX_ROUND_TRIP = 500 * Clock.MILLISECOND;
    private static final long REQUEST_DELAY_LIFETIME = 3 * Clock.SECOND;
    private static final long REPLACEMENT_DELAY = 7 * Clock.SECOND;
    private static final long MAX_REPLACEMENT_DELAY = 15 * Clock.SECOND;
    private static final long MIN_REDIAL_DELAY = 20 * Clock.MILLISECOND;
    private static final long MAX_REDIAL_DELAY = Clock.SECOND;
    /** A ping waits behind a large request, whose progress the JDK does not show. A slow link needs this long for each byte. */
    private static final long UPLOAD_TIME_PER_BYTE = Clock.SECOND / (80 << 10);
    private static final int MIN_UPLOAD_BYTES = 16 << 10;
    private static final long MAX_UPLOAD_TIME = 13 * Clock.SECOND;

    final Pool pool;
    final EventLoop loop;
    final Peer peer;
    final String silenceMessage;
    String memberName = "";
    /** The certificates on which the trust in the node rests: its own, or those of the ticket's issuer. It is null without TLS. */
    X509Certificate[] serverChain;
    long openedAt;
    long heardAt;
    /** The time at which the last answered ping was sent. */
    long confirmedAt;
    long requestDelay;
    /** The number of unanswered attempts, without long polls. */
    int attemptCount;

    private final EventLoop.Timer silenceTimer;
    private State state = State.CLOSED;
    private long foreignClusterId;
    private long roundTrip;
    private long pingCallId;
    private long pingedAt;
    private long suspectedAt;
    private long uploadEndsAt;
    private long redialAt;
    private int failureCount;
    private volatile int addressIndex;

    private enum State { CLOSED, OPENING, RESPONSIVE, SUSPECTED }

    Link(Pool pool, Peer peer) {
        this.pool = pool;
        this.loop = pool.loop;
        this.peer = peer;
        silenceMessage = peer.address + ": no answer";
        silenceTimer = loop.createTimer(this::checkSilence);
    }

    /** Starts to connect. That ends with a greeting for receive, or with fail. */
    abstract void connect();

    abstract void transmit(Request request);

    abstract void disconnect();

    abstract int getMaxArgumentBytes();

    /** Reports whether so much is unsent that only renewals should be added. */
    abstract boolean isCongested();

    final boolean isUsable() {
        return state == State.RESPONSIVE;
    }

    final boolean isSuspected() {
        return state == State.SUSPECTED;
    }

    final boolean isOpening() {
        return state == State.OPENING;
    }

    final boolean isClosed() {
        return state == State.CLOSED;
    }

    final boolean canOpen() {
        return isClosed() && loop.now >= redialAt && !loop.isStopping();
    }

    final long getRoundTrip() {
        return roundTrip;
    }

    /** Returns the delay that the node has last reported, unless that was too long ago. */
    final long getRequestDelay() {
        return loop.now - confirmedAt < Peer.BUSY_DURATION + 2 * requestDelay ? requestDelay : 0;
    }

    /** Returns the time after which a response is overdue. */
    final long getTimeout() {
        return OVERDUE_DELAY + 2 * roundTrip + Math.max(getRequestDelay(), peer.getBusyDelay());
    }

    final void open() {
        // A first join costs no more than the calls that wait for it.
        if (canOpen() && (failureCount == 0 || this instanceof DatagramLink || pool.budget.admitQuery(Budget.Query.DIAL))) {
            state = State.OPENING;
            openedAt = loop.now;
            foreignClusterId = 0;
            connect();
        }
    }

    /** Sends request under a new call ID. */
    final void send(Request request) {
        request.callId = ++pool.lastCallId;
        request.clusterId = pool.clusterId;
        transmit(request);
    }

    /** Tests whether the node responds, unless that has just been done. A busy node is pinged less often. */
    final void ping() {
        long interval = MIN_PING_INTERVAL + Math.min(getRequestDelay(), Clock.SECOND) + peer.getBusyDelay();
        if (isUsable() && !silenceTimer.isSet() && loop.now >= pingedAt + interval
                && (!pool.budget.isCongested() || pool.budget.admitQuery(Budget.Query.PING))) {
            sendPing(PING_TIMEOUT + 2 * roundTrip + peer.getBusyDelay());
        }
    }

    /** Stops using the link for calls, and pings it until it responds. */
    final void suspect() {
        if (isUsable()) {
            becomeSuspected();
            silenceTimer.set(loop.now);
        }
    }

    final void restartSuspicion() {
        suspectedAt = loop.now;
    }

    /** Discards the evidence against the node, that of an unanswered ping too. */
    final void clearSuspicion() {
        if (state == State.SUSPECTED || isUsable()) {
            becomeResponsive();
        }
    }

    /** Follows the sending of a request with byteCount. Returns the time until which its size can explain silence, or 0. */
    final long recordUpload(int byteCount) {
        if (byteCount < MIN_UPLOAD_BYTES) {
            return 0;
        }
        long startTime = attemptCount == 0 ? loop.now : Math.max(uploadEndsAt, loop.now);
        uploadEndsAt = Math.min(startTime + byteCount * UPLOAD_TIME_PER_BYTE, loop.now + MAX_UPLOAD_TIME);
        return uploadEndsAt;
    }

    final void recordRoundTrip(long sample) {
        roundTrip = Math.min(roundTrip == 0 ? sample : (3 * roundTrip + sample) / 4, MAX_ROUND_TRIP);
    }

    /** Takes the latency of a call. Only overdue calls cause pings, so estimates from a bad time would otherwise delay every failover. */
    final void recordLatency(long latency) {
        roundTrip = Math.min(roundTrip, latency + 1);
        requestDelay = loop.now - confirmedAt > REQUEST_DELAY_LIFETIME ? Math.min(requestDelay, latency) : requestDelay;
    }

    /** Follows the arrival of any bytes from the node. */
    final void markHeard() {
        pool.isolation.recordResponse(this, !isUsable() || heardAt < pingedAt);
        pool.budget.recordResponse();
        heardAt = loop.now;
        if (state == State.SUSPECTED) {
            becomeResponsive();
        }
    }

    final void receive(Response response) throws ProtocolException {
        if (response.window != 0 || response.hasWindows || response.getPause() != 0) {
            peer.markBusy();
        }
        if (response.callId == 0 && response.status != Status.OK) {
            if (response.status == Status.OVERLOADED && response.greeting != null && this instanceof TcpLink connection) {
                pool.tickets.handleLimitRejection(connection, response.greeting);
            }
            fail(response.status == Status.PERMISSION_DENIED ? ErrorCode.PERMISSION_DENIED : ErrorCode.UNAVAILABLE, response.describeStatus());
        } else if (response.callId == 0 && response.greeting != null) {
            handleGreeting(response.greeting);
        } else if (foreignClusterId != 0 || response.status == Status.WRONG_CLUSTER || !pool.acceptCluster(response.clusterId)) {
            handleForeignResponse(response);
        } else if (response.callId == pingCallId) {
            confirmedAt = pingedAt;
            requestDelay = response.requestDelayMillis * Clock.MILLISECOND;
            recordRoundTrip(loop.now - pingedAt);
        } else {
            failureCount = 0;
            pool.listener.handleResponse(this, response);
        }
    }

    final void fail(ErrorCode code, String message) {
        if (!isClosed()) {
            redialAt = loop.now + Clock.computeBackoff(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY, failureCount++);
            addressIndex++;
            if (attemptCount > 0 || failureCount <= 2 && pool.hasReachedCluster) {
                pool.isolation.recordFailure(peer);
            }
            peer.recordFailure(this, new EpochKvException(code, peer.address + ": " + message));
            close();
        }
    }

    final void close() {
        if (!isClosed()) {
            state = State.CLOSED;
            silenceTimer.set(Clock.NEVER);
            serverChain = null;
            disconnect();
            pool.listener.handleLinkEnd(this);
        }
    }

    final String getHost() {
        return peer.address.substring(0, Math.max(peer.address.lastIndexOf(':'), 0)).replaceAll("^\\[|]$", "");
    }

    /** Blocks, and returns one of the addresses that the host name stands for. Each failure moves on to the next. */
    final InetSocketAddress resolveAddress() throws UnknownHostException {
        boolean hasFailed = addressIndex != 0 || peer.lastError != null;
        InetAddress[] candidates = peer.knownAddresses.resolveHost(getHost(), hasFailed ? HostNames::resolveAgain : InetAddress::getAllByName);
        int port = Integer.parseInt(peer.address.substring(peer.address.lastIndexOf(':') + 1));
        return new InetSocketAddress(candidates[Math.floorMod(addressIndex, candidates.length)], port);
    }

    /** Reports whether buffer starts with a complete frame. */
    static boolean hasFrame(ByteBuffer buffer) throws ProtocolException {
        if (buffer.remaining() < Integer.BYTES) {
            return false;
        }
        int length = buffer.getInt(buffer.position());
        if (length < 0 || length > Request.MAX_FRAME_BYTES) {
            throw new ProtocolException("a frame has " + Integer.toUnsignedString(length) + " bytes; is this a node's native port?");
        }
        return buffer.remaining() >= Integer.BYTES + length;
    }

    static Response readFrame(ByteBuffer buffer) throws ProtocolException {
        int length = buffer.getInt();
        int start = buffer.position();
        buffer.position(start + length);
        return Response.decode(new Decoder(buffer.array(), start, start + length));
    }

    static void closeChannel(Channel channel) {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            System.getLogger(Link.class.getName()).log(System.Logger.Level.DEBUG, "closing a socket has failed", e);
        }
    }

    private void handleGreeting(Response.Greeting greeting) throws ProtocolException {
        memberName = greeting.memberName();
        if (pool.acceptCluster(greeting.clusterId())) {
            becomeResponsive();
            if (this instanceof TcpLink connection) {
                pool.tickets.handleOffer(connection, greeting.ticket());
            }
        } else {
            foreignClusterId = greeting.clusterId();
            send(new Request(Operation.ROUTES, "")); // Its rejection tells whether that cluster has replaced the client's.
        }
    }

    private void handleForeignResponse(Response response) {
        if (response.clusterId != 0 && response.predecessorClusterIds.contains(pool.clusterId)) {
            pool.followSuccessor(response.clusterId);
        } else {
            long reachedId = response.clusterId == 0 ? foreignClusterId : response.clusterId;
            fail(ErrorCode.UNAVAILABLE, String.format("the node is in cluster %016x, expected %016x", reachedId, pool.clusterId));
        }
    }

    private void becomeResponsive() {
        state = State.RESPONSIVE;
        silenceTimer.set(Clock.NEVER);
        peer.recordRecovery(this);
        pool.listener.wakeCalls();
    }

    private void becomeSuspected() {
        state = State.SUSPECTED;
        suspectedAt = loop.now;
        peer.recordFailure(this, new EpochKvException(ErrorCode.UNAVAILABLE, peer.address + ": no answer to a ping"));
    }

    private void sendPing(long timeout) {
        Request request = new Request(Operation.PING, "");
        send(request);
        pingCallId = request.callId;
        pingedAt = loop.now;
        silenceTimer.set(loop.now + timeout);
    }

    private void checkSilence() {
        if (isUsable() && heardAt <= pingedAt) {
            pool.isolation.recordFailure(peer);
            becomeSuspected();
        }
        long silence = loop.now - suspectedAt;
        // A session outlasts an isolation, and an upload that delays the ping may still be in progress.
        boolean isExplained = this instanceof DatagramLink ? pool.isolation.isActive() : attemptCount > 0 && loop.now < uploadEndsAt;
        if (state == State.SUSPECTED && silence >= (isExplained ? MAX_REPLACEMENT_DELAY : REPLACEMENT_DELAY)) {
            fail(ErrorCode.UNAVAILABLE, "no answer for " + silence / Clock.MILLISECOND + " ms");
        } else if (state == State.SUSPECTED && !pool.budget.admitQuery(Budget.Query.PING)) {
            silenceTimer.set(loop.now + Clock.addJitter(2 * MAX_PING_INTERVAL));
        } else if (state == State.SUSPECTED) {
            sendPing(Clock.addJitter(Math.min(MIN_PING_INTERVAL + silence, MAX_PING_INTERVAL)));
        }
    }
}
