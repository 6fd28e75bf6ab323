package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The loop runs the time limits of requests, so history must not make it wait for a disk. */
class StalledDiskTest {
    private static final int EVENTS = 2_000;
    private static final int PER_REQUEST = 100;

    @Test
    void historyIsPagedThroughAndSavedWithoutAReadOnTheLoop() {
        var cluster = new TestCluster(new NodeSettings(
                ReplicationSettings.tiny(),
                ControlSettings.defaults(),
                ShardSettings.defaults(),
                GroupCommit.Settings.DEFAULT));
        TenantEntry tenant = cluster.put("t", 1);
        long start = cluster.write("n0", tenant, link(1, cookie(-1))).position(0);
        long before = onLoops(cluster, Drive::bytesReadOnLoop);

        for (int first = 0; first < EVENTS; first += PER_REQUEST) {
            cluster.write(
                    "n0",
                    tenant,
                    IntStream.range(first, first + PER_REQUEST)
                            .mapToObj(i -> link(1, cookie(i)))
                            .toArray(Event[]::new));
        }
        cluster.world.runFor(5_000);
        List<LogEntry> log = cluster.log("n0", tenant, start, EVENTS);

        assertThat(log)
                .extracting(LogEntry::position)
                .isEqualTo(LongStream.rangeClosed(start + 1, start + EVENTS)
                        .boxed()
                        .toList());
        assertThat(onLoops(cluster, Drive::bytesReadOnLoop)).isEqualTo(before);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        assertThat(cluster.log("n0", tenant, start, EVENTS)).isEqualTo(log);
    }

    @Test
    void changesThatOutrunTheDiskMakeTheirTenantsWaitAndNotTheLoop() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 1);
        cluster.write(
                "n0",
                tenant,
                IntStream.range(0, 800)
                        .mapToObj(i -> link(1, "device:" + i % 2, cookie(i)))
                        .toArray(Event[]::new));
        cluster.nodeMachines().forEach(machine -> machine.drive().setSyncMicros(100_000, 200_000));
        long before = onLoops(cluster, Drive::changesOnLoop);

        cluster.write(
                "n0",
                tenant,
                IntStream.range(0, 300)
                        .mapToObj(i -> i % 2 == 0
                                ? link(2 + i, "device:0", "device:1")
                                : TestCluster.operator(Op.UNLINK, "u" + i, 2 + i, "device:0", "device:1"))
                        .toArray(Event[]::new));

        assertThat(onLoops(cluster, Drive::changesOnLoop)).isEqualTo(before);
    }

    private static long onLoops(TestCluster cluster, ToLongFunction<Drive> calls) {
        return cluster.nodeMachines().stream()
                .map(Machine::drive)
                .mapToLong(calls)
                .sum();
    }

    private static String cookie(int number) {
        return "cookie:" + number + "~".repeat(480);
    }
}
