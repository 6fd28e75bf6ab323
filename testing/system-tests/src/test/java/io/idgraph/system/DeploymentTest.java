package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sets a cluster up by hand, as on real machines. */
@Tag("long")
class DeploymentTest {
    @TempDir
    Path directory;

    private final List<Process> nodes = new ArrayList<>();

    @AfterEach
    void killNodes() throws InterruptedException {
        for (Process node : nodes) {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void credentialsInitAndNodeMakeAClusterThatOnlyItsOwnAuthorityVouchesFor() throws IOException {
        Path ours = credentials("ours");
        Files.delete(ours.resolve("ca.key"));
        LocalCluster ports = LocalCluster.onFreePorts(directory, LocalCluster.FOUNDERS);
        for (int node = 0; node < LocalCluster.FOUNDERS; node++) {
            startFounder(node, ports, ours);
        }
        URI url = URI.create("https://127.0.0.1:" + ports.url(0).getPort());
        String key = Files.readString(ours.resolve("admin.key")).strip();

        Tenant tenant = IdgraphClient.builder(List.of(url), key)
                .caFile(ours.resolve("ca.crt"))
                .build()
                .tenant("secure");
        tenant.put(Map.of());
        tenant.send(List.of(Event.link(1, "login:a", "cookie:a")));

        assertThat(tenant.resolve("cookie:a").orElseThrow().size()).isEqualTo(2);
        Path otherAuthority = credentials("theirs").resolve("ca.crt");
        assertThat(Run.of("status", "--url=" + url, "--key=" + key, "--ca-file=" + otherAuthority)
                        .err())
                .contains("is not trusted");
    }

    @Test
    void aDiskIsFormattedOnlyOnce() {
        Run.of("init", "--data=" + directory).succeeded();

        assertThat(Run.of("init", "--data=" + directory).exitCode()).isEqualTo(Exit.FAILED);
    }

    private Path credentials(String name) {
        Path made = directory.resolve(name);
        Run.of("credentials", made.toString(), "--hosts=127.0.0.1").succeeded();
        return made;
    }

    private void startFounder(int node, LocalCluster ports, Path credentials) throws IOException {
        String data = "--data=" + directory.resolve("n" + node);
        String seeds = IntStream.range(0, LocalCluster.FOUNDERS)
                .mapToObj(i -> "n" + i + "=127.0.0.1:" + ports.peerAddress(i).getPort())
                .collect(Collectors.joining(","));
        Run.of("init", data).succeeded();
        List<String> arguments = List.of(
                "node",
                data,
                "--id=n" + node,
                "--credentials=" + credentials,
                "--seeds=" + seeds,
                // A node that listens only on loopback would go without TLS.
                "--host=0.0.0.0",
                "--port=" + ports.url(node).getPort(),
                "--peer-port=" + ports.peerAddress(node).getPort());
        nodes.add(Run.process(SharedCluster.SHORT_LIVED_JVM, arguments)
                .redirectOutput(directory.resolve("n" + node + ".log").toFile())
                .start());
    }
}
