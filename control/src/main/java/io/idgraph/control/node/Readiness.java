package io.idgraph.control.node;

import io.idgraph.control.api.NodeHealth;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether clients should be sent to this node.
 *
 * <p>A rollout waits on this, so it never asks for more than the node needs to serve: not for a control leader, nor for
 * every peer, nor for ever for a shard that cannot go on. Those are for {@code status} to show.
 */
public final class Readiness implements NodeHealth {
    private static final long TICK_MILLIS = 100;

    /** A follower in touch with its leader hears of its commits several times in this. */
    private static final long CAUGHT_UP_MILLIS = 1_000;

    /** Longer than an election takes. */
    private static final long LEADERLESS_MILLIS = 3_000;

    /** How long a starting node, having read its disk, waits for replicas and clocks that it can serve without. */
    private static final long CATCH_UP_MILLIS = 10_000;

    private static final Problem MINORITY = new Problem(
            "minority",
            "it reaches neither the control leader nor most of the nodes, so every key but the cluster's admin key"
                    + " gets 503. Mend the network, or start the nodes that are down");

    private final Loop loop;
    private final Heartbeats heartbeats;
    private final PeerWatch peers;
    private final ClusterClock clock;
    private final ClockSteps steps;
    private final KeyLease lease;
    private volatile @Nullable String obstacle = "this node is starting";
    private volatile boolean leaving;
    private volatile boolean isStarved;
    private volatile boolean knowsCluster;
    private BooleanSupplier listens = () -> true;
    private Supplier<@Nullable String> hold = () -> null;
    private Supplier<List<Problem>> diskProblems = List::of;
    private boolean warm;
    private long catchUpEnd;

    public Readiness(
            Loop loop, Heartbeats heartbeats, PeerWatch peers, ClusterClock clock, ClockSteps steps, KeyLease lease) {
        this.steps = steps;
        this.lease = lease;
        this.loop = loop;
        this.heartbeats = heartbeats;
        this.peers = peers;
        this.clock = clock;
    }

    public void start(LocalReplicas replicas, IntSupplier level) {
        diskProblems = replicas::problems;
        loop.every(TICK_MILLIS, () -> {
            knowsCluster = knowsCluster || replicas.hasCatalogAt(level.getAsInt());
            obstacle = findObstacle(replicas);
            isStarved = replicas.isRelieved();
        });
    }

    public void startOnlyOnce(BooleanSupplier listens) {
        this.listens = listens;
    }

    public void holdWhile(Supplier<@Nullable String> reason) {
        hold = reason;
    }

    public void leave() {
        leaving = true;
    }

    /** Whether the node may be given leaderships and replicas. */
    public boolean isSteady() {
        return warm && !leaving && hold.get() == null;
    }

    @Override
    public @Nullable String whyNotReady() {
        return leaving
                ? "this node is stopping"
                : isCutOff() ? CUT_OFF : lease.hasLapsed() ? KeyLease.LAPSED : obstacle;
    }

    @Override
    public boolean knowsCluster() {
        return knowsCluster;
    }

    @Override
    public boolean isRecovering() {
        return !heartbeats.isUp();
    }

    @Override
    public boolean isStarved() {
        return isStarved;
    }

    @Override
    public boolean isCutOff() {
        return peers.isCutOff();
    }

    @Override
    public long nowMillis() {
        return clock.nowMillis();
    }

    @Override
    public long roughMillis() {
        return clock.roughMillis();
    }

    @Override
    public OptionalLong sureMillis() {
        steps.noteDating();
        return clock.sureMillis();
    }

    public List<Problem> problems() {
        if (warm && isCutOff()) {
            return List.of(new Problem("cut_off", "it hears from no other node, and answers 503"));
        }
        return lease.hasLapsed()
                ? Stream.concat(diskProblems.get().stream(), Stream.of(MINORITY))
                        .toList()
                : diskProblems.get();
    }

    private @Nullable String findObstacle(LocalReplicas replicas) {
        if (replicas.awaitsFirstRaise()) {
            return "the data is of an earlier release, and waits until most of the control group runs this one. Stop all nodes of the earlier release, and start them with this one";
        }
        if (!warm) {
            boolean joined = heartbeats.hasJoined() && clock.hasReadings();
            if (!joined || replicas.isLoading()) {
                catchUpEnd = loop.millis() + CATCH_UP_MILLIS;
                return joined ? "this node is reading its disk" : "this node has not joined its cluster";
            }
            if (!replicas.allWithin(CAUGHT_UP_MILLIS) && loop.millis() < catchUpEnd) {
                return "this node is catching up";
            }
            if (clock.sureMillis().isEmpty() && loop.millis() < catchUpEnd) {
                return "this node is comparing its clock with the others'";
            }
            boolean isSettling = heartbeats.isSavingJoin() || !lease.holdsAt(loop.millis());
            if (!listens.getAsBoolean() || (isSettling && loop.millis() < catchUpEnd)) {
                return "this node is starting";
            }
            warm = true;
        }
        String held = hold.get();
        if (held != null) {
            return held;
        }
        // When shared storage hangs, a balancer has no better node for the reads that still work.
        if (replicas.hasFailedDisk() && heartbeats.wasAnsweredWithin(LEADERLESS_MILLIS) && heartbeats.isAnyNodeUp()) {
            return "this node's disk has failed";
        }
        return heartbeats.wasAnsweredWithin(LEADERLESS_MILLIS) || replicas.anyWithin(LEADERLESS_MILLIS)
                ? null
                : "this node reaches no control leader, and none of its shards has a leader";
    }
}
