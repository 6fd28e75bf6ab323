package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change.ReplicasWanted;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes that have left a shard's blocks, and so its checkpoints. */
class ColdHistoryTest {
    private static final int PER_WRITE = 200;
    private static final String ADA = "login:ada-lovelace-1815";

    /** The blocks keep a megabyte of changes, which ten writes fill. */
    private final TestCluster cluster = new TestCluster(new NodeSettings(
            ReplicationSettings.defaults(),
            ControlSettings.defaults(),
            ShardSettings.defaults().withHistory(16_000, 1),
            GroupCommit.Settings.DEFAULT));

    private final TenantEntry shop = cluster.put("shop", 1);
    private final TenantEntry neighbour = IntStream.range(0, 20)
            .mapToObj(i -> cluster.put("t" + i, 1))
            .filter(tenant -> tenant.home() == shop.home())
            .findFirst()
            .orElseThrow();
    private final Map<TenantEntry, List<Long>> changedAt = new HashMap<>();
    private int cookies;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theyOutlastKillsAndTheLossOfEachNodesFiles(long seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 6; round++) {
            for (int i = 0; i < 15; i++) {
                write(random.nextInt(3) == 0 ? neighbour : shop, 1);
            }
            cluster.world.machine("n" + random.nextInt(3)).kill();
            cluster.startStopped();
        }
        for (String node : List.of("n0", "n1", "n2")) {
            cluster.world.machine(node).kill();
            assertThat(coldFiles(node)).hasSizeGreaterThan(5);
            coldFiles(node).forEach(name -> cluster.world.machine(node).drive().corrupt(name, 10));
            cluster.startStopped();
            write(shop, 3);
            cluster.world.runFor(10_000);
        }
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();

        assertKeptWholeAfter(shop, 0);
        assertKeptWholeAfter(neighbour, 0);
    }

    @Test
    void theyFollowAShardThatIsRebuiltOnOtherNodes() {
        write(shop, 40);
        for (String node : GrownClusterFixture.NEWCOMERS) {
            cluster.world.addMachine(node);
            cluster.start(node);
        }
        cluster.world.runFor(60_000);
        for (List<String> nodes :
                List.of(List.of("n1", "n2", "n3"), List.of("n2", "n3", "n4"), GrownClusterFixture.NEWCOMERS)) {
            cluster.wish(new ReplicasWanted(shop.home(), nodes));
            cluster.world.runFor(20_000);
        }

        assertThat(coldFiles("n2")).isEmpty();
        assertKeptWholeAfter(shop, 0);
    }

    @Test
    void movesWaitForACopyThatIsSlowerThanTheyAre() {
        growWithCopiesStalled();
        wishFor(120, GrownClusterFixture.NEWCOMERS);
        cluster.world.network().setFilter(_ -> true);
        wishFor(120, GrownClusterFixture.NEWCOMERS);

        assertThat(Stream.of("n0", "n1", "n2").map(this::coldFiles)).allMatch(List::isEmpty);
        assertKeptWholeAfter(shop, 0);
    }

    @Test
    void aMoveWhoseCopyIsSlowButAdvancesIsNotCalledOff() {
        growWithCopiesStalled();
        cluster.world.network().setFilter(_ -> true);
        cluster.world.network().holdUp(sent -> new SentCall(sent).isRequestFor(Method.READ_COLD_FILE) ? 2_000 : 0);
        cluster.world.runFor(600_000);
        List<String> wanted = wishOneMove();
        long began = cluster.world.millis();

        for (int second = 0; second < 600 && !replicas().equals(wanted); second++) {
            cluster.world.runFor(1_000);
            assertThat(isStalled()).isFalse();
        }

        assertThat(replicas()).isEqualTo(wanted);
        assertThat(cluster.world.millis() - began).isGreaterThan(60_000);
        assertKeptWholeAfter(shop, 0);
    }

    @Test
    void aMoveWhoseCopyKeepsFailingIsStillNoticed() {
        growWithCopiesStalled();
        wishOneMove();

        cluster.world.runFor(45_000);
        boolean isListed = false;
        for (int second = 0; second < 45 && !isListed; second++) {
            cluster.world.runFor(1_000);
            isListed = isStalled();
        }
        assertThat(isListed).isTrue();
    }

    @Test
    void theReplacementOfADeadVoterWaitsForNoCopy() {
        growWithCopiesStalled();
        cluster.world.machine("n2").kill();
        wishFor(60, List.of("n0", "n1", "n3"));
        cluster.world.machine("n1").kill();
        cluster.world.runFor(5_000);

        assertThat(cluster.write("n0", shop, link(1, ADA)).count()).isOne();
    }

    @Test
    void aDamagedRunIsFetchedAgain() {
        write(shop, 40);
        String leader = cluster.lastingLeaderOfHome(shop);
        cluster.world.machine(leader).drive().corrupt(coldFiles(leader).getFirst(), 5_000);

        assertKeptWholeAfter(shop, 0);
    }

    @Test
    @ExpectedToFail(value = "only a reader finds it", withExceptions = AssertionError.class)
    void damageIsMendedBeforeTheOtherCopiesGetTheirs() {
        write(shop, 40);
        for (Machine machine : cluster.nodeMachines()) {
            coldFiles(machine.name()).stream()
                    .findFirst()
                    .ifPresent(file -> machine.drive().corrupt(file, 5_000));
            cluster.world.runFor(Duration.ofMinutes(5).toMillis());
        }

        assertThatCode(() -> assertKeptWholeAfter(shop, 0)).doesNotThrowAnyException();
    }

    @Test
    void theyOutlastAMajorityOfFastClocks() {
        write(shop, 40);
        for (int days : List.of(2, -2)) {
            Stream.of("n0", "n1")
                    .forEach(node -> cluster.world
                            .machine(node)
                            .jumpWallClock(Duration.ofDays(days).toMillis()));
            cluster.world.runFor(Duration.ofMinutes(12).toMillis());
        }
        assertKeptWholeAfter(shop, 0);
    }

    @Test
    void aFormerHomeThatIsSilentIsNotSaidToHaveNothing() {
        write(shop, 1);
        int other = shop.home() % 3 + 1;
        cluster.moveHome(shop, other, List.of(other));
        cluster.world.runFor(5_000);
        String gateway = cluster.lastingLeaderOfHome(cluster.call("n0", service -> service.tenant("shop")));
        assertThat(cluster.call(gateway, service -> service.historyStarts(shop)).mayBeEarlier())
                .isFalse();

        cluster.world.network().setFilter(sent -> !new SentCall(sent).isRequestFor(Method.ASK_HISTORY_STARTS));
        assertThat(cluster.call(gateway, service -> service.historyStarts(shop)).mayBeEarlier())
                .isTrue();
    }

    @Test
    void theyStayReadableAtAFormerHome() {
        write(shop, 30);
        int other = shop.home() % 3 + 1;
        cluster.moveHome(shop, other, List.of(other));
        write(neighbour, 30);
        write(shop, 30);

        assertKeptWholeAfter(shop, 0);
    }

    @Test
    @ExpectedToFail(value = "history does not move with the home", withExceptions = AssertionError.class)
    void andWhileThatIsStalled() {
        write(shop, 1);
        int other = shop.home() % 3 + 1;
        cluster.moveHome(shop, other, List.of(other));
        for (String node : GrownClusterFixture.NEWCOMERS) {
            cluster.world.addMachine(node);
            cluster.start(node);
        }
        cluster.world.runFor(60_000);
        wishFor(60, GrownClusterFixture.NEWCOMERS);
        cluster.wish(new ReplicasWanted(other, List.of("n0", "n1", "n2")));
        cluster.world.runFor(20_000);
        Stream.of("n4", "n5").forEach(node -> cluster.world.machine(node).kill());
        cluster.world.runFor(5_000);
        write(shop, 1);
        pageAfter(shop, changedAt.get(shop).get(PER_WRITE)); // What came after the move is served.

        assertThat(cluster.failureOf("n0", service -> service.changes(shop, 0, 1)))
                .isNull();
    }

    @Test
    void aFloodLosesOnlyItsOwnOldest() {
        cluster.nodeMachines()
                .forEach(machine -> machine.drive().fill(800 << 20)); // The effective log takes half of the room.
        for (int i = 0; i < 30; i++) {
            write(shop, 1);
            write(neighbour, 19);
        }
        cluster.world.runFor(5_000);

        assertKeptWholeAfter(shop, 0);
        assertThat(start(neighbour)).isBetween(10_000L, 70_000L);
        assertKeptWholeAfter(neighbour, start(neighbour));
    }

    @Test
    void theyGoOnceTheirHoursAreOver() {
        write(shop, 40);
        cluster.world.runFor(Duration.ofMinutes(58).toMillis());
        assertKeptWholeAfter(shop, 0);

        cluster.world.runFor(Duration.ofMinutes(4).toMillis());

        assertThat(coldFiles("n0")).isEmpty();
        assertThat(start(shop)).isPositive();
        assertKeptWholeAfter(shop, start(shop));
    }

    @Test
    void aPurgeTakesOnlyWhatCameThroughTheErasure() {
        var ada = new ValueSearch(cluster, List.of(ADA));
        cluster.write("n0", shop, link(1, ADA));
        write(shop, 10);
        long erasure =
                cluster.write("n0", shop, operator(Op.ERASE, "e", 2, ADA)).position(0);
        for (int i = 0; i < 20; i++) {
            write(shop, 1);
            write(neighbour, 1);
        }
        assertThat(ada.onNodes()).anyMatch(name -> name.contains("/cold-"));

        cluster.call("n0", service -> service.changePolicy(shop, PolicyChange.NONE.withPurgeAfter(0)));
        cluster.world.runFor(90_000);

        assertThat(cluster.call("n0", service -> service.describe(shop)).purgedTo())
                .isEqualTo(erasure);
        assertThat(ada.onNodes()).isEmpty();
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        assertKeptWholeAfter(shop, erasure);
        assertThat(cluster.call("n0", service -> service.historyStarts(shop)).after(HistoryRequest.Feed.EFFECTIVE))
                .isEqualTo(erasure);
        assertThat(cluster.call("n0", service -> service.effectiveLog(shop, erasure, 1))
                        .getFirst()
                        .position())
                .isEqualTo(erasure + 1);
        assertThat(cluster.failureOf("n0", service -> service.effectiveLog(shop, erasure - 1, 1)))
                .isEqualTo(Failure.GONE);
        assertKeptWholeAfter(neighbour, 0);
    }

    /** A power loss can tear any write, and all replicas purge at about the same time. */
    @Test
    void aPurgeOverwritesNothingThatItKeeps() {
        cluster.write("n0", shop, link(1, ADA));
        write(shop, 10);
        long erasure =
                cluster.write("n0", shop, operator(Op.ERASE, "e", 2, ADA)).position(0);
        write(shop, 20);
        cluster.world.runFor(5_000);
        Drive drive = cluster.world.machine("n0").drive();
        Map<String, byte[]> before = coldFiles("n0").stream().collect(Collectors.toMap(name -> name, drive::contentOf));

        cluster.call("n0", service -> service.changePolicy(shop, PolicyChange.NONE.withPurgeAfter(0)));
        cluster.world.runFor(90_000);

        assertKeptWholeAfter(shop, erasure);
        assertThat(coldFiles("n0")).filteredOn(before::containsKey).isNotEmpty().allSatisfy(name -> {
            byte[] now = drive.contentOf(name);
            assertThat(IntStream.range(0, now.length)
                            .filter(i -> now[i] != 0 && now[i] != before.get(name)[i])
                            .count())
                    .isZero();
        });
    }

    @Test
    void aDeletionTakesAllOfItsTenant() {
        var ada = new ValueSearch(cluster, List.of(ADA));
        cluster.write("n0", shop, link(1, ADA));
        write(neighbour, 30);
        assertThat(ada.onNodes()).anyMatch(name -> name.contains("/cold-"));

        cluster.call("n0", service -> service.deleteTenant("shop"));
        cluster.world.runFor(90_000);

        assertThat(ada.onNodes()).isEmpty();
        assertKeptWholeAfter(neighbour, 0);
    }

    private void growWithCopiesStalled() {
        write(shop, 40);
        cluster.world.network().setFilter(sent -> !new SentCall(sent).isRequestFor(Method.READ_COLD_FILE));
        for (String node : GrownClusterFixture.NEWCOMERS) {
            cluster.world.addMachine(node);
            cluster.start(node);
        }
        cluster.world.runFor(10_000);
    }

    private List<String> wishOneMove() {
        List<String> before = replicas();
        Stream<String> target = GrownClusterFixture.NEWCOMERS.reversed().stream()
                .filter(node -> !before.contains(node))
                .limit(1);
        List<String> wanted =
                Stream.concat(before.stream().skip(1), target).sorted().toList();
        cluster.wish(new ReplicasWanted(shop.home(), wanted));
        return wanted;
    }

    private List<String> replicas() {
        return cluster.administration("n1").cachedCluster().shards().stream()
                .filter(shard -> shard.id() == shop.home())
                .findFirst()
                .orElseThrow()
                .replicas();
    }

    private boolean isStalled() {
        var view = cluster.world.await(cluster.administration("n1").cluster(), TestCluster.CALL_MILLIS);
        return view.problems().toString().contains("stalled_move");
    }

    private void wishFor(int seconds, List<String> nodes) {
        for (int i = 0; i < seconds; i++) {
            cluster.wish(new ReplicasWanted(shop.home(), nodes));
            cluster.world.runFor(1_000);
        }
    }

    /** Each makes about 100 KB of changes. */
    private void write(TenantEntry tenant, int times) {
        for (int i = 0; i < times; i++) {
            Outcomes outcomes = cluster.write(
                    "n0",
                    tenant,
                    Stream.generate(() -> link(3, "cookie:" + cookies++ + "~".repeat(480)))
                            .limit(PER_WRITE)
                            .toArray(Event[]::new));
            IntStream.range(0, PER_WRITE)
                    .mapToObj(outcomes::position)
                    .forEach(changedAt.computeIfAbsent(tenant, _ -> new ArrayList<>())::add);
            cluster.world.runFor(100);
        }
    }

    private long start(TenantEntry tenant) {
        return cluster.call("n0", service -> service.historyStarts(tenant)).after(HistoryRequest.Feed.CHANGES);
    }

    private void assertKeptWholeAfter(TenantEntry tenant, long start) {
        cluster.world.runFor(5_000);
        assertThat(start(tenant)).isEqualTo(start);
        List<Long> read = new ArrayList<>();
        List<Change> page;
        do {
            page = pageAfter(tenant, read.isEmpty() ? start : read.getLast());
            page.forEach(change -> read.add(change.position()));
        } while (!page.isEmpty());
        assertThat(read)
                .isEqualTo(changedAt.getOrDefault(tenant, List.of()).stream()
                        .filter(position -> position > start)
                        .toList());
        if (start > 0) {
            assertThat(cluster.failureOf("n0", service -> service.changes(tenant, start - 1, 1)))
                    .isEqualTo(Failure.GONE);
        }
    }

    /** A reader who takes more than its share of a node is told to ask again, as the HTTP server then does. */
    private List<Change> pageAfter(TenantEntry tenant, long after) {
        for (int attempt = 1; ; attempt++) {
            try {
                return cluster.call("n0", service -> service.changes(tenant, after, 777));
            } catch (CompletionException e) {
                if (ServiceException.of(e).failure() != Failure.OVERLOADED || attempt == 10) {
                    throw e;
                }
                cluster.world.runFor(20);
            }
        }
    }

    private List<String> coldFiles(String node) {
        return cluster.world.machine(node).drive().fileNames().stream()
                .filter(name -> name.startsWith("cold-"))
                .toList();
    }
}
