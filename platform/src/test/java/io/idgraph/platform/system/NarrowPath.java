package io.idgraph.platform.system;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;

/** Relays one connection to a port on loopback. Like a wrong MTU, it passes nothing more once a large packet has come. */
final class NarrowPath implements AutoCloseable {
    private static final int PACKET_BYTES_MAX = 1500;

    final CompletableFuture<Void> stalled = new CompletableFuture<>();
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

    NarrowPath(int port) throws IOException {
        Thread.startVirtualThread(() -> {
            try (Socket caller = listener.accept();
                    var callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
                Thread.startVirtualThread(() -> pass(callee, caller));
                pass(caller, callee);
            } catch (IOException _) {
                // The test is over.
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    private void pass(Socket from, Socket to) {
        byte[] packet = new byte[PACKET_BYTES_MAX + 1];
        try {
            for (int length; (length = from.getInputStream().read(packet)) >= 0; ) {
                if (length > PACKET_BYTES_MAX) {
                    stalled.complete(null);
                } else if (!stalled.isDone()) {
                    to.getOutputStream().write(packet, 0, length);
                }
            }
        } catch (IOException _) {
            // One end has closed.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
