package io.github.epochkv;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;

/** A datagram session with a node, as "Datagrams" in docs/internals/protocol.md describes. Each session has its own socket. */
final class DatagramLink extends Link {
    /** It fits every path of IPv6. */
    private static final int PACKET_BYTES = 1200;
    private static final int PAYLOAD_BYTES = PACKET_BYTES - SessionCipher.HEADER_BYTES - SessionCipher.TAG_BYTES;
    private static final int RECEIVE_BUFFER_BYTES = 1 << 20;
    private static final int MAX_PACKETS_PER_TURN = 64;
    private static final int NONCE_BYTES = 16;
    private static final int SESSION_OFFSET = 4;
    private static final int REKEY_SEQUENCE = 1 << 24;
    private static final byte JOIN = 1;
    private static final byte ACCEPT = 2;
    private static final byte REFUSAL = 3;
    private static final byte RESET = 4;
    private static final byte REQUESTS = 5;
    private static final byte CLOSE = 6;
    private static final byte RESPONSES = 7;
    private static final byte CONTINUATION = 8;
    private static final byte REFUSAL_TICKET = 2;
    private static final byte REFUSAL_LIMIT = 3;
    private static final byte JOIN_LANE = 2;
    private static final long MIN_JOIN_INTERVAL = 100 * Clock.MILLISECOND;
    private static final long MAX_JOIN_INTERVAL = 800 * Clock.MILLISECOND;
    private static final long JOIN_TIMEOUT = 3 * Clock.SECOND;
    /** From this join on, the socket takes answers from any address. A node with several can answer from another one. */
    private static final int FIRST_UNCONNECTED_JOIN = 2;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The last times at which the node has left the client to TCP, and has sent a response above a packet's size. */
    long refusedAt;
    long largeResponseAt;

    private final EventLoop.Timer joinTimer = loop.createTimer(this::sendJoin);
    private final EventLoop.Batch flush = loop.createBatch(this::flushLanes);
    private final ByteBuffer received = ByteBuffer.allocate(PACKET_BYTES);
    private final ByteBuffer unsent = ByteBuffer.allocate(PACKET_BYTES);
    /** The frames and the last sequence number of each lane. */
    private final Encoder[] lanes = {new Encoder(0), new Encoder(0)};
    private final int[] sentSequences = new int[lanes.length];
    /** It is connected if possible, because only then does it report a closed port. */
    private DatagramChannel socket;
    private InetSocketAddress target;
    private Tickets.Ticket ticket;
    private byte[] nonce;
    private int joinCount;
    /** It is null until the accept. The client takes only one, because a replay would make it use nonces again. */
    private SessionCipher cipher;
    private long sessionId;
    private int highestSequence;
    private Reassembly reassembly;

    DatagramLink(Pool pool, Peer peer) {
        super(pool, peer);
    }

    /** Reports whether request can be sent in a packet, and has a response that is small or can be fetched again. */
    boolean canCarry(Request request) {
        return !request.needsConnection && request.waitMillis == 0 && request.arguments.getSize() <= getMaxArgumentBytes();
    }

    /** Reports whether the session's ticket or key is near its end. */
    boolean needsNewSession() {
        return cipher != null
                && (loop.now >= ticket.expiresAt() || Math.max(Math.max(sentSequences[0], sentSequences[1]), highestSequence) >= REKEY_SEQUENCE);
    }

    @Override
    int getMaxArgumentBytes() {
        return PAYLOAD_BYTES - Request.MAX_HEADER_BYTES;
    }

    @Override
    boolean isCongested() {
        return false;
    }

    @Override
    void connect() {
        byte[] joinNonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(joinNonce);
        nonce = joinNonce;
        ticket = pool.tickets.current;
        serverChain = ticket.issuerChain();
        joinCount = 0;
        pool.tickets.recordJoin();
        loop.workers.io.execute(() -> {
            try {
                InetSocketAddress resolved = resolveAddress();
                loop.execute(() -> {
                    if (nonce == joinNonce) {
                        target = resolved;
                        sendJoin();
                    }
                });
            } catch (IOException | IllegalArgumentException e) {
                loop.execute(() -> {
                    if (nonce == joinNonce) {
                        failWith(e);
                    }
                });
            }
        });
    }

    @Override
    void transmit(Request request) {
        request.encodeFrame(lanes[request.hasPriority ? 0 : 1]);
        flush.request();
    }

    @Override
    void disconnect() {
        if (cipher != null) {
            sendPacket(CLOSE, 0, ByteBuffer.allocate(0));
        }
        joinTimer.set(Clock.NEVER);
        closeChannel(socket);
        socket = null;
        nonce = null;
        cipher = null;
        reassembly = null;
        Arrays.stream(lanes).forEach(lane -> lane.discard(lane.getSize()));
    }

    private void replaceSocket(boolean isConnected) throws IOException {
        closeChannel(socket);
        socket = DatagramChannel.open();
        socket.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
        if (isConnected) {
            socket.connect(target);
        }
        loop.register(socket, this::readPackets);
    }

    private void sendJoin() {
        if (loop.now - openedAt > JOIN_TIMEOUT && joinCount > 0) {
            fail(ErrorCode.UNAVAILABLE, "no answer to " + joinCount + " joins over UDP");
            return;
        }
        joinTimer.set(loop.now + Clock.computeBackoff(2 * MIN_JOIN_INTERVAL, MAX_JOIN_INTERVAL, joinCount));
        if (joinCount > 0 && !pool.budget.admitQuery(Budget.Query.PING)) {
            return;
        }
        ByteBuffer join = ByteBuffer.allocate(PACKET_BYTES).put(JOIN).put(JOIN_LANE).putShort((short) ticket.sealed().length);
        try {
            if (joinCount == 0 || joinCount == FIRST_UNCONNECTED_JOIN) {
                replaceSocket(joinCount == 0);
            }
            joinCount++;
            socket.send(join.put(nonce).put(ticket.sealed()).clear(), target);
        } catch (IOException e) {
            failWith(e);
        }
    }

    private void flushLanes() {
        for (int lane = 0; lane < lanes.length; lane++) {
            ByteBuffer frames = lanes[lane].getView(0);
            while (frames.hasRemaining() && cipher != null) {
                int start = frames.position();
                do {
                    frames.position(frames.position() + Integer.BYTES + frames.getInt(frames.position()));
                } while (frames.hasRemaining() && frames.position() + Integer.BYTES + frames.getInt(frames.position()) - start <= PAYLOAD_BYTES);
                sendPacket(REQUESTS, lane, frames.slice(start, frames.position() - start));
            }
            lanes[lane].discard(lanes[lane].getSize());
        }
    }

    /** A packet for which the socket has no room is lost, like any other. */
    private void sendPacket(byte kind, int lane, ByteBuffer payload) {
        try {
            cipher.seal(unsent.clear().put(kind).put((byte) lane).putShort((short) 0).putLong(sessionId).putInt(++sentSequences[lane]), payload);
            socket.send(unsent.flip(), target);
        } catch (IOException | GeneralSecurityException e) {
            failWith(e);
        }
    }

    private void readPackets() {
        try {
            for (int count = 0; count < MAX_PACKETS_PER_TURN && socket != null; count++) {
                SocketAddress source = socket.receive(received.clear());
                if (source == null) {
                    return;
                } else if (received.flip().limit() >= SessionCipher.HEADER_BYTES) {
                    handlePacket(received.get(0), source);
                }
            }
        } catch (IOException | GeneralSecurityException e) {
            failWith(e);
        }
    }

    private void handlePacket(byte kind, SocketAddress source) throws IOException, GeneralSecurityException {
        boolean isOfSession = cipher != null && received.getLong(SESSION_OFFSET) == sessionId;
        if (isOfSession && (kind == RESPONSES || kind == CONTINUATION)) {
            handleResponses(kind == CONTINUATION, cipher.open(received, SessionCipher.HEADER_BYTES));
        } else if (isOfSession && kind == RESET) {
            fail(ErrorCode.UNAVAILABLE, "the node has reset the session");
        } else if (cipher == null && kind == ACCEPT && hasNonceAt(SessionCipher.HEADER_BYTES)) {
            handleAccept(source);
        } else if (cipher == null && kind == REFUSAL && hasNonceAt(SESSION_OFFSET)) {
            byte reason = received.get(1);
            refusedAt = reason == REFUSAL_LIMIT ? loop.now : refusedAt;
            if (reason == REFUSAL_TICKET && ticket == pool.tickets.current) {
                pool.tickets.fetchTicket(peer);
            }
            fail(ErrorCode.UNAVAILABLE, "the node has refused a join, with reason " + reason);
        }
    }

    private boolean hasNonceAt(int offset) {
        return received.limit() >= offset + NONCE_BYTES && received.slice(offset, NONCE_BYTES).equals(ByteBuffer.wrap(nonce));
    }

    private void handleAccept(SocketAddress source) throws IOException, GeneralSecurityException {
        int clearBytes = SessionCipher.HEADER_BYTES + 2 * NONCE_BYTES;
        byte[] nonces = Arrays.copyOfRange(received.array(), SessionCipher.HEADER_BYTES, clearBytes);
        SessionCipher offered = new SessionCipher(ticket.secret(), PACKET_BYTES, nonces);
        byte[] greeting = offered.open(received, clearBytes);
        if (greeting != null) {
            if (!socket.isConnected() && source.equals(target)) {
                socket.connect(target);
            }
            cipher = offered;
            sessionId = received.getLong(SESSION_OFFSET);
            Arrays.fill(sentSequences, 0);
            highestSequence = 0;
            reassembly = new Reassembly();
            joinTimer.set(Clock.NEVER);
            recordPacket();
            receiveFrames(ByteBuffer.wrap(greeting));
            ping(); // It measures the round trip, and the node keeps only a session that has had a packet.
        }
    }

    /** A replayed packet needs no window: its call IDs have been answered, and it does not count as a sign of life. */
    private void handleResponses(boolean isContinuation, byte[] payload) throws IOException {
        int sequence = received.getInt(SessionCipher.SEQUENCE_OFFSET);
        if (payload == null) {
            return;
        } else if (sequence > highestSequence) {
            highestSequence = sequence;
            recordPacket();
        }
        ByteBuffer frames = ByteBuffer.wrap(payload);
        if (isContinuation || !hasFrame(frames)) {
            largeResponseAt = loop.now;
            frames = reassembly.addPacket(sequence, payload, isContinuation);
        }
        if (frames != null) {
            receiveFrames(frames);
        }
    }

    private void recordPacket() {
        pool.tickets.recordPacket();
        markHeard();
    }

    /** An empty frame is the start of the padding. */
    private void receiveFrames(ByteBuffer frames) throws IOException {
        while (cipher != null && hasFrame(frames) && frames.getInt(frames.position()) != 0) {
            receive(readFrame(frames));
        }
    }

    private void failWith(Exception cause) {
        refusedAt = isOpening() && cause instanceof PortUnreachableException ? loop.now : refusedAt;
        fail(ErrorCode.UNAVAILABLE, cause.toString());
    }
}
