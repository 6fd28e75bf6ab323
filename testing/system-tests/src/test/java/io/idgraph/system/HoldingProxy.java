package io.idgraph.system;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Passes HTTP on to a port on loopback, and holds back the requests whose first line matches until it is released. */
final class HoldingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final CompletableFuture<Void> held = new CompletableFuture<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final Pattern request;

    HoldingProxy(int port, String request) throws IOException {
        this.request = Pattern.compile(request);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    var server = new Socket(InetAddress.getLoopbackAddress(), port);
                    Thread.startVirtualThread(() -> pass(client, server));
                    Thread.startVirtualThread(() -> pass(server, client));
                }
            } catch (IOException _) {
                // The test is over.
            }
        });
    }

    String url() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    void awaitRequest() {
        held.orTimeout(1, TimeUnit.MINUTES).join();
    }

    void release() {
        released.complete(null);
    }

    @Override
    public void close() throws IOException {
        release();
        listener.close();
    }

    /** A client that waits for each answer begins each request in a read of its own. */
    private void pass(Socket from, Socket to) {
        byte[] bytes = new byte[1 << 16];
        try (from;
                to) {
            for (int length = from.getInputStream().read(bytes);
                    length > 0;
                    length = from.getInputStream().read(bytes)) {
                if (request.matcher(new String(bytes, 0, length, StandardCharsets.ISO_8859_1))
                        .lookingAt()) {
                    held.complete(null);
                    released.join();
                }
                to.getOutputStream().write(bytes, 0, length);
            }
        } catch (IOException _) {
            // One side has hung up.
        }
    }
}
