package io.idgraph.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.function.Supplier;

/** Serves a connector's {@code /metrics}. */
final class MetricsServer implements AutoCloseable {
    private final HttpServer server;

    /** The address is {@code HOST:PORT}, or a port on loopback. */
    MetricsServer(String address, Supplier<String> scrape) throws IOException {
        URI parsed = URI.create("//" + (address.contains(":") ? address : "127.0.0.1:" + address));
        if (parsed.getHost() == null || parsed.getPort() < 0) {
            throw new IllegalArgumentException("--metrics takes PORT or HOST:PORT");
        }
        try {
            server = HttpServer.create(new InetSocketAddress(parsed.getHost(), parsed.getPort()), 0);
        } catch (IOException e) {
            throw new IOException("cannot serve metrics on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/metrics", exchange -> {
            try (exchange) {
                byte[] body = scrape.get().getBytes(UTF_8);
                exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
