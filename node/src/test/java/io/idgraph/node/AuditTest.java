package io.idgraph.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.cluster.api.AuditEntry.Kind;
import io.idgraph.cluster.api.AuditEntry.Place;
import io.idgraph.cluster.api.AuditService.Page;
import io.idgraph.cluster.api.AuditService.Search;
import io.idgraph.control.api.Levels;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AuditTest {
    private static final long DAY = 86_400_000;
    private static final long AUDIT_BYTES = 1 << 20;

    private TestCluster cluster;
    private long lastId;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void whatWasSavedOutlastsPowerLossesAndAnyOneNode(long seed) {
        start(seed, 3, 2);
        var random = new SplittableRandom(seed);
        List<AuditEntry> saved = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            String node = "n" + random.nextInt(3);
            AuditEntry begun = save(node, Kind.CHANGES, entry(0));
            saved.add(i % 2 == 0 ? begun : save(node, Kind.CHANGES, begun.with(1, "ok")));
            var _ = cluster.node(node).audit().save(Kind.CHANGES, List.of(entry(0).with(2, "torn")));
            cluster.world.runFor(random.nextInt(3));
            cluster.nodeMachines().forEach(Machine::losePower);
            cluster.startStopped();
            cluster.world.runFor(5_000);
        }

        for (int down = 0; down < 3; down++) {
            cluster.world.machine("n" + down).kill();
            String asked = "n" + (down + 1) % 3;
            assertThat(listAll(asked, 2))
                    .filteredOn(entry -> entry.count() == 1)
                    .isEqualTo(saved);
            assertThat(page(asked, Place.after(-1), 1).missingNodes()).containsExactly("n" + down);
            cluster.startStopped();
            cluster.world.runFor(5_000);
        }
    }

    @Test
    void aPausedPeerCostsOneShortWait() {
        start(1, 3, 1);
        cluster.world.machine("n1").pause();

        assertThat(millisOf(() -> save("n0", Kind.CHANGES, entry(0)))).isBetween(100L, 200L);
        assertThat(millisOf(() -> save("n0", Kind.CHANGES, entry(0)))).isLessThan(100);
        assertThat(cluster.world.machine("n2").drive().fileNames()).anyMatch(name -> name.startsWith("audit-changes"));
    }

    @Test
    void aLoneNodeGoesOnReportsTheGapAndClosesItLater() {
        start(1, 3, 1);
        List.of("n1", "n2").forEach(node -> cluster.world.machine(node).kill());

        AuditEntry first = save("n0", Kind.CHANGES, entry(0));
        AuditEntry second = entry(0);
        assertThat(millisOf(() -> save("n0", Kind.CHANGES, second))).isLessThan(100);
        cluster.world.runFor(5_000);
        assertThat(cluster.node("n0").problems().toString()).contains("audit_gap");

        cluster.startStopped();
        cluster.world.runFor(20_000);
        assertThat(cluster.node("n0").problems().toString()).doesNotContain("audit_gap");
        cluster.world.machine("n0").kill();
        assertThat(listAll("n1", 10)).containsExactly(first, second);
    }

    /** With a file for each day and slow disks, the entries take longer to move than the replicas. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void entriesOutlastBothNodesThatHadThem(int loops) {
        start(1, 5, loops);
        List<AuditEntry> saved = IntStream.range(0, 390)
                .mapToObj(i -> save("n3", Kind.CHANGES, entry(i - 390)))
                .toList();

        cluster.nodeMachines().forEach(machine -> machine.drive().setSyncMicros(40_000, 40_000));
        for (String node : List.of("n3", "n4")) {
            cluster.world.await(cluster.administration("n0").decommission(node), TestCluster.CALL_MILLIS);
        }
        for (int left = 30_000;
                left > 0 && cluster.administration("n0").cachedCluster().nodes().size() > 3;
                left--) {
            cluster.world.runFor(10);
            List<String> listed = cluster.administration("n0").cachedCluster().nodes().stream()
                    .map(node -> node.id())
                    .toList();
            List.of("n3", "n4").stream()
                    .filter(node -> !listed.contains(node))
                    .forEach(node -> cluster.world.machine(node).kill());
        }

        assertThat(page("n0", Place.after(-1), 1).missingNodes()).isEmpty();
        cluster.world.machine("n1").kill();
        assertThat(listAll("n0", 1_000)).isEqualTo(saved);
    }

    /** Each loss comes after the passes that follow a start, and n3's entries begin on n3 and n4. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void entriesOutlastTheDeathsOfBothNodesThatHadThem(int loops) {
        start(1, 5, loops);
        List<AuditEntry> saved = saveOnEveryNode(5);
        cluster.world.runFor(100_000);
        long before = auditBytes("n0", "n1", "n2", "n3", "n4");

        for (String node : List.of("n3", "n4")) {
            cluster.world.machine(node).kill();
            cluster.world.runFor(150_000);
        }

        assertThat(auditBytes("n0", "n1", "n2")).as("two copies, and no more").isEqualTo(before);
        cluster.world.machine("n1").kill();
        assertThat(listAll("n0", 1_000)).isEqualTo(saved);
    }

    @Test
    void entriesOutlastDisksThatAreReplacedOneByOne() {
        start(1, 3, 1);
        List<AuditEntry> saved = saveOnEveryNode(3);
        cluster.world.runFor(100_000);

        for (Machine machine : cluster.nodeMachines()) {
            machine.kill();
            machine.drive().wipe();
            cluster.startStopped();
            cluster.world.runFor(40_000);
        }

        assertThat(listAll("n0", 1_000)).isEqualTo(saved);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000})
    void evenIfEachWaitsOnlyUntilTheLastIsUp(int millisBefore) {
        start(1, 3, 1);
        cluster.put("shop", 1);
        List<AuditEntry> saved = saveOnEveryNode(3);
        cluster.world.runFor(millisBefore);

        for (Machine machine : cluster.nodeMachines()) {
            machine.kill();
            machine.drive().wipe();
            cluster.startStopped();
            for (int left = 600; cluster.node(machine.name()).health().isRecovering(); left--) {
                assertThat(left).isPositive();
                cluster.world.runFor(100);
            }
        }

        assertThat(listAll("n0", 1_000)).isEqualTo(saved);
    }

    @Test
    @ExpectedToFail(
            value = "nobody waits for the repair that follows a node's retirement",
            withExceptions = AssertionError.class)
    void andADiskThatIsReplacedJustAfterADeadNodeHasLeft() {
        start(1, 4, 1);
        List<AuditEntry> saved = saveOnEveryNode(4);
        cluster.world.runFor(100_000);
        cluster.world.machine("n3").kill();
        cluster.world.runFor(5_000);
        cluster.world.await(cluster.administration("n0").decommission("n3"), TestCluster.CALL_MILLIS);

        for (String node : List.of("n2", "n1")) {
            cluster.world.machine(node).kill();
            cluster.world.machine(node).drive().wipe();
            cluster.start(node);
            for (int left = 600; left > 0 && cluster.node(node).health().isRecovering(); left--) {
                cluster.world.runFor(100);
            }
        }

        assertThat(listAll("n0", 1_000)).isEqualTo(saved);
    }

    @Test
    void andABadSectorThatIsFollowedByALostDisk() {
        start(1, 3, 1);
        List<AuditEntry> saved = IntStream.range(0, 100)
                .mapToObj(_ -> save("n0", Kind.CHANGES, entry(0)))
                .toList();
        cluster.world.runFor(100_000);
        var drive = cluster.world.machine("n1").drive();
        drive.fileNames().stream()
                .filter(name -> name.startsWith("audit-"))
                .forEach(name -> drive.breakSector(name, 0));
        assertThat(listAll("n2", 1_000)).isEqualTo(saved);
        cluster.world.runFor(5_000);

        cluster.world.machine("n0").kill();

        assertThat(listAll("n2", 1_000)).isEqualTo(saved);
    }

    @Test
    void aLeavingNodeHandsOnOnlyWhatLacksACopy() {
        start(1, 5, 1);
        List<AuditEntry> saved = saveOnEveryNode(5);
        long before = auditBytes("n0", "n1", "n2", "n3", "n4");

        for (String node : List.of("n3", "n4")) {
            cluster.world.await(cluster.administration("n0").decommission(node), TestCluster.CALL_MILLIS);
            cluster.world.runFor(120_000);
            cluster.world.machine(node).kill();
        }

        assertThat(auditBytes("n0", "n1", "n2")).isEqualTo(before);
        cluster.world.machine("n1").kill();
        assertThat(listAll("n0", 1_000)).isEqualTo(saved);
    }

    @Test
    void restartsCopyNothingButWhatALoneNodeHadStillToCopy() {
        start(1, 3, 1);
        saveOnEveryNode(3);
        long before = auditBytes("n0", "n1", "n2");
        for (Machine machine : cluster.nodeMachines()) {
            machine.kill();
            cluster.world.runFor(40_000);
            cluster.startStopped();
            cluster.world.runFor(30_000);
        }
        cluster.world.runFor(100_000);
        assertThat(auditBytes("n0", "n1", "n2")).isEqualTo(before);

        List.of("n1", "n2").forEach(node -> cluster.world.machine(node).kill());
        AuditEntry alone = save("n0", Kind.CHANGES, entry(0));
        cluster.world.machine("n0").kill();
        cluster.startStopped();
        cluster.world.runFor(100_000);
        cluster.world.machine("n0").kill();
        assertThat(listAll("n1", 1_000)).contains(alone);
    }

    @Test
    void aFullNodeIsNotSentWhatItHasDropped() {
        start(1, 3, 1);
        save("n0", Kind.READS, entry(0));
        for (int i = 0; i < 60; i++) {
            cluster.world.runFor(10);
            List<AuditEntry> flood =
                    IntStream.range(0, 100).mapToObj(_ -> entry(0)).toList();
            cluster.world.await(cluster.node("n1").audit().save(Kind.READS, flood), 1_000);
        }
        long before = auditBytes("n0", "n1", "n2");

        cluster.world.runFor(100_000);

        assertThat(auditBytes("n0", "n1", "n2")).isEqualTo(before);
    }

    @Test
    void aNodeThatIsDownLeavesAllTheSame() {
        start(1, 4, 1);
        save("n3", Kind.CHANGES, entry(0));
        cluster.world.runFor(2_000);
        cluster.world.machine("n3").kill();

        cluster.world.await(cluster.administration("n0").decommission("n3"), TestCluster.CALL_MILLIS);
        cluster.world.runFor(120_000);

        assertThat(cluster.administration("n0").cachedCluster().nodes()).hasSize(3);
        assertThat(listAll("n0", 10)).hasSize(1);
    }

    @Test
    void oldEntriesGoAndAFloodOfOneKindPushesOutNoOther() {
        start(1, 3, 1);
        save("n0", Kind.CHANGES, entry(-402));
        AuditEntry erasure = save("n0", Kind.CHANGES, entry(-399));

        for (int i = 0; i < 300; i++) {
            List<AuditEntry> flood =
                    IntStream.range(0, 100).mapToObj(_ -> entry(0)).toList();
            cluster.world.await(
                    cluster.node("n0").audit().save(i % 2 == 0 ? Kind.READS : Kind.FORBIDDEN, flood), 1_000);
        }

        List<AuditEntry> kept = listAll("n2", 1_000);
        assertThat(kept.getFirst()).isEqualTo(erasure);
        assertThat(kept.getLast().id()).isEqualTo(lastId);
        assertThat(kept.stream()
                        .mapToLong(entry -> entry.toJson().getBytes(UTF_8).length)
                        .sum())
                .isBetween(AUDIT_BYTES / 4, AUDIT_BYTES / 2);
    }

    @Test
    void forbiddenCallsAreCountedInFewEntries() {
        start(1, 3, 1);

        for (int i = 0; i < 10_000; i++) {
            AuditEntry call = entry(0).with(1, "forbidden");
            var varied = new AuditEntry(call.at(), call.id(), "t" + i % 500, 1, call.status(), call.details());
            cluster.node("n0").audit().countForbidden(varied, call);
            cluster.world.runFor(1);
        }
        cluster.world.runFor(2_000);

        List<AuditEntry> entries = listAll("n1", 1_000);
        assertThat(entries).hasSize(65);
        assertThat(entries.stream().mapToLong(AuditEntry::count).sum()).isEqualTo(10_000);
    }

    private void start(long seed, int nodes, int loops) {
        cluster = new TestCluster(
                seed,
                NodeSettings.defaults().withAuditBytes(AUDIT_BYTES),
                _ -> 4L << 30,
                nodes,
                _ -> loops,
                _ -> Levels.OF_THIS_RELEASE);
        cluster.world.runFor(5_000);
    }

    private List<AuditEntry> saveOnEveryNode(int nodes) {
        return IntStream.range(0, 40)
                .mapToObj(i -> {
                    Kind kind = Kind.values()[i / nodes % 3];
                    return save(
                            "n" + i % nodes,
                            kind,
                            save("n" + i % nodes, kind, entry(i / 10 - 4)).with(1, "ok"));
                })
                .toList();
    }

    private long auditBytes(String... nodes) {
        return Stream.of(nodes)
                .map(node -> cluster.world.machine(node).drive())
                .flatMap(drive -> drive.fileNames().stream()
                        .filter(name -> name.startsWith("audit-"))
                        .map(drive::contentOf))
                .mapToLong(bytes -> bytes.length)
                .sum();
    }

    private AuditEntry entry(long daysAhead) {
        long at = cluster.world.machine("n0").wallMillis() + daysAhead * DAY;
        return new AuditEntry(at, ++lastId, "shop", 1, AuditEntry.UNKNOWN, "\"action\":\"erase\",\"actor\":\"Zoë\"");
    }

    private AuditEntry save(String node, Kind kind, AuditEntry entry) {
        cluster.world.await(cluster.node(node).audit().save(kind, List.of(entry)), TestCluster.CALL_MILLIS);
        return entry;
    }

    private long millisOf(Runnable call) {
        long start = cluster.world.machine("n0").wallMillis();
        call.run();
        return cluster.world.machine("n0").wallMillis() - start;
    }

    private List<AuditEntry> listAll(String node, int limit) {
        List<AuditEntry> all = new ArrayList<>();
        for (Place after = Place.after(-1); !after.equals(Place.END); ) {
            Page page = page(node, after, limit);
            all.addAll(page.entries());
            after = page.through();
        }
        return all;
    }

    private Page page(String node, Place after, int limit) {
        return cluster.world.await(
                cluster.node(node).audit().list(new Search(null, after, Long.MAX_VALUE, limit)),
                TestCluster.CALL_MILLIS);
    }
}
