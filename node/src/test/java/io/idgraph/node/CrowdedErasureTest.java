package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.epoch.ErasurePlanner;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A spread tenant erases Ada, whose kiosk has very many held pairs, while a release makes her several people. */
@Tag("long")
class CrowdedErasureTest {
    private static final String KIOSK = "device:kiosk";
    private static final int PER_WRITE = 5_000;
    private static final int MANY_WRITES = 27;

    private TestCluster cluster;
    private RestoreFixture fixture;
    private TenantEntry tenant;

    @ParameterizedTest
    @ValueSource(ints = {Levels.THIRD, Levels.FOURTH})
    void oneOfAFewEpochsIsAllOrNothingThoughItsLeaderDies(int level) {
        start(level, 3);
        assertAllOrNothing(4, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {Levels.THIRD, Levels.FOURTH})
    void noWriteComesBetweenTheEpochsOfALargerOne(int level) {
        start(level, 3);
        assertAllOrNothing(MANY_WRITES, false);
    }

    @ParameterizedTest
    @ValueSource(ints = {Levels.THIRD, Levels.FOURTH})
    void aLargerOneIsAllOrNothingThoughItsLeaderDies(int level) {
        start(level, 3);
        assertAllOrNothing(MANY_WRITES, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void itIsLoggedFirstAndNoEpochTakesItsHeldPairs(int partitions) {
        start(Levels.FOURTH, partitions);
        assertLoggedFirst(4);
    }

    @Test
    @ExpectedToFail(value = "the sixth edition needs the pairs gone first", withExceptions = AssertionError.class)
    void soItIsBeforeTheFinalize() {
        start(Levels.THIRD, 3);
        assertLoggedFirst(4);
    }

    @Test
    void untilThenNoEpochTakesSoManyPairsThatItStallsTheShard() {
        start(Levels.THIRD, 3);
        crowd(4);
        long before = fixture.describe(tenant).position();

        long erasure = cluster.write("n0", tenant, operator(Op.ERASE, "e", 2, "login:ada"))
                .position(0);

        assertThat(erasure - before)
                .as("pairs detached ahead")
                .isGreaterThan(4 * PER_WRITE - ErasurePlanner.HELD_PAIRS_MAX);
    }

    private void assertLoggedFirst(int writes) {
        crowd(writes);
        cluster.world.runFor(5_000);
        long before = fixture.describe(tenant).position();

        long erasure = cluster.write("n0", tenant, operator(Op.ERASE, "e", 2, "login:ada", KIOSK))
                .position(0);
        long link = cluster.write("n0", tenant, link(3, "cookie:a", "cookie:b")).position(0);

        assertThat(erasure).isEqualTo(before + 1);
        assertThat(link - erasure)
                .as("pairs dropped ahead of the next write")
                .isLessThan(ErasurePlanner.HELD_PAIRS_MAX);
        assertThat(fixture.describe(tenant).counts().held())
                .isGreaterThan(writes * PER_WRITE - ErasurePlanner.HELD_PAIRS_MAX);
        assertThat(cluster.resolve("n0", tenant, IdentityService.LATEST, KIOSK).profiles())
                .containsOnlyNulls();
        cluster.world.machine(cluster.leaderOfHome(tenant)).kill();
        cluster.startStopped();
        cluster.world.runFor(20_000);
        assertThat(fixture.describe(tenant).counts().held()).isZero();
    }

    @Test
    void aWholeTenantsLargeErasureIsReplayedIntoSeveralPartitions() {
        start(Levels.FOURTH, 3);
        TenantEntry whole = fixture.tenant("whole", 1);
        fixture.archive();
        fixture.snapshotAll();
        for (int from = 0; from < 30_000; from += 1_000) {
            cluster.write(
                    "n0",
                    whole,
                    IntStream.range(from, from + 1_000)
                            .mapToObj(i -> link(1, "login:" + i + "é".repeat(250), KIOSK))
                            .toArray(Event[]::new));
        }
        cluster.write("n0", whole, operator(Op.ERASE, "e", 2, KIOSK), link(3, "login:ada", "cookie:later"));
        cluster.world.runFor(20_000);

        TenantEntry copy = fixture.restore(RestoreFixture.one("whole", "copy", 3));

        assertThat(fixture.describe(copy).counts().held()).isZero();
        assertThat(fixture.describe(copy).shards()).hasSize(3);
        assertThat(fixture.export(copy)).isEqualTo(fixture.export(whole));
    }

    private void start(int level, int partitions) {
        cluster = new TestCluster(
                1, NodeSettings.defaults(), _ -> 4L << 30, 3, _ -> 1, _ -> new Levels(Levels.THIRD, level));
        fixture = new RestoreFixture(cluster);
        tenant = fixture.tenant("t", partitions);
    }

    private void crowd(int writes) {
        cluster.write("n0", tenant, link(1, "login:ada", KIOSK));
        for (int from = 0; from < writes * PER_WRITE; from += PER_WRITE) {
            cluster.write(
                    "n0",
                    tenant,
                    IntStream.range(from, from + PER_WRITE)
                            .mapToObj(i -> link(1, "login:u" + i, KIOSK))
                            .toArray(Event[]::new));
        }
    }

    private void assertAllOrNothing(int writes, boolean leaderDies) {
        crowd(writes);
        String leader = cluster.leaderOfHome(tenant);
        long before = fixture.describe(tenant).position();

        var _ = send(leader, new Event(Op.ERASE, "e", 2, identifiers("login:ada"), Flags.IF_ONE_PERSON));
        while (fixture.describe(tenant).position() == before) {
            cluster.world.runFor(1);
        }
        if (leaderDies) {
            cluster.world.machine(leader).kill();
            cluster.startStopped();
        }
        cluster.world.await(send(leader, operator(Op.RELEASE, "r", 3, "login:ada", "login:bob")), 60_000);
        cluster.world.runFor(20_000);

        boolean kioskStays = cluster.resolve("n0", tenant, IdentityService.LATEST, KIOSK)
                        .profiles()
                        .getFirst()
                != null;
        assertThat(fixture.describe(tenant).counts().held()).isEqualTo(kioskStays ? writes * PER_WRITE : 0);
    }

    private CompletableFuture<?> send(String node, Event event) {
        return cluster.service(node).write(tenant, "", EventBatch.of(List.of(event)));
    }
}
