package io.idgraph.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.idgraph.control.api.ClusterView;
import io.idgraph.node.Node;
import io.idgraph.replication.Group;
import io.idgraph.server.WarmUpNeed.Sight;
import io.idgraph.server.WarmUpNeed.Verdict;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a starting node from leaderships and clients for as long as its {@link WarmUpNeed} says. It votes and stores meanwhile. */
final class WarmUpGate implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUpGate.class);
    private static final long LOOK_MILLIS = 100;

    private final String self;
    private final List<NodeLoop> loops;
    private final WarmUp warmUp;
    private final WarmUpNeed need = new WarmUpNeed();
    private final ScheduledExecutorService looks = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("warm-up-gate").daemon().factory());
    private volatile Verdict verdict = Verdict.SERVE;
    private @Nullable Thread warming;

    WarmUpGate(String self, List<NodeLoop> loops, WarmUp warmUp) {
        this.self = self;
        this.loops = loops;
        this.warmUp = warmUp;
    }

    void start() throws IOException {
        warmUp.deleteFiles();
        looks.scheduleWithFixedDelay(this::lookOrOpen, 0, LOOK_MILLIS, MILLISECONDS);
    }

    /** Null if the node may serve. Any thread. */
    @Nullable
    String whyClosed() {
        return looks.isShutdown()
                ? null
                : switch (verdict) {
                    case SERVE -> null;
                    case WAIT -> "this node is catching up";
                    case WARM_UP -> "this node is warming up";
                };
    }

    /** Opens the gate for good. */
    @Override
    public void close() {
        looks.shutdown();
    }

    private void lookOrOpen() {
        try {
            look();
        } catch (RuntimeException e) {
            LOG.debug("Could not tell whether to warm up", e);
            close();
        }
    }

    private void look() {
        Sight sight = loops.stream()
                .map(loop -> CompletableFuture.supplyAsync(() -> sightOf(loop.node()), loop.loop()))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .reduce(WarmUpGate::ofBoth)
                .orElseThrow();
        verdict = need.judge(sight);
        LOG.debug("{}: {}", sight, verdict);
        boolean isUp = loops.stream()
                .map(NodeLoop::node)
                .allMatch(node -> node.isReady() && !node.health().isRecovering());
        if (isUp || (warming != null && (verdict == Verdict.SERVE || !warming.isAlive()))) {
            close();
        } else if (warming == null && verdict == Verdict.WARM_UP) {
            warming = Thread.ofPlatform().name("warm-up").daemon().start(this::warmUp);
        }
    }

    private void warmUp() {
        LOG.info("Warming up, since this node's shards are busy and the cluster can spare it");
        warmUp.run(() -> !looks.isShutdown());
        LOG.info("The warm-up is over");
    }

    private Sight sightOf(Node node) {
        Collection<Group> groups = node.replicas().groups();
        ClusterView cluster = node.administration().cachedCluster();
        Set<String> mates = cluster.shards().stream()
                .filter(shard -> shard.replicas().contains(self))
                .flatMap(shard -> shard.replicas().stream())
                .filter(other -> !other.equals(self))
                .collect(Collectors.toSet());
        long matesUp = cluster.nodes().stream()
                .filter(other -> mates.contains(other.id()) && other.health() == ClusterView.State.UP)
                .count();
        long spareBytes = node.graphBytesMax() - Node.tableBytes(loops.stream().map(NodeLoop::node));
        boolean hasRoom = spareBytes >= WarmUp.MEMORY_BYTES && !node.replicas().isShortOfSpace();
        return new Sight(
                millis(),
                node.appliedBytes(),
                !node.replicas().isLoading() && groups.stream().allMatch(Group::isCaughtUp),
                hasRoom && !node.leadsAny() && matesUp == mates.size());
    }

    private static Sight ofBoth(Sight one, Sight other) {
        return new Sight(
                Math.max(one.millis(), other.millis()),
                one.appliedBytes() + other.appliedBytes(),
                one.isCaughtUp() && other.isCaughtUp(),
                one.canBeSpared() && other.canBeSpared());
    }

    private static long millis() {
        return NANOSECONDS.toMillis(System.nanoTime());
    }
}
