package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.identifiers;
import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.ChangePage;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.history.HistoryBounds;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Effects;
import io.idgraph.platform.Beat;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private static final int EVENTS_KEPT = 2_000;
    private static final NodeSettings SMALL = new NodeSettings(
            ReplicationSettings.tiny(),
            ControlSettings.defaults(),
            ShardSettings.defaults().withEventsKept(EVENTS_KEPT),
            Beat.Settings.DEFAULT);

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void theEffectiveLogHasOnlyWhatDidMoreThanRaiseMarks(int partitions) {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", partitions);
        var origin = new Origin(77, 1_800_000_000_000L);
        EventBatch batch = EventBatch.of(List.of(
                        link(1, "login:a", "cookie:1"),
                        link(2, "login:a", "cookie:1"),
                        link(3, "login:a", "cookie:1", "device:d"),
                        link(4, "login:b", "cookie:1"),
                        link(5, "login:b", "cookie:1"),
                        operator(Op.UNLINK, "u", 6, "login:a", "cookie:1"),
                        operator(Op.UNLINK, "u", 6, "login:a", "cookie:1"),
                        link(6, "login:a", "cookie:1")))
                .from(origin);
        cluster.call("n0", service -> service.write(tenant, "", batch));

        List<LogEntry> log = cluster.log("n1", tenant, 1, 8);
        assertThat(log).extracting(LogEntry::origin).containsOnly(origin);
        List<LogEntry> effective = cluster.call("n2", service -> service.effectiveLog(tenant, 1, 4));
        assertThat(effective).containsExactly(log.get(0), log.get(2), log.get(3), log.get(5));
        assertThat(pairs(log.get(2), Effects.Note.LINKED))
                .containsExactlyInAnyOrder(
                        Set.copyOf(identifiers("login:a", "device:d")),
                        Set.copyOf(identifiers("device:d", "cookie:1")));
        assertThat(pairs(log.get(3), Effects.Note.HELD))
                .containsExactly(Set.copyOf(identifiers("login:b", "cookie:1")));
        assertThat(pairs(log.get(4), Effects.Note.HELD)).isEmpty();
    }

    @Test
    void aQuietTenantOutlastsItsNeighbourOnEveryReplicaHoweverThatGotItsHistory() {
        var cluster = new TestCluster(SMALL);
        TenantEntry busy = cluster.put("busy", 1);
        TenantEntry quiet = cluster.put("quiet", 1);
        int home = describe(cluster, busy).home();
        cluster.moveHome(quiet, home, List.of(home));
        cluster.world.machine("n2").kill();
        for (int round = 0; round < 100; round++) {
            cluster.write("n0", quiet, people(round, 1));
            cluster.write("n1", busy, people(round * 300, 300));
        }
        cluster.startStopped();
        cluster.world.runFor(10_000);
        Drive drive = cluster.world.machine("n1").drive();
        cluster.nodeMachines().forEach(Machine::losePower);
        drive.corrupt(attachments(drive).getFirst(), 100);
        cluster.startStopped();
        cluster.world.runFor(10_000);
        for (int round = 0; round < 20; round++) {
            cluster.write("n1", busy, people(round * 300, 300));
        }

        for (String node : List.of("n0", "n1", "n2")) {
            lead(cluster, home, node);
            assertThat(wholeLog(cluster, quiet, 0)).hasSize(101);
            assertThat(allChanges(cluster, quiet)).hasSize(100);
            HistoryBounds bounds = describe(cluster, busy).history();
            assertThat(wholeLog(cluster, busy, bounds.logFrom() - 1))
                    .hasSizeBetween(EVENTS_KEPT - 300, 3 * EVENTS_KEPT);
            assertThat(cluster.failureOf("n0", service -> service.log(busy, bounds.logFrom() - 2, 1)))
                    .isEqualTo(Failure.GONE);
            assertThat(attachments(cluster.world.machine(node).drive())).hasSizeLessThan(120);
        }
    }

    @Test
    void effectiveEntriesAndChangesOutlastRepeats() {
        var cluster = new TestCluster(SMALL);
        TenantEntry tenant = cluster.put("shop", 1);
        for (int round = 0; round < 30; round++) {
            cluster.write("n0", tenant, people(0, 300 + round));
        }

        HistoryBounds bounds = describe(cluster, tenant).history();
        assertThat(bounds.logFrom()).isGreaterThan(EVENTS_KEPT);
        assertThat(List.of(bounds.effectiveFrom(), bounds.changesFrom())).containsOnly(1L);
        List<LogEntry> effective = cluster.call("n1", service -> service.effectiveLog(tenant, 0, 1_000));
        assertThat(effective).hasSize(1 + 329);
    }

    @Test
    void aPageOfChangesSaysHowFarItReaches() {
        var cluster = new TestCluster(TestCluster.TINY);
        TenantEntry tenant = cluster.put("shop", 1);
        cluster.write("n0", tenant, people(0, 3));
        cluster.write("n0", tenant, people(0, 3));

        assertThat(cluster.call("n1", service -> service.changes(tenant, 0, 2)).asOf())
                .isEqualTo(3);
        assertThat(cluster.call("n1", service -> service.changes(tenant, 3, 2)).asOf())
                .isEqualTo(7);
        assertThat(cluster.call("n1", service -> service.changes(tenant, 5, 2)).asOf())
                .isEqualTo(7);
    }

    private static void lead(TestCluster cluster, int shard, String node) {
        for (int attempt = 0; attempt < 300 && !leads(cluster, shard, node); attempt++) {
            for (String other : List.of("n0", "n1", "n2")) {
                if (leads(cluster, shard, other)) {
                    cluster.node(other).replicas().group(shard).transferLeadership(node);
                }
            }
            cluster.world.runFor(100);
        }
        assertThat(leads(cluster, shard, node)).isTrue();
    }

    private static boolean leads(TestCluster cluster, int shard, String node) {
        var group = cluster.node(node).replicas().group(shard);
        return group != null && group.isLeader();
    }

    private static List<String> attachments(Drive drive) {
        return drive.fileNames().stream()
                .filter(name -> name.startsWith("attached-"))
                .toList();
    }

    private static List<LogEntry> wholeLog(TestCluster cluster, TenantEntry tenant, long after) {
        List<LogEntry> log = new ArrayList<>();
        while (log.addAll(cluster.log("n0", tenant, after + log.size(), 700))) {
            assertThat(log.getLast().position()).isEqualTo(after + log.size());
        }
        return log;
    }

    private static List<Change> allChanges(TestCluster cluster, TenantEntry tenant) {
        List<Change> changes = new ArrayList<>();
        ChangePage page = cluster.call("n0", service -> service.changes(tenant, 0, 30));
        while (changes.addAll(page.changes())) {
            long after = page.asOf();
            page = cluster.call("n0", service -> service.changes(tenant, after, 30));
        }
        return changes;
    }

    private static TenantInfo describe(TestCluster cluster, TenantEntry tenant) {
        return cluster.call("n0", service -> service.describe(tenant));
    }

    private static List<Set<Identifier>> pairs(LogEntry entry, Effects.Note note) {
        return ((LogEntry.OfEvent) entry).pairs(note).stream().map(Set::copyOf).toList();
    }

    private static Event[] people(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(i -> link(1, "login:" + i, "cookie:" + i))
                .toArray(Event[]::new);
    }
}
