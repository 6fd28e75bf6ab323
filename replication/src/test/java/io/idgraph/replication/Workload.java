package io.idgraph.replication;

import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes and reads through every node that believes it leads, and checks each answer against the history. */
final class Workload {
    private final TestCluster cluster;
    private final World world;
    private final int groups;
    private final List<String> violations = new ArrayList<>();
    private final List<Call> calls = new ArrayList<>();
    private int acknowledged;
    private int reads;
    private boolean stopped;

    private record Call(String node, ReplicaHost host, CompletableFuture<?> result) {}

    Workload(TestCluster cluster, int groups) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.groups = groups;
        step();
    }

    int acknowledged() {
        return acknowledged;
    }

    int reads() {
        return reads;
    }

    List<String> violations() {
        return violations;
    }

    void stop() {
        stopped = true;
    }

    /** Calls that are unanswered although their process still runs. */
    long hanging() {
        return calls.stream()
                .filter(call -> !call.result().isDone() && call.host() == cluster.host(call.node()))
                .count();
    }

    private void step() {
        if (stopped) {
            return;
        }
        int id = world.random().nextInt(groups);
        for (String node : cluster.nodes) {
            Group group = cluster.group(node, id);
            if (group != null) {
                checkStaleness(node, group);
            }
            // The last group is nearly idle.
            if (group != null && group.isLeader() && (id == 0 || id < groups - 1 || world.chance(0.02))) {
                for (int left = world.chance(0.03) ? 40 : 1; left > 0; left--) {
                    write(node, id);
                }
                read(node, group);
            }
        }
        world.schedule(world.random().nextInt(1, 40), this::step);
    }

    private void write(String node, int id) {
        CompletableFuture<Object> result =
                cluster.propose(node, id, world.random().nextInt(300));
        calls.add(new Call(node, cluster.host(node), result));
        result.thenRun(() -> acknowledged++);
    }

    private void read(String node, Group group) {
        int mustSee = cluster.history(group.id()).size();
        CompletableFuture<Void> barrier = group.readBarrier();
        calls.add(new Call(node, cluster.host(node), barrier));
        barrier.thenRun(() -> {
            reads++;
            if (cluster.ledger(node, group.id()).size() < mustSee) {
                violations.add("stale read on " + node + " at " + world.millis());
            }
        });
    }

    private void checkStaleness(String node, Group group) {
        long truth = cluster.history(group.id())
                .stalenessMillis(cluster.ledger(node, group.id()).size(), world.millis());
        if (group.stalenessMillis() < truth) {
            violations.add(node + " is " + truth + " ms stale but claims " + group.stalenessMillis());
        }
    }
}
