package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import io.idgraph.platform.system.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
@Timeout(240)
class RotationTest {
    private static final String TAKEN = "Took up the changed credentials";

    @TempDir
    private Path directory;

    private TlsCluster cluster;
    /** One for each node. They never retry, so any failed request shows. */
    private volatile List<Tenant> clients;

    @Test
    void everyCredentialChangesOneNodeAtATimeWithNoFailedRequest() throws Exception {
        try (var started = new TlsCluster(directory)) {
            cluster = started;
            String oldKey = cluster.adminKey();
            Path oldAuthority = Files.copy(cluster.credentials().resolve("ca.crt"), directory.resolve("old.crt"));
            String oldSecret = Files.readString(cluster.credentials().resolve("cluster.secret"));
            for (int node : TlsCluster.NODES) {
                Tenant patient = client(node, oldKey).build().tenant("shop");
                patient.put(Map.of("partitions", 3));
                patient.send(List.of(Event.link(1, "login:first")));
            }
            handOutCredentials();
            var stop = new AtomicBoolean();
            CompletableFuture<Integer> load =
                    CompletableFuture.supplyAsync(() -> work(stop), Thread::startVirtualThread);

            assertThat(rotate("use").err()).contains("first run the step 'add'");
            rollOut("add");
            assertThat(rotate("drop").err()).contains("first run the step 'use'");
            handOutCredentials();
            rollOut("use");
            assertThat(listTenants(oldKey, cluster.credentials().resolve("ca.crt"))
                            .exitCode())
                    .isZero();
            handOutCredentials();
            rollOut("drop");
            stop.set(true);

            assertThat(load.join()).isGreaterThan(20);
            Path authority = cluster.credentials().resolve("ca.crt");
            assertThat(listTenants(oldKey, authority).err()).contains("unauthorized");
            assertThat(listTenants(cluster.adminKey(), oldAuthority).err()).contains("is not trusted");

            Files.writeString(
                    cluster.credentialsOf(1).resolve("node.key"),
                    Files.readString(cluster.credentials().resolve("ca.key")));
            awaitProblem("node.key is not the key of node.crt");
            clients.get(1).send(List.of(Event.link(1, "login:still-served")));

            Files.writeString(cluster.credentialsOf(2).resolve("cluster.secret"), oldSecret);
            awaitProblem("it has a different cluster secret");
        }
    }

    private int work(AtomicBoolean stop) {
        int round = 0;
        for (; !stop.get(); round++) {
            clients.get(round % 3).send(List.of(Event.link(1, "login:" + round, "cookie:c" + round)));
            assertThat(clients.get((round + 1) % 3).resolve("cookie:c" + round)).isPresent();
        }
        return round;
    }

    /** The step is run twice, which must change nothing. */
    private void rollOut(String step) throws IOException, InterruptedException {
        rotate(step).succeeded();
        List<String> once = ClusterCredentials.contentOf(cluster.credentials());
        rotate(step).succeeded();
        assertThat(ClusterCredentials.contentOf(cluster.credentials())).isEqualTo(once);
        for (int node : TlsCluster.NODES) {
            int before = cluster.log(node).lastIndexOf(TAKEN);
            cluster.copyCredentialsTo(node);
            while (cluster.log(node).lastIndexOf(TAKEN) == before) {
                Thread.sleep(50);
            }
        }
    }

    private Run rotate(String step) {
        return Run.of(
                "rotate", step, cluster.credentials().toString(), "--admin-key", "--cluster-secret", "--authority");
    }

    private void handOutCredentials() throws IOException {
        String key = cluster.adminKey();
        clients = TlsCluster.NODES.stream()
                .map(node -> client(node, key)
                        .retryFor(Duration.ZERO)
                        .hedgeAfter(Duration.ofSeconds(5))
                        .build()
                        .tenant("shop"))
                .toList();
    }

    private IdgraphClient.Builder client(int node, String key) {
        return IdgraphClient.builder(List.of(cluster.url(node)), key)
                .caFile(cluster.credentials().resolve("ca.crt"))
                .routeToLeaders(false);
    }

    private Run listTenants(String key, Path authority) {
        return Run.of("tenant", "list", "--url=" + cluster.url(0), "--key=" + key, "--ca-file=" + authority);
    }

    private void awaitProblem(String text) throws IOException, InterruptedException {
        IdgraphClient client = client(0, cluster.adminKey()).build();
        while (!client.call(Request.get("v1", "cluster"))
                .get("problems")
                .toString()
                .contains(text)) {
            Thread.sleep(100);
        }
    }
}
