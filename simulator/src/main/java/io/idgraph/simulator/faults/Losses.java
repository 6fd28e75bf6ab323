package io.idgraph.simulator.faults;

import io.idgraph.replication.Stall;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Faults in which a node forgets what it had synced. The promises assume a sound majority, so there is one victim at a
 * time, and the next is chosen only once every group is whole again.
 */
final class Losses {
    /** Peers learn of a restart within this time, so a healthy look before then proves nothing. */
    private static final long NOTICE_MILLIS = 3_000;

    private static final long OPERATOR_MILLIS = 10_000;

    private final Outages outages;
    private final World world;
    private final Observer observer;
    private final Cluster cluster;
    private @Nullable SimulatedNode victim;
    private long busyUntilMillis;
    private boolean mayNeedOperator;

    Losses(Outages outages) {
        this.outages = outages;
        this.world = outages.world();
        this.observer = outages.observer();
        this.cluster = outages.cluster();
    }

    /** The node that may suffer a loss now, if any may. */
    @Nullable
    SimulatedNode nextVictim() {
        if (world.millis() >= busyUntilMillis && cluster.ailment() == null) {
            victim = outages.anyNode();
        }
        return victim != null && cluster.nodes().contains(victim) ? victim : null;
    }

    void wipe(SimulatedNode node) {
        restartWith(node, "an empty disk", Drive::wipe);
    }

    /** The copy is taken now, and comes back after the delay. */
    void rollBack(SimulatedNode node, boolean sameIdentities, long delayMillis) {
        Drive.Image image = node.machine().drive().copy();
        observer.trace(() -> node.name() + " has its disk copied");
        later(delayMillis, () -> restartWith(node, "the old copy", drive -> drive.restore(image, sameIdentities)));
    }

    /** The restart makes the node read the damage, which could otherwise lie unseen until the next victim's turn. */
    void corrupt(SimulatedNode node) {
        observer.excuseDiskOf(node.name());
        String file = node.machine().drive().corrupt();
        observer.trace(() -> node.name() + " has a flipped bit in " + file);
        later(world.random().nextInt(3_000), () -> restartWith(node, "its damaged disk", _ -> {}));
    }

    void failSyncs(SimulatedNode node) {
        observer.excuseDiskOf(node.name());
        observer.trace(() -> node.name() + " has failing syncs");
        node.machine().drive().failSyncs(world.pick(List.of(0.05, 0.5, 1.0)));
        later(outages.duration(), () -> {
            node.machine().drive().mend();
            later(world.random().nextInt(500), () -> outages.cutPower(node));
        });
    }

    void destroy(SimulatedNode node) {
        observer.trace(() -> node.name() + " is gone for good");
        mayNeedOperator |= cluster.ailment() != null;
        later(0, () -> cluster.destroy(node));
    }

    /** No write is lost, but no replica can know that, so every group reopens. */
    void copyAll() {
        observer.trace(() -> "every disk is replaced by a copy");
        mayNeedOperator = true;
        victim = null;
        for (SimulatedNode node : cluster.nodes()) {
            outages.kill(node);
            node.machine().drive().restore(node.machine().drive().copy(), false);
        }
        later(0, () -> {});
    }

    /**
     * Two things can leave a group waiting though nothing is lost: a crash while it reopens, and a machine lost for
     * good during a move while another fails. Only runs with those get an operator, and the checker allows no loss.
     */
    void callOperatorIfDue() {
        if (mayNeedOperator) {
            world.schedule(OPERATOR_MILLIS, () -> {
                world.pick(cluster.members())
                        .call("accept-loss", node -> node.administration().acceptLoss(cluster.destroyed()))
                        .thenAccept(report -> report.stalls().stream()
                                .filter(Stall::isReopening)
                                .forEach(stall -> observer.count(
                                        "reopened by the operator, "
                                                + (stall.absent().isEmpty() ? "all present" : "one gone"),
                                        1)));
                callOperatorIfDue();
            });
        }
    }

    boolean isOver() {
        return world.millis() >= busyUntilMillis;
    }

    /**
     * Half the time this stages the hard case: a third node misses the latest writes, and the victim then comes back
     * to meet only that one.
     */
    private void restartWith(SimulatedNode node, String what, Consumer<Drive> change) {
        observer.excuseDiskOf(node.name());
        List<SimulatedNode> others =
                cluster.nodes().stream().filter(other -> !other.equals(node)).toList();
        boolean hardCase = world.chance(0.5);
        SimulatedNode laggard = world.pick(others);
        if (hardCase) {
            outages.cutOff(List.of(laggard));
        }
        later(hardCase ? world.random().nextInt(100, 2_500) : 0, () -> {
            if (hardCase) {
                outages.mendLinks();
                outages.isolate(List.of(node, laggard));
            }
            node.kill();
            observer.trace(() -> node.name() + " gets " + what);
            change.accept(node.machine().drive());
            later(world.random().nextInt(300), () -> cluster.restart(node));
        });
    }

    private void later(long delayMillis, Runnable task) {
        busyUntilMillis = Math.max(busyUntilMillis, world.millis() + delayMillis + NOTICE_MILLIS);
        world.schedule(delayMillis, task);
    }
}
