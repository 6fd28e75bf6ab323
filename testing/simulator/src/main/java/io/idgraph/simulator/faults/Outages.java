package io.idgraph.simulator.faults;

import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.SimulatedStore;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults that pass by themselves and forget nothing that was synced. Any number may overlap. */
record Outages(World world, Observer observer, Cluster cluster, NetworkConditions usualNetwork) {
    private static final int DAY_MILLIS = 86_400_000;
    private static final int ARCHIVE_MILLIS_MAX = 20;

    /** Half the time a leader. */
    SimulatedNode anyNode() {
        List<SimulatedNode> leaders = cluster.leaders();
        return world.pick(leaders.isEmpty() || world.chance(0.5) ? cluster.nodes() : leaders);
    }

    /** From a blink to several elections, and now and then past the 10 seconds that a replica may lag. */
    long duration() {
        return world.chance(0.05)
                ? world.random().nextInt(10_000, 14_000)
                : (long) Math.pow(2, random().nextDouble(4, 12));
    }

    void kill(SimulatedNode node) {
        node.kill();
        world.schedule(duration(), () -> cluster.restart(node));
    }

    void cutPower(SimulatedNode node) {
        node.losePower();
        world.schedule(duration(), () -> cluster.restart(node));
    }

    /** That one returns last, so whatever the others acknowledged too early is lost. */
    void cutPowerWhileOnlyOneSyncs(SimulatedNode quick) {
        List<SimulatedNode> others =
                cluster.nodes().stream().filter(node -> !node.equals(quick)).toList();
        observer.trace(() -> "every disk but that of " + quick.name() + " stalls");
        others.forEach(node -> node.machine().drive().setSyncMicros(200_000, 300_000));
        world.schedule(90, () -> {
            for (SimulatedNode node : others) {
                cutPower(node);
                node.machine().drive().mend();
            }
            quick.losePower();
            world.schedule(3_000 + duration(), () -> cluster.restart(quick));
        });
    }

    void pause(SimulatedNode node) {
        node.pause();
        world.schedule(duration(), node::resume);
    }

    void isolate(List<SimulatedNode> side) {
        cutOff(side);
        world.schedule(duration(), this::mendLinks);
    }

    void cutOff(List<SimulatedNode> side) {
        List<String> names = side.stream().map(SimulatedNode::name).toList();
        observer.trace(() -> names + " cut off");
        world.network().isolate(names);
    }

    void breakLinks() {
        for (int left = 1 + random().nextInt(4); left > 0; left--) {
            String from = anyNode().name();
            String to = anyNode().name();
            observer.trace(() -> from + " cannot reach " + to);
            world.network().cutOneWay(from, to);
        }
        world.schedule(duration(), this::mendLinks);
    }

    /** Probes pass, and most work does not. */
    void narrowLinks(SimulatedNode node) {
        int bytes = world.pick(List.of(100, 300, 1_400));
        boolean isOutward = world.chance(0.7);
        boolean isInward = !isOutward || world.chance(0.5);
        observer.trace(() -> node.name() + " has links for only " + bytes + " bytes");
        for (SimulatedNode other : cluster.nodes()) {
            if (isOutward) {
                world.network().narrowOneWay(node.name(), other.name(), bytes);
            }
            if (isInward) {
                world.network().narrowOneWay(other.name(), node.name(), bytes);
            }
        }
        world.schedule(duration(), this::mendLinks);
    }

    void mendLinks() {
        observer.trace(() -> "links mended");
        world.network().heal();
    }

    void degradeNetwork() {
        var conditions = new NetworkConditions(
                200,
                world.pick(List.of(1_000, 20_000, 200_000)),
                world.pick(List.of(0.0, 0.05, 0.3)),
                world.pick(List.of(0.0, 0.05, 0.3)),
                world.pick(List.of(0.0, 0.05, 0.3)),
                world.pick(List.of(20, 500, 5_000)));
        observer.trace(conditions::toString);
        world.network().setConditions(conditions);
        world.schedule(duration(), () -> world.network().setConditions(usualNetwork));
    }

    void jumpClock(SimulatedNode node) {
        node.machine().jumpWallClock(random().nextInt(-DAY_MILLIS, DAY_MILLIS));
    }

    void slowCpu(SimulatedNode node) {
        node.slowDown(world.pick(List.of(200, 1_000, 3_000)));
        world.schedule(4 * duration(), () -> node.machine().setTaskMicros(Machine.USUAL_TASK_MICROS));
    }

    void shrinkMemory(SimulatedNode node) {
        node.setMemory(world.pick(List.of(10_000, 50_000, 250_000)));
        world.schedule(4 * duration(), () -> node.setMemory(SimulatedNode.AMPLE_MEMORY_BYTES));
    }

    void slowDisk(SimulatedNode node) {
        observer.trace(() -> node.name() + " has a slow disk");
        node.machine().drive().setSyncMicros(1_000, world.pick(List.of(20_000, 300_000, 1_500_000)));
        world.schedule(duration(), node.machine().drive()::mend);
    }

    /** The node answers all the while, and no sync fails. */
    void hangDisk(SimulatedNode node) {
        int millis = (int) duration();
        observer.trace(() -> node.name() + " has a disk that hangs");
        node.machine().drive().setSyncMicros(1_000 * millis, 1_000 * millis);
        world.schedule(millis / 2, node.machine().drive()::mend);
    }

    void fillDisk(SimulatedNode node) {
        observer.trace(() -> node.name() + " has a full disk");
        observer.excuseDiskOf(node.name());
        node.machine().drive().fill(random().nextInt(8_000));
        world.schedule(duration(), node.machine().drive()::mend);
    }

    void troubleArchive() {
        SimulatedStore store = world.store(Cluster.ARCHIVE);
        observer.trace(() -> "the archive is in trouble");
        switch (random().nextInt(4)) {
            case 0 -> store.setUnreachable(true);
            case 1 -> store.setFull(true);
            case 2 -> store.setFailureRate(0.5);
            default -> store.setDelayMillisMax(5_000);
        }
        world.schedule(4 * duration(), this::mendArchive);
    }

    private void mendArchive() {
        SimulatedStore store = world.store(Cluster.ARCHIVE);
        store.setUnreachable(false);
        store.setFull(false);
        store.setFailureRate(0);
        store.setDelayMillisMax(ARCHIVE_MILLIS_MAX);
    }

    /** Ends every outage, and leaves the network at its best. */
    void endAll() {
        mendArchive();
        mendLinks();
        world.network().setConditions(NetworkConditions.HEALTHY);
        for (SimulatedNode node : cluster.nodes()) {
            node.machine().drive().mend();
            node.machine().setTaskMicros(Machine.USUAL_TASK_MICROS);
            node.setMemory(SimulatedNode.AMPLE_MEMORY_BYTES);
            node.resume();
            node.start();
        }
    }

    private RandomGenerator random() {
        return world.random();
    }
}
