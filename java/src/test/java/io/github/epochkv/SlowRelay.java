package io.github.epochkv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** A TCP relay to a node, which passes about 100 KB of requests a second on each connection. */
final class SlowRelay {
    final String address;
    /** It counts the bytes toward the node. */
    final AtomicLong sentBytes = new AtomicLong();
    private final List<Socket> silentSockets = new ArrayList<>();
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private volatile boolean isCut;
    /** Each connection that has opened before the last increment drops its requests. */
    private final AtomicLong cutCount = new AtomicLong();

    /** It accepts the first silentCount connections, and then neither reads nor closes them. */
    SlowRelay(String nodeAddress, int silentCount) throws IOException {
        address = "127.0.0.1:" + listener.getLocalPort();
        startThread(() -> {
            for (int count = 0; count < silentCount; count++) {
                silentSockets.add(listener.accept());
            }
            while (!isCut) {
                Socket client = listener.accept();
                Socket node = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(nodeAddress.split(":")[1]));
                startThread(() -> node.getInputStream().transferTo(client.getOutputStream()));
                startThread(() -> copyRequests(client, node));
            }
            return null;
        });
    }

    /** Drops all further requests, and fills the listener's backlog, so that the kernel drops SYN packets too. */
    void cutPath() throws IOException {
        isCut = true;
        while (true) {
            try (Socket queued = new Socket()) {
                queued.connect(listener.getLocalSocketAddress(), 200);
            } catch (SocketTimeoutException e) {
                return;
            }
        }
    }

    /** Drops all further requests of the open connections, and relays new connections. */
    void cutOpenConnections() {
        cutCount.incrementAndGet();
    }

    void close() {
        try {
            listener.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Void copyRequests(Socket client, Socket node) throws IOException, InterruptedException {
        try (client; node) {
            long initialCutCount = cutCount.get();
            byte[] buffer = new byte[2000];
            int count = client.getInputStream().read(buffer);
            while (count > 0 && !listener.isClosed()) {
                node.getOutputStream().write(buffer, 0, isCut || cutCount.get() > initialCutCount ? 0 : count);
                sentBytes.addAndGet(count);
                Thread.sleep(20);
                count = client.getInputStream().read(buffer);
            }
            return null;
        }
    }

    /** An exception, as from a closed socket, only ends the thread. */
    static void startThread(Callable<?> task) {
        Thread thread = new Thread(new FutureTask<>(task));
        thread.setDaemon(true);
        thread.start();
    }
}
