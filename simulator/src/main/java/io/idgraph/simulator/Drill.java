package io.idgraph.simulator;

import io.idgraph.cluster.NodeSettings;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.platform.Beat;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.simulator.traffic.Register;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One seed's run of what operators do over months: growth, long absences, backups and restores, under light traffic. */
final class Drill {
    private static final int STEPS = 5;
    private static final int TENANTS = 4;
    private static final int NODES_MAX = 7;
    private static final long REBUILD_MILLIS = 4_000;
    private static final long TRAFFIC_GAP_MILLIS = 200;
    private static final long CALLS_END_MILLIS = 50;
    private static final long RESTORE_MILLIS = 25_000;
    private static final long RESTART_GAP_MILLIS = 8_000;
    private static final long NEWS_MILLIS = 4_000;

    private record Backup(Map<String, Drive.Image> disks, List<Set<String>> people) {}

    /** What becomes of the nodes that a backup lacks. */
    private enum Newer {
        EMPTIED,
        STARTED,
        STARTED_LATE
    }

    private final World world;
    private final Observer observer;

    /** Chooses the steps apart from the nodes' own draws, so that a seed keeps them when the product changes. */
    private final RandomGenerator plan;

    private final Cluster cluster;
    private final Patience patience;
    private final List<Register> registers;
    private final List<Backup> backups = new ArrayList<>();

    Drill(World world, Observer observer) {
        this.world = world;
        this.observer = observer;
        this.plan = new SplittableRandom(world.random().nextLong());
        this.cluster = new Cluster(world, observer, drawSettings(world), Cluster.FOUNDERS);
        this.patience = new Patience(world, cluster);
        this.registers = IntStream.range(0, TENANTS)
                .mapToObj(i -> new Register(world, observer, "tenant-" + i))
                .toList();
    }

    void play() {
        world.network().noticeLosses(100);
        registers.forEach(register -> patience.answered("a new tenant", () -> register.create(anyNode())));
        sendTraffic();
        if (world.chance(0.5)) {
            world.network().setConditions(Scenario.SLIGHTLY_FLAKY);
        }
        if (world.chance(0.5)) {
            restartNowAndThen();
        }
        demandHealth();
        backUp();
        for (int i = 0; i < STEPS; i++) {
            choose(List.<Runnable>of(this::grow, this::beAwayForLong, this::backUp, this::restore, this::restore))
                    .run();
            demandHealth();
        }
    }

    private static NodeSettings drawSettings(World world) {
        ControlSettings usual = ControlSettings.defaults();
        return new NodeSettings(
                world.pick(List.of(ReplicationSettings.defaults(), ReplicationSettings.tiny())),
                new ControlSettings(
                        usual.heartbeatMillis(), REBUILD_MILLIS, 500, usual.movesPerNode(), usual.eventsPerCore()),
                ShardSettings.defaults(),
                Beat.Settings.DEFAULT);
    }

    private void sendTraffic() {
        Futures.detach(world.pick(registers).addPerson(anyNode(), anyNode()));
        world.schedule(TRAFFIC_GAP_MILLIS, this::sendTraffic);
    }

    private void restartNowAndThen() {
        world.schedule((long) (world.random().nextExponential() * RESTART_GAP_MILLIS), () -> {
            SimulatedNode node = anyNode();
            if (node.machine().isRunning()) {
                node.kill();
                node.start();
            }
            restartNowAndThen();
        });
    }

    private void grow() {
        step("growth");
        for (int i = 0; i < Cluster.FOUNDERS && cluster.nodesEverAdded() < NODES_MAX; i++) {
            cluster.addNode().start();
        }
        world.runFor(world.random().nextLong(2 * REBUILD_MILLIS, 4 * REBUILD_MILLIS));
    }

    /** Meanwhile its peers forget that it was removed, and one may go back to a snapshot. Then somebody accepts a loss. */
    private void beAwayForLong() {
        step("a long absence");
        SimulatedNode away = anyNode();
        List<SimulatedNode> peers =
                cluster.nodes().stream().filter(node -> !node.equals(away)).toList();
        SimulatedNode restored = world.pick(peers);
        Drive.Image snapshot = restored.machine().drive().copy();
        away.kill();
        grow();
        for (SimulatedNode peer : peers) {
            if (!peer.equals(restored) && world.chance(0.8)) {
                replaceDisk(peer, Drive::wipe);
            }
        }
        replaceDisk(restored, world.chance(0.5) ? Drive::wipe : drive -> drive.restore(snapshot, true));
        away.start();
        for (int i = 0; i < 5; i++) {
            world.runFor(1_000);
            acceptLoss();
        }
    }

    private void replaceDisk(SimulatedNode node, Consumer<Drive> change) {
        patience.eventually(cluster::ailment);
        node.losePower();
        change.accept(node.machine().drive());
        node.start();
        world.runFor(NEWS_MILLIS);
    }

    private void backUp() {
        step("a backup");
        stopAll();
        Map<String, Drive.Image> disks = new HashMap<>();
        cluster.nodes()
                .forEach(node -> disks.put(node.name(), node.machine().drive().copy()));
        backups.add(new Backup(disks, registers.stream().map(Register::saved).toList()));
        cluster.nodes().forEach(SimulatedNode::start);
    }

    private void restore() {
        Backup backup = choose(backups);
        List<SimulatedNode> newer = cluster.nodes().stream()
                .filter(node -> !backup.disks().containsKey(node.name()))
                .toList();
        boolean isMarked = plan.nextDouble() < 0.7;
        Newer fate = newer.isEmpty()
                ? Newer.EMPTIED
                : choose(isMarked ? List.of(Newer.values()) : List.of(Newer.EMPTIED, Newer.STARTED));
        step(isMarked ? "a restore of copies" : "a restore of snapshots");
        if (!newer.isEmpty()) {
            step("a restore after growth, with the newer nodes " + fate);
        }
        stopAll();
        for (SimulatedNode node : cluster.nodes()) {
            Drive.Image disk = backup.disks().get(node.name());
            if (!isMarked || world.chance(0.5)) {
                node.losePower();
            }
            if (disk != null) {
                node.machine().drive().restore(disk, !isMarked);
            } else if (fate == Newer.EMPTIED) {
                node.machine().drive().wipe();
            }
        }
        expectThePeopleOf(backup, fate != Newer.EMPTIED);
        startSoon(cluster.nodes().stream()
                .filter(node -> fate != Newer.STARTED_LATE || !newer.contains(node))
                .toList());
        if (fate == Newer.STARTED_LATE) {
            world.runFor(RESTORE_MILLIS);
            cluster.excuseTwoLeadersFor(NEWS_MILLIS);
            startSoon(newer);
        } else if (plan.nextDouble() < 0.4) {
            step("a restart during a restore");
            world.runUntil(
                    () -> cluster.nodes().stream()
                            .anyMatch(node -> !node.groups().isEmpty()),
                    RESTORE_MILLIS);
            world.runFor(world.chance(0.5) ? 0 : world.random().nextInt(3_000));
            stopAll();
            startSoon(cluster.nodes());
        }
        if (fate != Newer.EMPTIED) {
            // A shard that had moved only one replica has two old disks beside a current one, and waits.
            // The operator asks again, since a node that is restarting misses the order.
            world.runFor(RESTORE_MILLIS);
            for (int i = 0; i < 5; i++) {
                acceptLoss();
                world.runFor(RESTORE_MILLIS / 5);
            }
        }
    }

    /** A shard serves from the newest copy that it can reach, which may be the backup's or a newer node's. */
    private void expectThePeopleOf(Backup backup, boolean newerCopiesRemain) {
        for (int i = 0; i < registers.size(); i++) {
            Set<String> people = new HashSet<>(backup.people().get(i));
            if (newerCopiesRemain) {
                people.retainAll(registers.get(i).saved());
            }
            registers.get(i).expectOnly(people);
        }
        cluster.forgetGroups();
    }

    private void stopAll() {
        cluster.nodes().forEach(SimulatedNode::kill);
        world.runFor(CALLS_END_MILLIS);
    }

    private void startSoon(List<SimulatedNode> nodes) {
        int spreadMillis = world.pick(List.of(1, 2_000));
        nodes.forEach(node -> world.schedule(world.random().nextInt(spreadMillis), node::start));
        world.runFor(spreadMillis);
    }

    private void acceptLoss() {
        Futures.detach(
                anyNode().call("accept-loss", node -> node.administration().acceptLoss(List.of())));
    }

    private void demandHealth() {
        for (Register register : registers) {
            patience.answered("a write", () -> register.addPerson(anyNode(), anyNode()));
            cluster.nodes().forEach(node -> patience.answered("a read", () -> register.audit(node)));
        }
        patience.eventually(cluster::ailment);
        world.runFor(world.random().nextInt(3_000));
    }

    private void step(String what) {
        observer.trace(() -> "STEP: " + what);
        observer.count("drill: " + what, 1);
    }

    private <T> T choose(List<T> choices) {
        return choices.get(plan.nextInt(choices.size()));
    }

    private SimulatedNode anyNode() {
        return world.pick(cluster.nodes());
    }
}
