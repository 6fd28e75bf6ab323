package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One seed: half a minute of faults under load, then calm, in which everything must heal and nothing be missing. */
final class FaultRun {
    private static final int STORM_MILLIS = 30_000;

    private final TestCluster cluster;
    private final World world;
    private final int groups;
    private final Map<Integer, List<String>> wanted = new TreeMap<>();
    private final Map<String, Drive.Image> copies = new TreeMap<>();

    /** One disk forgets at a time. With two, acknowledged writes may really be gone. */
    private String forgetful;

    private ReplicaHost hostBeforeForgetting;

    FaultRun(long seed) {
        groups = 1 + (int) (seed % 3);
        cluster = new TestCluster(seed, seed % 2 == 0 ? 3 : 5, groups, ReplicationSettings.tiny());
        world = cluster.world;
    }

    FaultRun withConfirmations() {
        IntStream.range(0, groups).forEach(id -> cluster.history(id).needsConfirmations = true);
        return this;
    }

    /** Returns a hash of everything that happened. */
    long run() {
        Workload workload = new Workload(cluster, groups);
        cluster.awaitAgreement();
        world.runFor(1000);
        cluster.write(1);
        world.runFor(1500);
        if (world.chance(0.2)) {
            takeBackBesideLaggard("b", world.pick(List.of("a", "c")));
        }
        int calmMillis = world.random().nextInt(300, 2500);
        for (long end = world.millis() + STORM_MILLIS; world.millis() < end; ) {
            strike(world.pick(cluster.nodes));
            pass(world.random().nextInt(calmMillis));
        }
        calmDown();
        for (int id = 0; id < groups; id++) {
            cluster.move(id, wanted.getOrDefault(id, TestCluster.ABC));
        }
        workload.stop();
        world.runFor(10_000);
        for (int id = 0; id < groups; id++) {
            cluster.write(id, 1, 0);
            checkHealed(id);
        }
        assertThat(workload.violations()).isEmpty();
        assertThat(workload.hanging()).as("calls without an answer").isZero();
        assertThat(workload.acknowledged()).isPositive();
        assertThat(workload.reads()).isPositive();
        return world.traceHash();
    }

    private void checkHealed(int id) {
        cluster.awaitAgreement(id);
        for (String node : cluster.nodes) {
            if (wanted.getOrDefault(id, TestCluster.ABC).contains(node)) {
                assertThat(cluster.group(node, id).stalenessMillis()).isLessThan(1500);
            } else {
                assertThat(cluster.drive(node).fileNames())
                        .as("files on " + node)
                        .doesNotContain("checkpoint-" + id);
                assertThat(cluster.group(node, id))
                        .as("group " + id + " on " + node)
                        .isNull();
            }
        }
    }

    private void pass(int millis) {
        for (int left = millis; left > 0; left -= 100) {
            wanted.forEach((id, nodes) ->
                    cluster.leaders(id).forEach(node -> cluster.group(node, id).moveTo(nodes)));
            world.runFor(Math.min(left, 100));
        }
    }

    private void strike(String node) {
        Machine machine = cluster.machine(node);
        int id = world.random().nextInt(groups);
        switch (world.random().nextInt(23)) {
            case 0 -> crash(node, machine::kill);
            case 1, 2 -> crash(node, machine::losePower);
            case 3 -> cluster.leaders(id).forEach(leader -> crash(leader, cluster.machine(leader)::losePower));
            case 4 -> cluster.nodes.forEach(each -> crash(each, cluster.machine(each)::losePower));
            case 5 -> briefly(machine::pause, machine::resume);
            case 6 -> briefly(() -> world.network().isolate(cluster.leaders(id)), world.network()::heal);
            case 7 -> briefly(() -> world.network().cutOneWay(node, world.pick(cluster.nodes)), world.network()::heal);
            case 8 ->
                world.network().setConditions(world.chance(0.5) ? NetworkConditions.FLAKY : NetworkConditions.HEALTHY);
            case 9 -> briefly(() -> machine.drive().fill(world.random().nextInt(10_000)), machine.drive()::makeRoom);
            case 10 ->
                briefly(
                        () -> machine.drive().failSyncs(0.5),
                        () -> machine.drive().failSyncs(0));
            case 11 -> briefly(() -> machine.drive().setSyncMicros(1000, 700_000), () -> speedUp(node));
            case 12 ->
                cluster.leaders(id).forEach(leader -> cluster.group(leader, id).transferLeadership(node));
            case 13, 14, 15 -> wanted.put(id, anyThree());
            case 16 ->
                cluster.nodes.forEach(
                        each -> copies.put(each, cluster.drive(each).copy()));
            case 17 -> machine.jumpWallClock(world.random().nextLong(-3_600_000, 3_600_000));
            case 18 -> takeBackWithoutReboot(node);
            case 19, 20 -> takeBackDuringMove(node, id);
            default -> forget(node);
        }
    }

    private void forget(String node) {
        if (forgetful != null && !hasRecovered(forgetful)) {
            return;
        }
        Machine machine = cluster.machine(node);
        Drive drive = machine.drive();
        forgetful = node;
        hostBeforeForgetting = cluster.host(node);
        int kind = world.random().nextInt(4);
        if (kind == 0 && hasRecovered(node, null)) {
            // Damage to the very last frame looks like a torn write, so the node writes on before it can restart.
            drive.corrupt();
            pass(1000);
            world.schedule(world.random().nextInt(5000), () -> crash(node, machine::kill));
            return;
        }
        crash(node, machine::losePower);
        if (kind >= 1 && copies.containsKey(node)) {
            drive.restore(copies.get(node), kind >= 2);
        } else {
            drive.wipe();
        }
    }

    /** A volume snapshot of any age. The machine's memory must give it away. */
    private void takeBackWithoutReboot(String node) {
        Machine machine = cluster.machine(node);
        if ((forgetful != null && !hasRecovered(forgetful)) || !isUp(node)) {
            return;
        }
        Drive.Image image = machine.drive().copy();
        pass(world.random().nextInt(world.chance(0.5) ? 50 : 3000));
        forgetful = node;
        hostBeforeForgetting = cluster.host(node);
        machine.kill();
        machine.drive().restore(image, true);
        briefly(() -> world.network().isolate(List.of(node, world.pick(cluster.nodes))), world.network()::heal);
        cluster.start(node);
        cluster.await("a start", () -> isUp(node));
    }

    /** Some replicas lag, and the disk goes back by a few steps of the move. */
    private void takeBackDuringMove(String node, int id) {
        if (forgetful != null && !hasRecovered(forgetful)) {
            return;
        }
        wanted.put(id, anyThree());
        pass(world.random().nextInt(600));
        Drive.Image image = cluster.drive(node).copy();
        cluster.drive(world.pick(cluster.nodes)).setSyncMicros(1000, 700_000);
        briefly(() -> world.network().cutOneWay(world.pick(cluster.nodes), world.pick(cluster.nodes)), () -> {
            world.network().heal();
            cluster.nodes.forEach(this::speedUp);
        });
        pass(world.random().nextInt(1, 1500));
        forgetful = node;
        hostBeforeForgetting = cluster.host(node);
        world.network().isolate(List.of(world.pick(cluster.nodes)));
        briefly(() -> cluster.rebootOnSnapshot(node, image), world.network()::heal);
    }

    /** The snapshot is taken after the third has left, and the machine then loses its memory too. */
    private void takeBackBesideLaggard(String node, String laggard) {
        cluster.machine(laggard).losePower();
        pass(world.random().nextInt(2000, 4000));
        Drive.Image image = cluster.drive(node).copy();
        pass(world.random().nextInt(1000, 3000));
        forgetful = node;
        hostBeforeForgetting = cluster.host(node);
        cluster.machine(node).losePower();
        cluster.drive(node).restore(image, true);
        world.network().isolate(List.of(node, laggard));
        cluster.start(node);
        cluster.start(laggard);
        pass(4000);
        world.network().heal();
    }

    private boolean isUp(String node) {
        return cluster.machine(node).isRunning() && cluster.host(node).self() != null;
    }

    private boolean hasRecovered(String node) {
        return hasRecovered(node, hostBeforeForgetting);
    }

    private boolean hasRecovered(String node, ReplicaHost unless) {
        for (int id = 0; id < groups; id++) {
            List<String> leaders = cluster.leaders(id);
            if (leaders.size() != 1 || !cluster.group(leaders.getFirst(), id).isSettled()) {
                return false;
            }
            Group group = cluster.group(node, id);
            boolean isVoter = cluster.group(leaders.getFirst(), id).voters().contains(node);
            if (isVoter && (group == null || group.stalenessMillis() > 1000)) {
                return false;
            }
        }
        return cluster.host(node) != unless && cluster.host(node).canWrite();
    }

    private void crash(String node, Runnable how) {
        briefly(how, () -> startIfDown(node));
    }

    private void briefly(Runnable fault, Runnable cure) {
        fault.run();
        world.schedule(world.random().nextInt(world.chance(0.5) ? 500 : 6000), cure);
    }

    private List<String> anyThree() {
        List<String> shuffled = new ArrayList<>(cluster.nodes);
        Collections.shuffle(shuffled, world.random());
        return List.copyOf(shuffled.subList(0, 3));
    }

    private void calmDown() {
        world.network().setConditions(NetworkConditions.HEALTHY);
        pass(12_000);
    }

    private void speedUp(String node) {
        cluster.drive(node).setSyncMicros(300, 2000);
    }

    private void startIfDown(String node) {
        if (!cluster.machine(node).isRunning()) {
            cluster.start(node);
        }
    }
}
