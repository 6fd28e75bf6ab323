package io.idgraph.checks.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.clients.Exercise;
import io.idgraph.testkit.clients.Trial;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.nodes.Disks;
import io.idgraph.testkit.nodes.Nodes;
import io.idgraph.testkit.nodes.Switchboard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** The steps that faults are made of, on a cluster whose clients are at work. */
final class Stage {
    /** A limit on liveness, not on speed: it leaves room for a JVM to start on a busy machine. */
    private static final Duration SERVICE_LIMIT = Duration.ofSeconds(60);

    private static final int EVENTS_AS_PROOF_OF_SERVICE = 300;

    final Cluster cluster;
    final Nodes nodes;
    final Switchboard network;

    /** The leader of one tenant's home shard, and that shard's other two nodes. */
    final int leader;

    final int follower;
    final int otherFollower;

    private final Trial trial;

    Stage(Cluster cluster, Switchboard network, Trial trial, SplittableRandom random) throws IOException {
        this.cluster = cluster;
        this.nodes = cluster.nodes();
        this.network = network;
        this.trial = trial;
        expectService();
        List<String> tenants = tenants();
        List<Integer> replicas = cluster.homeReplicas(tenants.get(random.nextInt(tenants.size())));
        this.leader = replicas.get(0);
        this.follower = replicas.get(1);
        this.otherFollower = replicas.get(2);
    }

    List<String> tenants() {
        return trial.exercises().stream()
                .map(exercise -> exercise.subject().tenant())
                .toList();
    }

    /** Waits until every tenant has had new events acknowledged. */
    void expectService() throws IOException {
        expectServiceFor(tenants());
    }

    void expectServiceFor(List<String> tenants) throws IOException {
        List<Exercise> exercises = trial.exercises();
        List<Long> before = exercises.stream().map(Exercise::acknowledgedEvents).toList();
        for (int i = 0; i < exercises.size(); i++) {
            Exercise exercise = exercises.get(i);
            String tenant = exercise.subject().tenant();
            long goal = before.get(i) + EVENTS_AS_PROOF_OF_SERVICE;
            if (!tenants.contains(tenant)) {
                continue;
            }
            Cluster.await(
                    tenant + " takes writes",
                    SERVICE_LIMIT,
                    () -> trial.hasFailed() || exercise.acknowledgedEvents() >= goal);
        }
    }

    /** Expects service, and leaves things as they are for at least this long. */
    void expectServiceDuring(Duration duration) throws IOException {
        long end = System.nanoTime() + duration.toNanos();
        expectService();
        hold(Duration.ofNanos(end - System.nanoTime()));
    }

    void hold(Duration duration) {
        long end = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() < end) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }

    /** The shards that hold any part of a tenant. */
    List<ClusterView.Shard> shardsOf(String tenant) throws IOException {
        JsonNode ids = cluster.api().require(Request.tenant(tenant)).json().required("shards");
        ClusterView view = cluster.view();
        var shards = new ArrayList<ClusterView.Shard>();
        ids.forEach(id -> shards.add(Objects.requireNonNull(view.shards().get(id.asText()))));
        return shards;
    }

    void isolate(int node) {
        for (int other = 0; other < nodes.size(); other++) {
            if (other != node) {
                cutBetween(node, other);
            }
        }
    }

    void cutBetween(int a, int b) {
        network.cut(a, b);
        network.cut(b, a);
    }

    /** Kills all at the same moment, so that none sees the others go. */
    void killTogether(List<Integer> victims) throws IOException {
        victims.forEach(node -> nodes.process(node).ifPresent(ProcessHandle::destroyForcibly));
        for (int node : victims) {
            nodes.kill(node);
        }
    }

    /** Restarts a node to take a true copy of its disk, and lets the cluster move on from that copy. */
    Path copyDisk(int node) throws IOException {
        Path copy = copyStoppedDisk(node);
        nodes.start(node);
        cluster.awaitHealthy();
        expectService();
        return copy;
    }

    /** Kills the node, and leaves it stopped. */
    Path copyStoppedDisk(int node) throws IOException {
        nodes.kill(node);
        Path disk = nodes.dataDirectory(node);
        Path copy = Files.createTempDirectory(disk.toAbsolutePath().getParent(), "old-disk");
        Disks.mirror(disk, copy);
        return copy;
    }

    void putBack(Path copy, int node) throws IOException {
        Disks.mirror(copy, nodes.dataDirectory(node));
        Disks.delete(copy);
    }

    void wipe(int node) throws IOException {
        Disks.delete(nodes.dataDirectory(node));
    }
}
