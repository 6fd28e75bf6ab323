package io.idgraph.simulator.faults;

import io.idgraph.control.identity.Identity;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.node.Node;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Stall;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Message;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Faults in which a node forgets what it had synced. The promises assume a sound majority, so there is one victim at a
 * time, and the next is chosen only once every group is whole again.
 */
final class Losses {
    /** Peers learn of a restart within this time, so a healthy look before then proves nothing. */
    private static final long NOTICE_MILLIS = 3_000;

    private static final long OPERATOR_MILLIS = 10_000;
    private static final long STATUS_MILLIS = 1_000;
    private static final long MOVE_WAIT_MILLIS = 4_000;
    private static final long STAGE_MILLIS = 4_000;

    private final Outages outages;
    private final Ambushes ambushes;
    private final World world;
    private final Observer observer;
    private final Cluster cluster;
    private final boolean hasArchive;
    private @Nullable SimulatedNode victim;
    private long busyUntilMillis;
    private long firstDestroyedAtMillis = Long.MAX_VALUE;
    private boolean hasStruck;
    private boolean mayNeedOperator;
    private boolean hasCopied;

    Losses(Outages outages, Ambushes ambushes, boolean hasArchive) {
        this.hasArchive = hasArchive;
        this.ambushes = ambushes;
        this.outages = outages;
        this.world = outages.world();
        this.observer = outages.observer();
        this.cluster = outages.cluster();
    }

    /** The node that may suffer a loss now, if any may. */
    @Nullable
    SimulatedNode nextVictim() {
        if (!hasStruck || (world.millis() >= busyUntilMillis && cluster.ailment() == null)) {
            hasStruck = true;
            victim = outages.anyNode();
        }
        return victim != null && cluster.nodes().contains(victim) ? victim : null;
    }

    void wipe(SimulatedNode node) {
        if (node.loops() > 1 && world.chance(0.5)) {
            int loop = world.random().nextInt(node.loops());
            restartWith(
                    node,
                    "no directory for loop " + loop,
                    _ -> node.machine().loop(loop).drive().wipeOwnDirectory());
        } else {
            restartWith(node, "an empty disk", Drive::wipe);
        }
    }

    /** The copy is taken now, and comes back after the delay. */
    void rollBack(SimulatedNode node, boolean sameIdentities, long delayMillis) {
        observer.trace(() -> node.name() + " has its disk copied");
        later(delayMillis, copyToPutBack(node, sameIdentities));
    }

    /** A snapshot taken now comes back just after some group's members next change, if they do soon. */
    void rollBackInMove(SimulatedNode node) {
        Runnable putBack = copyToPutBack(node, true);
        observer.trace(() -> node.name() + " has its disk copied, to come back during a move");
        later(MOVE_WAIT_MILLIS, () -> {});
        ambushes.onReplication(MOVE_WAIT_MILLIS, (_, envelope) -> changesMembers(envelope.message()), () -> {
            observer.count("a disk went back during a move", 1);
            later(shortWhile(), putBack);
        });
    }

    /** Files copied before a founder's first start are a second {@code init}. The others refuse them, and say so. */
    private Runnable copyToPutBack(SimulatedNode node, boolean sameIdentities) {
        Drive.Image image = node.machine().drive().copy();
        boolean foundsAgain = cluster.isYetToFound(node);
        return () -> {
            restartWith(node, "the old copy", drive -> drive.restore(image, sameIdentities));
            if (foundsAgain) {
                emptyOnceRefused(node);
            }
        };
    }

    /** An operator knows only what the nodes say. Unless they refuse the disk, the cluster must heal alone. */
    private void emptyOnceRefused(SimulatedNode node) {
        later(OPERATOR_MILLIS, () -> {});
        world.network().watchObjections(objection -> {
            if (node.equals(victim) && objection.reason().contains("has the data of another cluster")) {
                world.network().watchObjections(_ -> {});
                observer.count("a refused founder was emptied", 1);
                later(OPERATOR_MILLIS, () -> replaceDisk(node, "an empty disk", Drive::wipe));
            }
        });
    }

    /** The stop may be cut short at any step. */
    void stopBesideAbsentNode(SimulatedNode node) {
        SimulatedNode absent = world.pick(
                cluster.nodes().stream().filter(other -> !other.equals(node)).toList());
        absent.kill();
        long leaveMillis = world.random().nextLong(2 * STAGE_MILLIS);
        later(leaveMillis, node::leave);
        later(leaveMillis + 2 * shortWhile(), () -> {
            if (world.chance(0.8)) {
                node.losePower();
            } else {
                node.kill();
            }
            long downMillis = shortWhile();
            long absentMillis = downMillis + shortWhile();
            later(downMillis, () -> cluster.restart(node));
            later(absentMillis, () -> cluster.restart(absent));
            if (world.chance(0.7)) {
                rollBack(node, true, absentMillis + world.random().nextInt(500, 2_000));
            }
        });
    }

    void breakSector(SimulatedNode node) {
        observer.excuseDiskOf(node.name());
        String file = node.machine().drive().breakSector();
        observer.trace(() -> node.name() + " has a bad sector in " + file);
        later(world.random().nextInt(3_000), () -> restartWith(node, "its damaged disk", _ -> {}));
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
        firstDestroyedAtMillis = Math.min(firstDestroyedAtMillis, world.millis());
        later(0, () -> cluster.destroy(node));
    }

    /** The cluster goes on under a new ID, and must lose no write. */
    void copyAll() {
        observer.trace(() -> "every disk is replaced by a copy, and marked");
        mayNeedOperator = true;
        hasStruck = true;
        victim = null;
        for (SimulatedNode node : cluster.nodes()) {
            outages.kill(node);
            node.changeDisk(drive -> drive.restore(drive.copy(), false));
            node.markRestored(new RestoreMark("moved", true, 0));
        }
        later(0, () -> {});
        if (!hasCopied) {
            hasCopied = true;
            nameArchiveWhenAsked();
        }
    }

    private void nameArchiveWhenAsked() {
        world.schedule(STATUS_MILLIS, () -> {
            if (cluster.listsProblem("restore_needs_archive")) {
                SimulatedNode via = world.pick(cluster.members());
                Futures.detach(via.call("backup set or off", this::nameArchive));
            }
            nameArchiveWhenAsked();
        });
    }

    /** An archive that the cluster has yet to be given is refused. */
    private CompletableFuture<Void> nameArchive(Node node) {
        if (!hasArchive) {
            return node.backups().turnOff(TimeLimit.NONE);
        }
        return node.backups()
                .set(Cluster.ARCHIVE, OptionalLong.empty(), TimeLimit.NONE)
                .thenAccept(_ -> {})
                .exceptionallyCompose(
                        thrown -> ServiceException.of(thrown).getMessage().contains("backup off first")
                                ? node.backups().turnOff(TimeLimit.NONE)
                                : CompletableFuture.failedFuture(thrown));
    }

    /**
     * A machine that is gone for good leaves its rebooted peers waiting for a word, which is given if it is true.
     * Without such a reboot the cluster must heal alone.
     */
    void callOperatorIfDue() {
        if (mayNeedOperator
                || cluster.nodes().stream().anyMatch(node -> node.hasLostPowerSince(firstDestroyedAtMillis))) {
            world.schedule(OPERATOR_MILLIS / 2, this::vouchForHonestDisks);
            world.schedule(OPERATOR_MILLIS, () -> {
                stopStraySeeds();
                acceptLossIfDue();
                callOperatorIfDue();
            });
        }
    }

    /**
     * A founder that a restore left out lies outside the fault model while it runs, since it is still a seed. The operator
     * follows the advice of a node that names it, unless that node has enough other seeds to outvote it.
     */
    private void stopStraySeeds() {
        List<SimulatedNode> members = cluster.members();
        List<SimulatedNode> strays = cluster.nodes().stream()
                .filter(node -> node.isFounder() && !members.contains(node) && isLeftOutOfRestore(node))
                .toList();
        for (SimulatedNode node : members) {
            List<SimulatedNode> named =
                    strays.stream().filter(stray -> isUndecidedBy(node, stray)).toList();
            long goodSeeds = members.stream()
                    .filter(other -> other.isFounder() && !other.equals(node))
                    .count();
            if (!named.isEmpty() && goodSeeds <= named.size()) {
                observer.count("a stray seed was stopped", 1);
                named.forEach(SimulatedNode::kill);
                node.kill();
                cluster.restart(node);
            }
        }
    }

    private boolean isLeftOutOfRestore(SimulatedNode node) {
        return identityOf(node)
                .map(Identity::seal)
                .filter(Objects::nonNull)
                .anyMatch(seal -> cluster.members().stream()
                        .flatMap(Losses::identityOf)
                        .filter(member -> !member.isSealed())
                        .map(Identity::plan)
                        .anyMatch(plan -> plan != null && !plan.admits(node.name(), seal)));
    }

    private static boolean isUndecidedBy(SimulatedNode node, SimulatedNode seed) {
        return identityOf(node)
                .flatMap(identity -> identity.problems().stream())
                .map(Problem::message)
                .anyMatch(text -> text.startsWith("cannot tell which cluster") && text.contains(seed.name() + "="));
    }

    /** That of the first loop, which the others follow. A stopped node has none. */
    private static Stream<Identity> identityOf(SimulatedNode node) {
        return node.peekAll(loop -> loop.identity()).limit(1);
    }

    private void vouchForHonestDisks() {
        List<String> honest = cluster.nodes().stream()
                .filter(node -> !node.equals(victim))
                .map(SimulatedNode::name)
                .toList();
        SimulatedNode via = world.pick(cluster.members());
        honest.forEach(name -> via.call("vouch", node -> node.administration().vouch(List.of(name))));
    }

    /**
     * Two things can leave a group waiting even so, though nothing is lost: a machine lost for good before a restore, or
     * during a move while another fails. Only runs with those get this, and the checker allows no loss.
     */
    private void acceptLossIfDue() {
        if (mayNeedOperator) {
            world.pick(cluster.members())
                    .call("accept-loss", node -> node.administration().acceptLoss(cluster.destroyed()))
                    .thenAccept(report -> report.stalls().stream()
                            .filter(Stall::isReopening)
                            .forEach(stall -> observer.count(
                                    "reopened by the operator, "
                                            + (stall.absent().isEmpty() ? "all present" : "one gone"),
                                    1)));
        }
    }

    boolean isOver() {
        return world.millis() >= busyUntilMillis;
    }

    /**
     * Mostly this stages the hard case: a third node misses the latest writes, perhaps believing that it still leads,
     * and the victim comes back to meet only that one, at once or as soon as it has heard from everybody.
     */
    private void restartWith(SimulatedNode node, String what, Consumer<Drive> change) {
        observer.excuseDiskOf(node.name());
        SimulatedNode laggard = outages.anyNode();
        if (laggard.equals(node) || world.chance(0.3)) {
            replaceDisk(node, what, change);
            return;
        }
        outages.cutOff(List.of(laggard));
        if (world.chance(0.3)) {
            laggard.pause();
        }
        later(world.random().nextInt(100, 2_500), () -> {
            outages.mendLinks();
            if (world.chance(0.6)) {
                leaveAlone(node, laggard);
            } else {
                cluster.nodes().stream()
                        .filter(other -> !other.equals(node) && !other.equals(laggard))
                        .forEach(other -> world.network().cut(other.name(), laggard.name()));
                later(STAGE_MILLIS, outages::mendLinks);
                ambushes.onReplication(
                        STAGE_MILLIS,
                        (from, envelope) ->
                                LoopIds.shareNode(from, node.name()) && envelope.message() instanceof Message.Pull,
                        () -> leaveAlone(node, laggard));
            }
            later(replaceDisk(node, what, change) + shortWhile(), laggard::resume);
        });
    }

    private void leaveAlone(SimulatedNode node, SimulatedNode laggard) {
        outages.cutOff(List.of(node, laggard));
        later(world.chance(0.5) ? STAGE_MILLIS : outages.duration(), outages::mendLinks);
    }

    /** Mostly with a reboot, and sometimes the process then dies once more. Returns how soon it starts. */
    private long replaceDisk(SimulatedNode node, String what, Consumer<Drive> change) {
        if (world.chance(0.8)) {
            node.losePower();
        } else {
            node.kill();
        }
        observer.trace(() -> node.name() + " gets " + what);
        node.changeDisk(change);
        long downMillis = shortWhile();
        later(downMillis, () -> cluster.restart(node));
        if (world.chance(0.3)) {
            later(downMillis + shortWhile(), () -> {
                node.kill();
                cluster.restart(node);
            });
        }
        return downMillis;
    }

    private long shortWhile() {
        return (long) Math.pow(2, world.random().nextDouble(0, 9));
    }

    private static boolean changesMembers(Message message) {
        return message instanceof Message.Append append
                && append.entries().stream().anyMatch(entry -> entry.kind() == Entry.Kind.MEMBERS);
    }

    private void later(long delayMillis, Runnable task) {
        busyUntilMillis = Math.max(busyUntilMillis, world.millis() + delayMillis + NOTICE_MILLIS);
        world.schedule(delayMillis, task);
    }
}
