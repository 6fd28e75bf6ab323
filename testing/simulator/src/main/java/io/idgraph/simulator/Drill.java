package io.idgraph.simulator;

import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.CensusView;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Group;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.simulator.traffic.Register.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One seed's run of what operators do over months: growth, long absences, losses, backups and restores. */
final class Drill {
    private static final int STEPS = 4;
    private static final int NODES_MAX = 7;
    private static final long REBUILD_MILLIS = 4_000;
    private static final long RESTORE_MILLIS = 25_000;
    private static final long NEWS_MILLIS = 4_000;

    /** The most that a cluster with an archive may lose. */
    private static final long ARCHIVE_LAG_MILLIS = 15_000;

    /** What can happen. Seeds in a row begin with each in turn, so that meeting them all takes no luck. */
    enum Step {
        GROWTH,
        LONG_ABSENCE,
        POWER_LOSS_WITH_A_NODE_MISSING,
        LOST_SHARD,
        RETURN_OF_A_BARRED_MAJORITY,
        LOST_CONTROL_GROUP,
        MOVE_TO_NEW_DISKS,
        SNAPSHOTS_OF_SEVERAL_MOMENTS,
        COLD_BACKUP,
        COLD_BACKUP_WITH_NEWER_NODES_MARKED,
        COLD_BACKUP_WITH_NEWER_NODES_LEFT_OUT,
        /** Outside the guarantees, but no position or ID may repeat. */
        UNMARKED_SNAPSHOTS,
        EVERYTHING_LOST;

        boolean suits(boolean hasArchive) {
            return this != (hasArchive ? UNMARKED_SNAPSHOTS : EVERYTHING_LOST);
        }
    }

    /** @param losses how many the cluster had been through */
    private record Backup(Map<String, Drive.Image> disks, Map<String, Memory> people, int losses) {}

    private final World world;
    private final Observer observer;

    /** Chooses the steps apart from the nodes' own draws, so that a seed keeps them when the product changes. */
    private final RandomGenerator plan;

    private final Step first;
    private final Cluster cluster;
    private final Fleet fleet;
    private final Patience patience;
    private final Operator operator;
    private final Estate estate;
    private final List<Backup> backups = new ArrayList<>();
    private int losses;

    Drill(World world, Observer observer, long seed) {
        this.world = world;
        this.observer = observer;
        this.plan = new SplittableRandom(world.random().nextLong());
        this.cluster = new Cluster(world, observer, drawSettings(world), Cluster.FOUNDERS, Cluster.loopsMaxOf(seed));
        this.fleet = new Fleet(world, cluster);
        this.patience = new Patience(world, cluster);
        this.operator = new Operator(world, observer, cluster);
        first = Step.values()[Math.floorMod(seed, Step.values().length)];
        boolean hasArchive = Math.floorDiv(seed, Step.values().length) % 2 == 0;
        estate = new Estate(world, observer, cluster, operator, first.suits(hasArchive) == hasArchive);
    }

    void play() {
        world.network().noticeLosses(100);
        estate.open();
        if (world.chance(0.5)) {
            world.network().setConditions(Scenario.SLIGHTLY_FLAKY);
        }
        if (world.chance(0.5)) {
            fleet.restartNowAndThen();
        }
        estate.demandHealth();
        backUp();
        List<Step> steps = Stream.of(Step.values())
                .filter(step -> step.suits(estate.hasArchive()))
                .toList();
        for (int i = 0; i < STEPS; i++) {
            estate.demandHealth();
            take(i == 0 ? first : choose(steps));
            estate.demandHealth();
            if (plan.nextBoolean()) {
                backUp();
            }
        }
    }

    private static NodeSettings drawSettings(World world) {
        ControlSettings usual = ControlSettings.defaults();
        return new NodeSettings(
                world.pick(List.of(ReplicationSettings.defaults(), ReplicationSettings.tiny())),
                new ControlSettings(
                        usual.heartbeatMillis(), REBUILD_MILLIS, 500, usual.movesPerNode(), usual.eventsPerCore()),
                ShardSettings.defaults(),
                GroupCommit.Settings.DEFAULT);
    }

    private void take(Step step) {
        note(step.toString());
        switch (step) {
            case GROWTH -> grow();
            case LONG_ABSENCE -> beAwayForLong();
            case POWER_LOSS_WITH_A_NODE_MISSING -> losePowerAndANode();
            case LOST_SHARD -> loseShard();
            case RETURN_OF_A_BARRED_MAJORITY -> bringBackBarredMajority();
            case LOST_CONTROL_GROUP -> loseControlGroup();
            case MOVE_TO_NEW_DISKS -> moveToNewDisks();
            case SNAPSHOTS_OF_SEVERAL_MOMENTS -> restoreSeveralMoments();
            case COLD_BACKUP, COLD_BACKUP_WITH_NEWER_NODES_LEFT_OUT -> restoreColdBackup(step != Step.COLD_BACKUP);
            case COLD_BACKUP_WITH_NEWER_NODES_MARKED -> restoreBesideNewerDisks();
            case UNMARKED_SNAPSHOTS -> restoreUnmarked();
            case EVERYTHING_LOST -> loseEverything();
        }
    }

    private void grow() {
        for (int i = 0; i < Cluster.FOUNDERS && cluster.nodesEverAdded() < NODES_MAX; i++) {
            cluster.addNode().start();
        }
        world.runFor(world.random().nextLong(2 * REBUILD_MILLIS, 4 * REBUILD_MILLIS));
        patience.eventually(cluster::ailment);
    }

    /** Meanwhile its peers forget that it was removed, and one may go back to a snapshot. Then somebody accepts a loss. */
    private void beAwayForLong() {
        SimulatedNode away = world.pick(cluster.nodes());
        List<SimulatedNode> peers = fleet.allBut(List.of(away));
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
            Futures.detach(operator.anyRunningNode()
                    .call("accept-loss", node -> node.administration().acceptLoss(List.of())));
        }
    }

    private void replaceDisk(SimulatedNode node, Consumer<Drive> change) {
        patience.eventually(cluster::ailment);
        node.losePower();
        node.changeDisk(change);
        node.start();
        world.runFor(NEWS_MILLIS);
    }

    /** A shard whose own nodes are all back must serve. */
    private void losePowerAndANode() {
        grow();
        SimulatedNode missing = world.pick(cluster.nodes());
        Set<Integer> elsewhere = fleet.leaders()
                .filter(group -> !LoopIds.nodesOf(group.members()).contains(missing.name()))
                .map(Group::id)
                .collect(Collectors.toSet());
        List<String> bystanders = estate.tenantsWithin(elsewhere);
        cluster.nodes().forEach(SimulatedNode::losePower);
        fleet.startSoon(fleet.allBut(List.of(missing)));
        Set<Integer> led = new HashSet<>();
        patience.eventually(() -> {
            fleet.leaders().forEach(group -> led.add(group.id()));
            return led.containsAll(elsewhere)
                    ? null
                    : "a promise was broken: of the groups " + elsewhere + " only " + led + " serve without "
                            + missing.name();
        });
        estate.demandService(bystanders, fleet.allBut(List.of(missing)));
        observer.count("tenants that served beside a missing node", bystanders.size());
        missing.start();
    }

    /** Two of its disks go, but not two of the control group's. The survivor may be behind, and one node may only seem gone. */
    private void loseShard() {
        grow();
        Map<String, Memory> before = rememberForLoss();
        patience.eventually(cluster::ailment);
        List<SimulatedNode> voters = votersOf(anyShardApart());
        List<SimulatedNode> lost = voters.subList(0, 2);
        int censusBefore = operator.census().lastEnded();
        fleet.withoutRestarts(() -> {
            if (plan.nextDouble() < 0.7) {
                world.network().isolate(List.of(voters.getLast().name()));
                estate.stir();
                world.runFor(world.random().nextLong(REBUILD_MILLIS * 3 / 4));
            }
            lost.forEach(SimulatedNode::losePower);
            world.runFor(Fleet.CALLS_END_MILLIS);
            world.network().heal();
        });
        Map<String, Memory> untouched = new HashMap<>(estate.remember());
        expectLoss(before);
        List<SimulatedNode> emptied = plan.nextBoolean() ? lost : lost.subList(1, 2);
        emptied.forEach(node -> node.changeDisk(Drive::wipe));
        fleet.startSoon(emptied);
        CensusView census = operator.acceptLosses(
                emptied.size() == 1 ? List.of(lost.getFirst().name()) : List.of(), censusBefore);
        fleet.startSoon(lost);
        untouched
                .keySet()
                .removeIf(name -> census.verdicts().containsKey(name)
                        && census.verdicts().get(name).census() > censusBefore);
        estate.expectAllOf(untouched);
        estate.takeStock(true);
    }

    /**
     * Two voters stop while a learner is being added, so the shard can be reopened without them. They come back with
     * their disks and their proof, and hear of the loss only from bystanders.
     */
    private void bringBackBarredMajority() {
        grow();
        Map<String, Memory> before = rememberForLoss();
        int censusBefore = operator.census().lastEnded();
        fleet.withoutRestarts(() -> {
            patience.eventually(cluster::ailment);
            Group shard = anyShardApart();
            int id = shard.id();
            List<SimulatedNode> voters = votersOf(shard);
            List<SimulatedNode> barred = voters.subList(0, 2);
            SimulatedNode survivor = voters.getLast();
            SimulatedNode learner = Collections.min(fleet.allBut(voters), controlVotersLast());
            List<String> gone = barred.stream().map(SimulatedNode::name).toList();
            learner.pause();
            operator.wish(new Change.ReplicasWanted(id, Fleet.votersWith(shard, gone.getFirst(), learner.name())));
            boolean isLearning = world.runUntil(
                    () -> survivor.groups().stream()
                            .anyMatch(
                                    group -> group.id() == id && group.members().contains(learner.name())),
                    NEWS_MILLIS);
            if (!isLearning) {
                learner.resume();
                return;
            }
            barred.forEach(SimulatedNode::kill);
            learner.resume();
            world.runFor(Fleet.CALLS_END_MILLIS);
            expectLoss(before);
            operator.reopen(id, gone);
            note("a barred majority");
            world.runFor(2 * REBUILD_MILLIS);
            gone.forEach(node ->
                    List.of(survivor, learner).forEach(heir -> world.network().cut(node, heir.name())));
            fleet.startSoon(barred);
            world.runFor(2 * NEWS_MILLIS);
            world.network().heal();
            operator.acceptLosses(List.of(), censusBefore);
            estate.takeStock(true);
        });
    }

    /** One whose first two voters can go without taking the control group with them. */
    private Group anyShardApart() {
        List<String> control = fleet.votersOfControlGroup();
        return choose(fleet.leaders()
                .filter(group -> !control.containsAll(LoopIds.nodesOf(group.voters())))
                .toList());
    }

    private List<SimulatedNode> votersOf(Group shard) {
        return shard.voters().stream()
                .map(cluster::node)
                .sorted(controlVotersLast())
                .toList();
    }

    private Comparator<SimulatedNode> controlVotersLast() {
        return Comparator.comparing(node -> fleet.votersOfControlGroup().contains(node.name()));
    }

    private void loseControlGroup() {
        Map<String, Memory> before = rememberForLoss();
        patience.eventually(cluster::ailment);
        List<String> gone = fleet.votersOfControlGroup().subList(0, 2);
        estate.stir();
        world.runFor(world.random().nextInt(500));
        fleet.stopAll();
        expectLoss(before);
        List<SimulatedNode> lost = gone.stream().map(cluster::node).toList();
        lost.forEach(node -> node.changeDisk(Drive::wipe));
        restore(fleet.allBut(lost), lost, gone, true);
    }

    /** With every copy current, nothing may be lost or set aside. */
    private void moveToNewDisks() {
        estate.stir();
        world.runFor(world.random().nextInt(500));
        fleet.stopAll();
        expectLoss(estate.remember());
        cluster.nodes().forEach(node -> node.changeDisk(drive -> drive.restore(drive.copy(), false)));
        restore(cluster.nodes(), List.of(), List.of(), false);
    }

    private void restoreSeveralMoments() {
        if (plan.nextBoolean()) {
            grow();
        }
        Map<String, Memory> before = rememberForLoss();
        Map<SimulatedNode, Drive.Image> snapshots = new LinkedHashMap<>();
        for (SimulatedNode node : cluster.nodes()) {
            snapshots.put(node, node.machine().drive().copy());
            estate.stir();
            world.runFor(world.random().nextInt(1_000));
        }
        estate.addEvents();
        fleet.stopAll();
        expectLoss(before);
        snapshots.forEach((node, snapshot) -> node.changeDisk(drive -> drive.restore(snapshot, true)));
        restore(cluster.nodes(), List.of(), List.of(), true);
    }

    /** Nodes that the backup lacks are emptied. Until then they may run, without clients, in the cluster that was given up. */
    private void restoreColdBackup(boolean areNewerLeftOut) {
        Backup backup = choose(backups);
        if (areNewerLeftOut) {
            grow();
        }
        List<SimulatedNode> newer = goBackTo(backup, backup.people(), false);
        if (areNewerLeftOut) {
            markAll(fleet.allBut(newer), false);
            newer.forEach(cluster::markLeaving);
            fleet.startSoon(cluster.nodes());
            world.runFor(RESTORE_MILLIS);
            newer.forEach(SimulatedNode::kill);
            newer.forEach(cluster::takeBack);
        }
        newer.forEach(node -> node.changeDisk(Drive::wipe));
        cluster.forgetGroups();
        restore(areNewerLeftOut ? List.of() : fleet.allBut(newer), cluster.nodes(), List.of(), estate.hasArchive());
    }

    /** Some shards then have the backup's moment, and others the present. */
    private void restoreBesideNewerDisks() {
        if (backups.getLast().losses() != losses) {
            backUp();
        }
        Backup backup = backups.getLast();
        grow();
        estate.stir();
        estate.addEvents();
        rememberForLoss();
        goBackTo(backup, backup.people(), false);
        restore(cluster.nodes(), List.of(), List.of(), true);
    }

    private void restoreUnmarked() {
        Backup backup = choose(backups);
        estate.keys().excuseUntilRevokedAgain();
        estate.leavers().excuseUntilDeletedAgain();
        goBackTo(backup, backup.people(), true).forEach(node -> node.changeDisk(Drive::wipe));
        cluster.forgetGroups();
        fleet.startSoon(cluster.nodes());
        estate.takeStock(false);
        estate.keys().revokeAgain();
    }

    /** The new machines' clocks may be an hour slow, or a day fast. */
    private void loseEverything() {
        Map<String, Memory> archived = rememberForLoss();
        fleet.stopAll();
        expectLoss(archived);
        fleet.withoutRestarts(cluster::foundAgain); // It starts machines to format them, and no node runs there.
        long wrongByMillis = choose(List.of(0L, -3_600_000L, 86_400_000L));
        cluster.nodes().forEach(node -> node.machine().jumpWallClock(wrongByMillis));
        fleet.startSoon(cluster.nodes());
        operator.restoreAll(estate.names());
        estate.takeStock(false);
        estate.addEvents();
        cluster.nodes().forEach(node -> node.machine().jumpWallClock(-wrongByMillis));
        operator.setArchive(estate.names());
    }

    /** Gives the nodes that the backup lacks. */
    private List<SimulatedNode> goBackTo(Backup backup, Map<String, Memory> left, boolean asSnapshots) {
        fleet.stopAll();
        expectLoss(left);
        backup.disks().forEach((name, disk) -> {
            SimulatedNode node = cluster.node(name);
            if (asSnapshots || world.chance(0.5)) {
                node.losePower();
            }
            node.changeDisk(drive -> drive.restore(disk, asSnapshots));
        });
        return cluster.nodes().stream()
                .filter(node -> !backup.disks().containsKey(node.name()))
                .toList();
    }

    /** Marks some nodes, starts those and the others, and sees the restore to its end. */
    private void restore(
            List<SimulatedNode> marked, List<SimulatedNode> others, List<String> gone, boolean maySetAside) {
        boolean keepsKeys = !marked.isEmpty() && plan.nextDouble() < 0.3;
        markAll(marked, keepsKeys);
        cluster.forgetGroups();
        fleet.startSoon(
                Stream.concat(marked.stream(), others.stream()).distinct().toList());
        if (plan.nextDouble() < 0.4) {
            note("a restart during a restore");
            world.runFor(world.random().nextInt(3_000));
            fleet.stopAll();
            fleet.startSoon(cluster.nodes());
        }
        boolean areSuspended = operator.acceptLosses(gone, 0).areKeysSuspended();
        if (areSuspended == (keepsKeys || estate.hasArchive())) {
            throw new AssertionError("a promise was broken: keys are " + (areSuspended ? "" : "not ") + "suspended");
        }
        if (!estate.hasArchive()) {
            operator.forgoArchive(estate.names().getFirst());
        }
        estate.takeStock(maySetAside);
        if (estate.hasArchive()) {
            operator.setArchive(estate.names());
        } else {
            estate.keys().revokeAgain();
            operator.insist("keys resume", node -> node.administration().resumeKeys());
        }
    }

    private void markAll(List<SimulatedNode> nodes, boolean keepsKeys) {
        if (!estate.hasArchive()) {
            estate.leavers().excuseUntilDeletedAgain();
        }
        if (keepsKeys && !estate.hasArchive()) {
            estate.keys().excuseUntilRevokedAgain();
        }
        nodes.forEach(node -> node.markRestored(new RestoreMark("drill", keepsKeys, 0)));
    }

    private void backUp() {
        note("a backup");
        fleet.stopAll();
        Map<String, Drive.Image> disks = new TreeMap<>();
        cluster.nodes()
                .forEach(node -> disks.put(node.name(), node.machine().drive().copy()));
        backups.add(new Backup(disks, estate.remember(), losses));
        cluster.nodes().forEach(SimulatedNode::start);
    }

    /** Gives who is saved now, once every replica and the archive have had time to get them. */
    private Map<String, Memory> rememberForLoss() {
        Map<String, Memory> now = estate.remember();
        world.runFor(estate.hasArchive() ? ARCHIVE_LAG_MILLIS : NEWS_MILLIS);
        return now;
    }

    private void expectLoss(Map<String, Memory> left) {
        losses++;
        estate.expectLoss(left);
    }

    private void note(String what) {
        observer.trace(() -> "STEP: " + what);
        observer.count("drill: " + what, 1);
    }

    private <T> T choose(List<T> choices) {
        return choices.get(plan.nextInt(choices.size()));
    }
}
