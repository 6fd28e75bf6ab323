package io.idgraph.checks.faults;

import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.nodes.Nodes;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/** A cluster's processes together with what its API says of them. */
record Cluster(Nodes nodes, Api api) {
    private static final String ID_PREFIX = "node-";
    private static final int REPLICAS = 3;
    private static final Duration HEALING_TIME = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(100);

    /** Something that may come true. */
    interface Condition {
        boolean holds() throws IOException;
    }

    static String idOf(int node) {
        return ID_PREFIX + node;
    }

    static int indexOf(String id) {
        return Integer.parseInt(id.substring(ID_PREFIX.length()));
    }

    static void await(String what, Duration limit, Condition condition) throws IOException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.holds()) {
            if (System.nanoTime() > deadline) {
                throw new IOException("waited " + limit.toSeconds() + " seconds in vain until " + what);
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    ClusterView view() throws IOException {
        return ClusterView.of(api.require(Request.cluster()));
    }

    /** The nodes that hold a tenant's home shard, its leader first. */
    List<Integer> homeReplicas(String tenant) throws IOException {
        String home =
                api.require(Request.tenant(tenant)).json().required("home").asText();
        ClusterView.Shard shard = Objects.requireNonNull(view().shards().get(home));
        var replicas = new ArrayList<Integer>();
        for (String id : shard.replicas()) {
            replicas.add(id.equals(shard.leader()) ? 0 : replicas.size(), indexOf(id));
        }
        return replicas;
    }

    void awaitHealthy() throws IOException {
        for (URI node : api.nodes()) {
            await(node + " finds the cluster healthy", HEALING_TIME, () -> isHealthyAt(node));
        }
    }

    void pause(int node) throws IOException {
        signal("STOP", node);
    }

    void resume(int node) throws IOException {
        signal("CONT", node);
    }

    private boolean isHealthyAt(URI node) {
        Response response = api.send(node, Request.cluster(), Api.ANSWER_TIME);
        if (!response.isOk()) {
            return false;
        }
        ClusterView view = ClusterView.of(response);
        return view.nodes().keySet().stream().allMatch(view::isUp)
                && view.shards().values().stream()
                        .allMatch(shard ->
                                shard.leader() != null && shard.replicas().size() == REPLICAS);
    }

    private void signal(String name, int node) throws IOException {
        long pid = nodes.process(node)
                .orElseThrow(() -> new IOException(idOf(node) + " is not running"))
                .pid();
        // The shell's own kill is there even where no kill program is installed.
        Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid)
                .inheritIO()
                .start();
        if (kill.onExit().join().exitValue() != 0) {
            throw new IOException("could not send " + name + " to " + idOf(node));
        }
    }
}
