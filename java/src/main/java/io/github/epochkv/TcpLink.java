package io.github.epochkv;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** A connection to a node. A worker resolves the address, connects and makes the TLS handshake, and the event loop does the rest. */
final class TcpLink extends Link {
    private static final int PROTOCOL_VERSION = 3;
    private static final int HELLO_PROTOCOL_VERSION = 1;
    private static final int HELLO_WANTS_TICKET = 130;
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;
    /** A busy node accepts late. But a node can also lose a connection without a reset, so a first dial gets less time. */
    private static final long GREETING_TIMEOUT = 15 * Clock.SECOND;
    private static final long FIRST_GREETING_TIMEOUT = 6 * Clock.SECOND;
    /** It allows three SYN packets, so that a full queue on a slow link does not pass for a cut. */
    private static final int PATH_TEST_TIMEOUT_MILLIS = 4000;
    private static final int INPUT_BYTES = 64 << 10;
    private static final int MAX_READS_PER_TURN = 32;
    private static final int OUTPUT_BYTES = 4 << 10;
    private static final int CONGESTION_BYTES = 512 << 10;

    /** The next dial waits this long between connecting and its handshake, so that a packet can still make it needless. */
    long handshakeDelay;

    private final EventLoop.Timer greetingTimer = loop.createTimer(this::checkGreeting);
    private final EventLoop.Batch flush = loop.createBatch(this::writeOutput);
    private SocketChannel socket;
    private SelectionKey key;
    private TlsStream tls;
    private ByteBuffer input;
    private Encoder output;
    private int sentBytes;
    private long helloSentAt;
    /** Until this time, an earlier timeout shows that the node needs longer to greet. */
    private long slowUntil;
    private long nextPathTestAt;
    private volatile boolean isConnected;

    TcpLink(Pool pool, Peer peer) {
        super(pool, peer);
    }

    /** Reports whether the node has accepted the connection, and has yet to greet. */
    boolean isHandshaking() {
        return isOpening() && isConnected;
    }

    /**
     * Closes this suspected link if the node's address accepts no second connection, unless that has just been tested.
     * Unlike a ping, the test does not wait behind an upload, so it tells a cut path from a slow one.
     */
    void testPath() {
        if (loop.now < nextPathTestAt) {
            return;
        }
        nextPathTestAt = loop.now + PATH_TEST_TIMEOUT_MILLIS * Clock.MILLISECOND;
        SocketChannel tested = socket;
        long startTime = loop.now;
        loop.workers.io.execute(() -> {
            try (Socket second = new Socket(Proxy.NO_PROXY)) {
                second.connect(tested.getRemoteAddress(), PATH_TEST_TIMEOUT_MILLIS);
            } catch (SocketTimeoutException | NoRouteToHostException e) {
                loop.execute(() -> {
                    if (socket == tested && peer.getHeardAt() < startTime) {
                        failWith(e);
                    }
                });
            } catch (IOException e) {
                // A refusal has crossed the path, and a local error says nothing about it.
                System.getLogger(TcpLink.class.getName()).log(System.Logger.Level.DEBUG, "the test of a path has failed", e);
            }
        });
    }

    @Override
    int getMaxArgumentBytes() {
        return Request.MAX_ARGUMENT_BYTES;
    }

    @Override
    boolean isCongested() {
        return output != null && output.getSize() - sentBytes >= CONGESTION_BYTES;
    }

    @Override
    void connect() {
        isConnected = false;
        greetingTimer.set(loop.now + (loop.now < slowUntil ? GREETING_TIMEOUT : FIRST_GREETING_TIMEOUT));
        try {
            SocketChannel dialed = SocketChannel.open();
            socket = dialed;
            long delay = handshakeDelay;
            loop.workers.io.execute(() -> dial(dialed, delay));
        } catch (IOException e) {
            failWith(e);
        }
    }

    @Override
    void transmit(Request request) {
        request.encodeFrame(output);
        flush.request();
    }

    @Override
    void disconnect() {
        greetingTimer.set(Clock.NEVER);
        closeChannel(socket);
        socket = null;
        key = null;
        tls = null;
        input = null;
        output = null;
    }

    private void dial(SocketChannel dialed, long delay) {
        Runnable next;
        try {
            InetSocketAddress target = resolveAddress();
            dialed.setOption(StandardSocketOptions.TCP_NODELAY, true).socket().connect(target, CONNECT_TIMEOUT_MILLIS);
            isConnected = true;
            TimeUnit.NANOSECONDS.sleep(delay);
            if (pool.credentials == null) {
                next = () -> sendHello(null, null);
            } else {
                Credentials.Handshake handshake = pool.credentials.performHandshake(dialed, getHost(), target.getPort());
                next = () -> sendHello(handshake.stream(), handshake.chain());
            }
        } catch (IOException | CertificateException | IllegalArgumentException | InterruptedException e) {
            next = () -> failWith(e);
        }
        Runnable step = next;
        loop.execute(() -> {
            if (socket == dialed) {
                step.run();
            }
        });
    }

    private void sendHello(TlsStream stream, X509Certificate[] chain) {
        tls = stream;
        serverChain = chain;
        input = ByteBuffer.allocate(INPUT_BYTES);
        output = new Encoder(OUTPUT_BYTES);
        sentBytes = 0;
        helloSentAt = loop.now;
        int start = output.beginFrame();
        output.putNumber(HELLO_PROTOCOL_VERSION, PROTOCOL_VERSION).putFlag(HELLO_WANTS_TICKET, pool.tickets.isEnabled).endFrame(start);
        try {
            key = loop.register(socket, this::handleReadySocket);
            flush.request();
        } catch (IOException e) {
            failWith(e);
        }
    }

    private void checkGreeting() {
        if (isOpening()) {
            slowUntil = loop.now + GREETING_TIMEOUT;
            fail(ErrorCode.UNAVAILABLE, "no greeting within " + (loop.now - openedAt) / Clock.SECOND + " s");
        }
    }

    private void handleReadySocket() {
        if (key.isWritable()) {
            flush.request();
        }
        try {
            boolean hasMore = key.isReadable();
            for (int count = 0; hasMore && count < MAX_READS_PER_TURN; count++) {
                hasMore = readInput();
            }
        } catch (IOException e) {
            failWith(e);
        }
    }

    /** Reads once, and reports whether that has brought so much that the socket probably has more. */
    private boolean readInput() throws IOException {
        ByteBuffer buffer = input;
        int byteCount = tls == null ? socket.read(buffer) : tls.read(buffer);
        if (byteCount < 0) {
            throw new EOFException("the node has closed the connection");
        }
        if (isOpening()) {
            recordRoundTrip(loop.now - helloSentAt);
        }
        markHeard();
        buffer.flip();
        while (input == buffer && hasFrame(buffer)) {
            receive(readFrame(buffer));
        }
        if (input != buffer) {
            return false; // A response has closed the link.
        }
        int pendingBytes = buffer.remaining() < Integer.BYTES ? Integer.BYTES : Integer.BYTES + buffer.getInt(buffer.position());
        int capacity = Math.max(pendingBytes + TlsStream.BUFFER_BYTES, INPUT_BYTES);
        if (capacity != buffer.capacity()) {
            input = ByteBuffer.allocate(capacity).put(buffer);
        } else if (buffer.position() == 0) {
            buffer.position(buffer.limit()).limit(capacity);
        } else {
            buffer.compact();
        }
        return byteCount >= TlsStream.BUFFER_BYTES / 2;
    }

    private void writeOutput() {
        if (key == null) {
            return;
        }
        try {
            ByteBuffer unsent = output.getView(sentBytes);
            unsent.limit(Math.min(unsent.limit(), sentBytes + CONGESTION_BYTES)); // The JDK copies all of it for each write.
            boolean isFlushed = tls == null ? socket.write(unsent) >= 0 : tls.write(unsent);
            sentBytes = unsent.position();
            isFlushed &= sentBytes == output.getSize();
            if (isFlushed && sentBytes > CONGESTION_BYTES) {
                output = new Encoder(OUTPUT_BYTES);
                sentBytes = 0;
            } else if (sentBytes >= output.getSize() / 2) {
                output.discard(sentBytes);
                sentBytes = 0;
            }
            key.interestOps(isFlushed ? SelectionKey.OP_READ : SelectionKey.OP_READ | SelectionKey.OP_WRITE);
        } catch (IOException e) {
            failWith(e);
        }
    }

    private void failWith(Exception cause) {
        boolean isRejection = isOpening() && (cause instanceof SSLException || cause instanceof CertificateException);
        fail(isRejection ? ErrorCode.PERMISSION_DENIED : ErrorCode.UNAVAILABLE, cause.toString());
    }
}
