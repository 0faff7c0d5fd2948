package io.github.epochkv;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;

/** TLS on a socket, which blocks during the handshake and does not afterwards. */
final class TlsStream {
    /** The room that read needs in its argument. */
    static final int BUFFER_BYTES = 40 << 10;

    private final SocketChannel socket;
    private final SSLEngine engine;
    private final ByteBuffer received = ByteBuffer.allocate(BUFFER_BYTES);
    private final ByteBuffer unsent = ByteBuffer.allocate(BUFFER_BYTES);

    TlsStream(SocketChannel socket, SSLEngine engine) {
        this.socket = socket;
        this.engine = engine;
    }

    /** Returns the server's certificates. */
    X509Certificate[] performHandshake() throws IOException {
        ByteBuffer plaintext = ByteBuffer.allocate(BUFFER_BYTES);
        engine.beginHandshake();
        answerHandshake();
        while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            if (read(plaintext) < 0) {
                throw new EOFException("the server has closed the connection during the TLS handshake");
            }
        }
        return Arrays.stream(engine.getSession().getPeerCertificates()).toArray(X509Certificate[]::new);
    }

    /** Reads once from the socket, and decrypts every complete record. Returns -1 at the end of the stream. */
    int read(ByteBuffer plaintext) throws IOException {
        int start = plaintext.position();
        boolean hasEnded = socket.read(received) < 0;
        received.flip();
        SSLEngineResult result;
        do {
            result = engine.unwrap(received, plaintext);
            answerHandshake();
        } while (result.bytesConsumed() > 0 && received.hasRemaining());
        received.compact();
        int byteCount = plaintext.position() - start;
        return byteCount == 0 && (hasEnded || engine.isInboundDone()) ? -1 : byteCount;
    }

    /** Takes from plaintext what the socket accepts. Reports whether everything has been sent. */
    boolean write(ByteBuffer plaintext) throws IOException {
        do {
            while (plaintext.hasRemaining() || engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                SSLEngineResult result = engine.wrap(plaintext, unsent);
                if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                    throw new EOFException("the TLS session is closed");
                } else if (result.bytesProduced() == 0) {
                    break;
                }
            }
            socket.write(unsent.flip());
            unsent.compact();
        } while (unsent.position() == 0 && plaintext.hasRemaining());
        return unsent.position() == 0;
    }

    private void answerHandshake() throws IOException {
        for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
            task.run();
        }
        if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP && !engine.isInboundDone()) {
            write(ByteBuffer.allocate(0));
        }
    }
}
