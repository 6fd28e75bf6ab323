package io.idgraph.backup.purge;

import io.idgraph.backup.purge.PurgeMessages.AwaitRewrites;
import io.idgraph.backup.purge.PurgeMessages.PurgeNode;
import io.idgraph.backup.purge.PurgeMessages.PurgeShard;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.Purges;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Has every shard drop some tenants' history, and then waits until all nodes have rewritten their files. */
final class Wave {
    static final long ASK_MILLIS = 1_000;

    record Order(int tenant, Purges.Reach reach) {
        static Order read(ByteReader in) {
            return new Order(in.smallVarint(), Purges.Reach.read(in));
        }

        void writeTo(ByteWriter out) {
            reach.writeTo(out.varint(tenant));
        }
    }

    private final LeaderContext context;
    private final Calls calls;
    private final List<Order> orders;
    /** Those of the tenants that had no kept copy at the start. */
    private final List<Order> complete;

    private final long begunAt;
    private final TreeSet<Integer> awaited;
    /** By shard, the number that its replicas must reach. */
    private final Map<Integer, Long> rewrites = new HashMap<>();

    /** A node that is no replica now, as after a rebuild while it was down, may still have the values. */
    private final Set<String> cleanNodes = new HashSet<>();

    private long nextAt;

    Wave(LeaderContext context, Calls calls, List<Order> orders) {
        this.calls = calls;
        this.context = context;
        this.orders = orders;
        complete = orders.stream()
                .filter(order -> context.directory()
                        .deletions()
                        .keptCopiesOf(order.tenant())
                        .isEmpty())
                .toList();
        begunAt = context.loop().millis();
        nextAt = begunAt;
        awaited = new TreeSet<>(context.directory().shards());
    }

    /** They may have other leaders by now, which would else begin again, and perhaps never end. */
    void tellHomes() {
        SortedMap<Integer, List<Order>> byHome = new TreeMap<>();
        for (Order order : complete) {
            TenantEntry tenant = context.directory().cachedTenant(order.tenant());
            if (tenant != null) {
                byHome.computeIfAbsent(tenant.home(), _ -> new ArrayList<>()).add(order);
            }
        }
        byHome.forEach(
                (home, ofHome) -> Futures.detach(call(home, Method.WAVE_ENDED, new PurgeShard(home, ofHome).encode())));
    }

    long ageMillis() {
        return context.loop().millis() - begunAt;
    }

    String describeAwaited() {
        return awaited.isEmpty()
                ? "the nodes " + awaitedNodes() + ". If one is gone for good, run: idgraph decommission ID --dead"
                : "the replicas of shards " + awaited;
    }

    boolean isDone() {
        return awaited.isEmpty() && awaitedNodes().isEmpty();
    }

    /** It asks ever less often, since a large node takes many minutes. */
    void advance() {
        if (context.loop().millis() >= nextAt) {
            nextAt = Long.MAX_VALUE;
            Futures.whenDone(
                    Futures.allEnded(List.copyOf(awaited).stream()
                                    .map(this::advance)
                                    .toList())
                            .thenCompose(_ -> askNodes()),
                    (_, _) -> nextAt = context.loop().millis() + Math.min(ageMillis() / 16, 30_000));
        }
    }

    private List<String> awaitedNodes() {
        return context.directory().backups().nodes().stream()
                .filter(node -> !cleanNodes.contains(node))
                .toList();
    }

    private CompletableFuture<?> askNodes() {
        List<String> nodes = awaited.isEmpty() ? awaitedNodes() : List.of();
        return Futures.allEnded(nodes.stream()
                .map(node -> isClean(node).thenApply(isClean -> isClean && cleanNodes.add(node)))
                .toList());
    }

    private CompletableFuture<Boolean> isClean(String node) {
        var request = new PurgeNode(rewrites, orders.stream().map(Order::tenant).toList());
        return calls.call(node, Method.PURGE_NODE, request.encode(), ASK_MILLIS).thenApply(ByteReader::bool);
    }

    private CompletableFuture<Void> advance(int shard) {
        Long wanted = rewrites.get(shard);
        if (wanted == null) {
            return call(shard, Method.PURGE_SHARD, new PurgeShard(shard, orders).encode())
                    .thenAccept(reply -> rewrites.put(shard, reply.varint()));
        }
        return call(shard, Method.AWAIT_REWRITES, new AwaitRewrites(shard, wanted).encode())
                .thenAccept(reply -> {
                    if (reply.bool()) {
                        awaited.remove(shard);
                    }
                })
                .whenComplete((_, thrown) -> {
                    if (thrown != null && ServiceException.of(thrown).failure() == Failure.OVERTAKEN) {
                        rewrites.remove(shard);
                    }
                });
    }

    private CompletableFuture<ByteReader> call(int shard, Method method, ByteWriter request) {
        return context.groups().toLeader(shard, method, request, context.deadline());
    }
}
