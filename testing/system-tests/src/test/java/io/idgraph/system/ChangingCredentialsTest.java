package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three processes with TLS, and with loops enough for trunks. */
@Tag("long")
@Timeout(300)
class ChangingCredentialsTest {
    private static final String LOADED = "Loaded the changed credentials";
    private static final List<String> TENANTS = List.of("whole", "spread");
    private static final int WORKERS = 4;
    private static final int BATCH = 10;

    @TempDir
    private Path directory;

    private TlsCluster cluster;

    /** One for each node. They never retry, so any failed call shows. */
    private volatile List<IdgraphClient> clients;

    private volatile boolean isStopped;

    @AfterEach
    void stop() {
        isStopped = true;
        cluster.close();
    }

    @Test
    void allThreeChangeNodeByNodeWithNoFailedCallAndTheOldOnesAreRefused() throws Exception {
        cluster = new TlsCluster(directory, "--loops=3");
        Path oldAuthority = Files.copy(cluster.credentials().resolve("ca.crt"), directory.resolve("old.crt"));
        String oldSecret = Files.readString(cluster.credentials().resolve("cluster.secret"));
        createTenants();
        handOutCredentials();
        List<CompletableFuture<Integer>> load = IntStream.range(0, WORKERS)
                .mapToObj(worker -> CompletableFuture.supplyAsync(() -> work(worker), Thread::startVirtualThread))
                .toList();

        rollOut("add");
        handOutCredentials();
        List<IdgraphClient> withOldKey = clients;
        rollOut("use");
        handOutCredentials();
        rollOut("drop");
        Files.writeString(cluster.credentialsOf(1).resolve("node.key"), "-----BEGIN PRIVATE KEY-----\nMIGT");
        awaitProblem("node.key is cut short");
        isStopped = true;

        assertNothingLost(load.stream().map(CompletableFuture::join).toList());
        for (int node : TlsCluster.NODES) {
            assertThatThrownBy(() -> withOldKey.get(node).tenant("whole").resolve("login:first"))
                    .hasMessageContaining("the key is unknown");
            assertThat(Run.of(
                                    "tenant",
                                    "list",
                                    "--url=" + cluster.url(node),
                                    "--key=" + cluster.adminKey(),
                                    "--ca-file=" + oldAuthority)
                            .err())
                    .contains("is not trusted");
            assertThat(cluster.log(node)).doesNotContain("cannot connect with", "ERROR");
        }
        Files.writeString(cluster.credentialsOf(2).resolve("cluster.secret"), oldSecret);
        Files.writeString(cluster.credentialsOf(2).resolve("cluster.secret.accepted"), oldSecret);
        awaitProblem("it has a different cluster secret");
    }

    private void createTenants() throws IOException {
        for (int node : TlsCluster.NODES) {
            IdgraphClient patient = client(node).build();
            for (String name : TENANTS) {
                patient.tenant(name).put(Map.of("partitions", name.equals("spread") ? 3 : 1));
                patient.tenant(name).send(List.of(Event.link(1, "login:first")));
                assertThat(patient.tenant(name).resolve("login:first")).isPresent();
            }
        }
    }

    /** Writes at one node and looks up at the next. Gives the number of people that it has made. */
    private int work(int worker) {
        String tenant = TENANTS.get(worker % 2);
        int round = 0;
        for (; !isStopped; round++) {
            String batch = "w" + worker + "r" + round + "p";
            clients.get(round % 3)
                    .tenant(tenant)
                    .send(IntStream.range(0, BATCH)
                            .mapToObj(i -> Event.link(1, "login:" + batch + i, "cookie:" + batch + i))
                            .toList());
            assertThat(clients.get((round + 1) % 3)
                            .tenant(tenant)
                            .resolve("cookie:" + batch + 0)
                            .orElseThrow()
                            .size())
                    .isEqualTo(2);
        }
        return round * BATCH;
    }

    private void assertNothingLost(List<Integer> peopleByWorker) throws IOException {
        assertThat(peopleByWorker).allMatch(people -> people > 0);
        long exported = 0;
        for (String tenant : TENANTS) {
            Path file = directory.resolve(tenant + ".jsonl");
            Run.of(
                            "export",
                            "--tenant=" + tenant,
                            "--output=" + file,
                            "--url=" + cluster.url(0),
                            "--key=" + cluster.adminKey(),
                            "--ca-file=" + cluster.credentials().resolve("ca.crt"))
                    .succeeded();
            exported += Files.readAllLines(file).stream()
                    .filter(line -> line.contains("cookie:"))
                    .count();
        }
        assertThat(exported)
                .isEqualTo(peopleByWorker.stream().mapToLong(Integer::longValue).sum());
        System.out.println(exported + " events were written while the credentials changed");
    }

    private void rollOut(String step) throws IOException, InterruptedException {
        Run.of("rotate", step, cluster.credentials().toString(), "--admin-key", "--cluster-secret", "--authority")
                .succeeded();
        for (int node : TlsCluster.NODES) {
            int before = cluster.log(node).lastIndexOf(LOADED);
            cluster.copyCredentialsTo(node);
            while (cluster.log(node).lastIndexOf(LOADED) == before) {
                Thread.sleep(50);
            }
        }
    }

    private void handOutCredentials() throws IOException {
        List<IdgraphClient> fresh = new ArrayList<>();
        for (int node : TlsCluster.NODES) {
            fresh.add(client(node)
                    .retryFor(Duration.ZERO)
                    .hedgeAfter(Duration.ofMinutes(1))
                    .build());
        }
        clients = fresh;
    }

    private IdgraphClient.Builder client(int node) throws IOException {
        return IdgraphClient.builder(List.of(cluster.url(node)), cluster.adminKey())
                .caFile(cluster.credentials().resolve("ca.crt"))
                .routeToLeaders(false);
    }

    private void awaitProblem(String text) throws IOException, InterruptedException {
        IdgraphClient client = client(0).build();
        while (!client.call(Request.get("v1", "cluster"))
                .get("problems")
                .toString()
                .contains(text)) {
            Thread.sleep(100);
        }
    }
}
