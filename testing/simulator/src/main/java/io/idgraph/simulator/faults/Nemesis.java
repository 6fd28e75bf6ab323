package io.idgraph.simulator.faults;

import io.idgraph.replication.Group;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SentCall;
import io.idgraph.simulator.run.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Injects random faults of the kinds that a run has drawn, until it is told to heal the cluster. */
public final class Nemesis {
    private static final int NODES_MAX = 7;

    private static final long OUTAGE_MILLIS_MAX = 15_000;

    private final World world;
    private final Observer observer;
    private final Cluster cluster;
    private final Outages outages;
    private final Ambushes ambushes;
    private final Losses losses;
    private boolean isHealing;
    private boolean hasStruck;

    /** It shows every call and reply to {@code onCall}, since the network has only one filter. */
    public Nemesis(
            World world,
            Observer observer,
            Cluster cluster,
            NetworkConditions usualNetwork,
            boolean hasArchive,
            Consumer<SentCall> onCall) {
        this.world = world;
        this.observer = observer;
        this.cluster = cluster;
        this.outages = new Outages(world, observer, cluster, usualNetwork);
        this.ambushes = new Ambushes(outages, onCall);
        this.losses = new Losses(outages, ambushes, hasArchive);
        world.network().setConditions(usualNetwork);
    }

    /** Some faults need a healthy cluster or a node to spare, so the first is tried until it has struck. */
    public void start(Fault first, List<Fault> faults, int meanGapMillis) {
        world.schedule(world.random().nextInt(meanGapMillis), () -> {
            if (isHealing) {
                return;
            }
            if (first == Fault.AMBUSH) {
                ambushEveryStep();
                hasStruck = true;
            } else {
                inject(first);
            }
            if (hasStruck) {
                goOn(faults, meanGapMillis);
            } else {
                start(first, faults, meanGapMillis);
            }
        });
    }

    /** Whether the first fault has. */
    public boolean hasStruck() {
        return hasStruck;
    }

    public void ambushEveryStep() {
        ambushes.layAtEveryStep();
    }

    private void goOn(List<Fault> faults, int meanGapMillis) {
        world.schedule((long) (world.random().nextExponential() * meanGapMillis), () -> {
            if (!isHealing) {
                inject(world.pick(faults));
                goOn(faults, meanGapMillis);
            }
        });
    }

    /** Lets the faults under way run their course, and then ends what is left of them. */
    public void heal() {
        isHealing = true;
        ambushes.callOff();
        world.runFor(100);
        world.runUntil(losses::isOver, 2 * OUTAGE_MILLIS_MAX);
        observer.trace(() -> "healing");
        outages.endAll();
        losses.callOperatorIfDue();
    }

    private void inject(Fault fault) {
        switch (fault) {
            case KILL -> strike(fault, outages::kill);
            case POWER_LOSS -> strike(fault, outages::cutPower);
            case BLACKOUT ->
                strike(
                        fault,
                        world.chance(0.7)
                                ? _ -> cluster.nodes().forEach(outages::cutPower)
                                : outages::cutPowerWhileOnlyOneSyncs);
            case PAUSE -> strike(fault, outages::pause);
            case PARTITION ->
                strike(fault, node -> outages.isolate(List.of(node, world.chance(0.5) ? node : outages.anyNode())));
            case BROKEN_LINKS -> strike(fault, world.chance(0.4) ? outages::narrowLinks : _ -> outages.breakLinks());
            case BAD_NETWORK -> strike(fault, _ -> outages.degradeNetwork());
            case CLOCK_JUMP -> strike(fault, outages::jumpClock);
            case AMBUSH -> ambushes.lay();
            case LEADER_TRANSFER -> strike(fault, this::transferLeadership);
            case SLOW_CPU -> strike(fault, outages::slowCpu);
            case SHORT_OF_MEMORY -> strike(fault, outages::shrinkMemory);
            case SLOW_DISK -> strike(fault, world.chance(0.3) ? outages::hangDisk : outages::slowDisk);
            case FAILING_ARCHIVE -> strike(fault, _ -> outages.troubleArchive());
            case FULL_DISK -> strike(fault, outages::fillDisk);
            case FAILING_SYNC -> strikeVictim(fault, losses::failSyncs);
            case CORRUPTION -> strikeVictim(fault, losses::corrupt);
            case BAD_SECTOR -> strikeVictim(fault, losses::breakSector);
            case WIPED_DISK -> strikeVictim(fault, losses::wipe);
            case OLD_COPY ->
                strikeVictim(
                        fault,
                        node -> losses.rollBack(node, false, world.random().nextInt(4_000)));
            case OLD_SNAPSHOT -> strikeVictim(fault, this::restoreSnapshot);
            case ALL_COPIED -> {
                if (losses.isOver()
                        && cluster.ailment() == null
                        && cluster.members().stream().allMatch(SimulatedNode::isReady)) {
                    strike(fault, _ -> losses.copyAll());
                }
            }
            case JOIN -> {
                if (cluster.nodesEverAdded() < NODES_MAX) {
                    strike(fault, _ -> cluster.addNode().start());
                }
            }
            case DECOMMISSION -> decommission(outages.anyNode());
            case DESTRUCTION -> destroyVictim();
            case PLANNED_STOP -> {
                if (losses.isOver() && cluster.canLoseAnyNode()) {
                    strikeVictim(fault, losses::stopBesideAbsentNode);
                }
            }
        }
    }

    private void strike(Fault fault, Consumer<SimulatedNode> action) {
        hasStruck = true;
        observer.count("fault: " + fault, 1);
        action.accept(outages.anyNode());
    }

    private void strikeVictim(Fault fault, Consumer<SimulatedNode> action) {
        SimulatedNode victim = losses.nextVictim();
        if (victim != null) {
            strike(fault, _ -> action.accept(victim));
        }
    }

    /** Replicas move when a node joins or leaves. */
    private void restoreSnapshot(SimulatedNode node) {
        if (world.chance(0.3)) {
            losses.rollBackInMove(node);
            inject(world.chance(0.5) ? Fault.JOIN : Fault.DECOMMISSION);
        } else {
            losses.rollBack(node, true, world.random().nextInt(4_000));
        }
    }

    /** Two founders stay, because they are the seeds by which a wiped node finds the cluster. */
    private boolean canSpare(SimulatedNode node) {
        List<SimulatedNode> others =
                cluster.members().stream().filter(other -> !other.equals(node)).toList();
        return others.size() >= Cluster.FOUNDERS
                && others.stream().filter(SimulatedNode::isFounder).count() >= 2;
    }

    private void decommission(SimulatedNode node) {
        if (canSpare(node)) {
            observer.trace(() -> node.name() + " is decommissioned");
            cluster.markLeaving(node);
            strike(
                    Fault.DECOMMISSION,
                    via -> via.call(
                            "decommission", running -> running.administration().decommission(node.name())));
        }
    }

    private void destroyVictim() {
        SimulatedNode victim = losses.nextVictim();
        if (victim != null && cluster.canLoseAnyNode() && canSpare(victim)) {
            cluster.markLeaving(victim);
            strike(Fault.DESTRUCTION, _ -> losses.destroy(victim));
        }
    }

    private void transferLeadership(SimulatedNode node) {
        node.call("leader transfer", running -> {
            for (Group group : running.replicas().groups()) {
                if (group.isLeader() && world.chance(0.5)) {
                    group.transferLeadership(world.pick(group.voters()));
                }
            }
            return CompletableFuture.completedFuture(null);
        });
    }
}
