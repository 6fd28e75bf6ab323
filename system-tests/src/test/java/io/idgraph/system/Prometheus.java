package io.idgraph.system;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A real Prometheus on loopback, which scrapes a cluster and evaluates its rules several times a second. */
final class Prometheus implements AutoCloseable {
    private final Process process;
    private final URI url;

    Prometheus(Path directory, List<URI> nodes, String key, String rules) throws IOException {
        Files.createDirectories(directory);
        Files.writeString(directory.resolve("rules.yml"), rules);
        Files.writeString(directory.resolve("prometheus.yml"), """
                global: {scrape_interval: 500ms, evaluation_interval: 250ms}
                rule_files: [rules.yml]
                scrape_configs:
                  - job_name: idgraph
                    authorization: {credentials: %s}
                    static_configs:
                      - targets: %s
                """.formatted(
                key, nodes.stream().map(node -> '"' + node.getAuthority() + '"').toList()));
        try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            url = URI.create("http://127.0.0.1:" + free.getLocalPort());
        }
        process = new ProcessBuilder(
                        "prometheus",
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=data",
                        "--web.listen-address=" + url.getAuthority())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("log").toFile())
                .start();
    }

    /** Whether the expression gives any series. False also while Prometheus is starting. */
    boolean finds(String expression) {
        try (InputStream answer = url.resolve(
                        "/api/v1/query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8))
                .toURL()
                .openStream()) {
            return !new ObjectMapper().readTree(answer).at("/data/result").isEmpty();
        } catch (IOException starting) {
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
