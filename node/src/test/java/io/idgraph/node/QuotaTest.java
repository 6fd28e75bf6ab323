package io.idgraph.node;

import static io.idgraph.control.api.Quota.UNLIMITED;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Metering;
import io.idgraph.cluster.api.Usage;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Machine;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Quotas and usage, on simulated time. */
class QuotaTest {
    private static final int RATE = 1_000;
    private static final int STEP_MILLIS = 10;
    private static final int WINDOW_STEPS = 10_000 / STEP_MILLIS;

    private final RestoreFixture fixture = new RestoreFixture();
    private final TestCluster cluster = fixture.cluster;

    enum Spread {
        ON_ONE,
        EVEN,
        MOVING;

        String node(int request, int step) {
            return "n"
                    + switch (this) {
                        case ON_ONE -> 1;
                        case EVEN -> request % 3;
                        case MOVING -> step / 70 % 3;
                    };
        }
    }

    static Stream<Arguments> traffic() {
        return Arrays.stream(Spread.values())
                .flatMap(spread -> Stream.of(1, 100, 1_000).map(batch -> Arguments.of(spread, batch)));
    }

    @ParameterizedTest
    @MethodSource("traffic")
    void aRateHoldsInEveryTenSeconds(Spread spread, int batch) {
        TenantEntry shop = limited(1, new Quota(RATE, UNLIMITED, UNLIMITED));
        int[] calm = offer(shop, spread::node, batch, RATE * 9 / 10);
        int[] flood = offer(shop, spread::node, batch, 10 * RATE);

        assertThat(Arrays.stream(calm).sum()).isEqualTo(20 * RATE * 9 / 10);
        for (int from = 0; from + WINDOW_STEPS <= flood.length; from++) {
            assertThat(Arrays.stream(flood, from, from + WINDOW_STEPS).sum()).isBetween(RATE * 30 / 4, RATE * 50 / 4);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2_400, 3_300, 4_900, 8_000, 12_500})
    void largeBatchesAreSpacedToHoldTheRate(int batch) {
        TenantEntry shop = limited(1, new Quota(RATE, UNLIMITED, UNLIMITED));
        int[] flood = offer(shop, Spread.EVEN::node, batch, 100 * RATE);

        // A request is granted a moment after it is made.
        int window = WINDOW_STEPS - 30;
        for (int from = 0; from + window <= flood.length; from++) {
            assertThat(Arrays.stream(flood, from, from + window).sum()).isLessThanOrEqualTo(RATE * 50 / 4);
        }
        assertThat(Arrays.stream(flood).sum()).isGreaterThanOrEqualTo(15 * RATE);
    }

    @Test
    @ExpectedToFail(
            value = "the home hands out the share of a node that goes on alone",
            withExceptions = AssertionError.class)
    void aNodeThatIsCutOffDoesNotAddToTheLookups() {
        TenantEntry shop = limited(1, new Quota(UNLIMITED, RATE, UNLIMITED));
        String leader = cluster.lastingLeaderOfHome(shop);
        String lonely = leader.equals("n0") ? "n1" : "n0";
        var passed = new AtomicInteger();
        for (int step = -WINDOW_STEPS; step < WINDOW_STEPS; step++) {
            if (step == 0) {
                cluster.world.network().isolate(List.of(lonely));
                passed.set(0);
            }
            for (String node : step < 0 ? List.of(lonely) : List.of(lonely, leader)) {
                Futures.onSuccess(
                        metering(node).lookups(shop).take(20), denial -> passed.addAndGet(denial == null ? 20 : 0));
            }
            cluster.world.runFor(STEP_MILLIS);
        }

        assertThat(passed).hasValueLessThanOrEqualTo(RATE * 50 / 4);
    }

    @Test
    void aBatchThatNoTenSecondsCouldHoldIsDeniedAndCostsNothing() {
        TenantEntry shop = limited(1, new Quota(RATE, UNLIMITED, UNLIMITED));

        assertThat(offer(shop, Spread.EVEN::node, 13 * RATE, 10 * RATE)).containsOnly(0);
        assertThat(Arrays.stream(offer(shop, Spread.EVEN::node, 100, RATE / 2)).sum())
                .isEqualTo(10 * RATE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLargeBatchIsJudgedByTheIdentifiersThatItWouldAdd(int partitions) {
        TenantEntry shop = limited(partitions, new Quota(UNLIMITED, UNLIMITED, 1_000));
        String spelling = cluster.call("n0", service -> service.spelling(shop));
        IntFunction<EventBatch> ofPeople = people -> EventBatch.of(IntStream.range(0, 3_000)
                .mapToObj(n -> link(1, "login:" + n % people, "cookie:" + n % people))
                .toList());

        cluster.call("n0", service -> service.write(shop, spelling, ofPeople.apply(450)));
        assertThat(cluster.failureOf("n1", service -> service.write(shop, spelling, ofPeople.apply(626))))
                .isEqualTo(Failure.OVER_QUOTA);
        assertThat(usage("shop").identifiers()).isEqualTo(900);
        cluster.call("n2", service -> service.write(shop, spelling, ofPeople.apply(625)));
        assertThat(usage("shop").identifiers()).isEqualTo(1_250);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2_000, 5_000})
    void aLargeBatchIsStillOwedForAfterAnElection(long millisLater) {
        TenantEntry shop = limited(1, new Quota(RATE, UNLIMITED, UNLIMITED));
        String leader = cluster.lastingLeaderOfHome(shop);
        String other = leader.equals("n0") ? "n1" : "n0";
        BooleanSupplier passes = () -> cluster.call(
                other, _ -> metering(other).events(shop).take(10 * RATE).thenApply(denial -> denial == null));
        boolean first = passes.getAsBoolean();
        cluster.world.machine(leader).kill();
        cluster.world.runFor(millisLater);

        assertThat(first).isTrue();
        assertThat(passes.getAsBoolean()).isFalse();
        cluster.world.runFor(12_000);
        assertThat(passes.getAsBoolean()).isTrue();
    }

    @Test
    void andAfterItsHomeHasMovedToOtherNodes() {
        var large = new TestCluster(NodeSettings.defaults(), 4L << 30, 6);
        large.world.runFor(60_000);
        TenantEntry created = large.put("shop", 1);
        large.call(
                "n0",
                _ -> large.node("n0").metering().setQuota(created, new Quota(RATE, UNLIMITED, UNLIMITED), () -> 5_000));
        TenantEntry shop = large.call("n0", service -> service.tenant("shop"));
        List<ClusterView.Shard> shards =
                large.world.await(large.administration("n0").cluster(), 5_000).shards();
        List<String> former = shards.stream()
                .filter(shard -> shard.id() == shop.home())
                .findFirst()
                .orElseThrow()
                .replicas();
        int target = shards.stream()
                .filter(shard -> !former.contains(shard.leader()))
                .findFirst()
                .orElseThrow()
                .id();
        BooleanSupplier passes = () -> large.call(
                "n0",
                _ -> large.node("n0").metering().events(shop).take(12 * RATE).thenApply(denial -> denial == null));
        long began = large.world.millis();
        boolean first = passes.getAsBoolean();
        large.moveHome(shop, target, List.of(target));

        assertThat(first && passes.getAsBoolean() && large.world.millis() - began < 10_000)
                .isFalse();
    }

    @Test
    void aNodeThatHasLostEveryLeaderGoesOnAtItsRecentRate() {
        TenantEntry shop = limited(1, new Quota(RATE, UNLIMITED, UNLIMITED));
        var _ = offer(shop, Spread.ON_ONE::node, 10, 10 * RATE);
        cluster.world.machine("n0").kill();
        cluster.world.machine("n2").kill();

        assertThat(Arrays.stream(offer(shop, Spread.ON_ONE::node, 10, 10 * RATE))
                        .sum())
                .isBetween(15 * RATE, 25 * RATE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aRateHoldsThroughTheLossOfAnyNode(int lost) {
        TenantEntry shop = limited(1, new Quota(RATE, UNLIMITED, UNLIMITED));
        BiFunction<Integer, Integer, String> others = (request, _) -> "n" + (lost + 1 + request % 2) % 3;
        var _ = offer(shop, others, 10, 10 * RATE);
        cluster.world.machine("n" + lost).kill();

        assertThat(Arrays.stream(offer(shop, others, 10, 10 * RATE), 0, WINDOW_STEPS)
                        .sum())
                .isBetween(RATE * 30 / 4, RATE * 50 / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aFailoverBringsNoSecondBurst(int lost) {
        TenantEntry shop = limited(1, new Quota(RATE, UNLIMITED, UNLIMITED));
        BiFunction<Integer, Integer, String> others = (request, _) -> {
            if (request == 3_000) {
                cluster.world.machine("n" + lost).pause();
            }
            return "n" + (lost + 1 + request % 2) % 3;
        };
        int[] flood = offer(shop, others, 10, 10 * RATE);

        for (int from = 0; from + WINDOW_STEPS <= flood.length; from++) {
            assertThat(Arrays.stream(flood, from, from + WINDOW_STEPS).sum()).isBetween(RATE * 30 / 4, RATE * 50 / 4);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void concurrentBatchesStopNearTheQuotaOfIdentifiers(int partitions) {
        TenantEntry shop = limited(partitions, new Quota(UNLIMITED, UNLIMITED, 1_000));
        String spelling = cluster.call("n0", service -> service.spelling(shop));
        List<CompletableFuture<Outcomes>> writes = IntStream.range(0, 60)
                .mapToObj(i -> cluster.service("n" + i % 3)
                        .write(
                                shop,
                                spelling,
                                EventBatch.of(IntStream.range(50 * i, 50 * i + 50)
                                        .mapToObj(n -> link(1, "login:" + n, "cookie:" + n))
                                        .toList())))
                .toList();
        cluster.world.runFor(5_000);

        long saved = writes.stream()
                .filter(write -> write.state() == Future.State.SUCCESS)
                .count();
        assertThat(usage("shop").identifiers()).isEqualTo(100 * saved).isBetween(1_000L, 1_250L);
        assertThat(cluster.failureOf(
                        "n0", service -> service.write(shop, spelling, EventBatch.of(List.of(link(1, "login:new"))))))
                .isEqualTo(Failure.OVER_QUOTA);
        assertThat(cluster.write(
                                "n0",
                                shop,
                                operator(Op.UNLINK, "u", 2, "login:1", "cookie:1"),
                                operator(Op.BLOCK, "b", 2, "cookie:2"),
                                operator(Op.ERASE, "e", 2, "login:3"))
                        .count())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void usageCountsOnlyWhatClientsSentAndOutlastsARestart(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        cluster.write(
                "n0",
                shop,
                IntStream.range(0, 300)
                        .mapToObj(i -> link(1, "login:" + i, "device:kiosk"))
                        .toArray(Event[]::new));
        cluster.write(
                "n1",
                shop,
                operator(Op.UNLINK, "u", 2, "login:0", "device:kiosk"),
                operator(Op.ERASE, "e", 3, "login:0"));
        metering("n0").lookupCounter(shop).accept(5);
        metering("n2").lookupCounter(shop).accept(7);
        cluster.world.runFor(10_000);
        assertThat(fixture.describe(shop).position())
                .as("with the policy and the system's events")
                .isGreaterThan(303);
        assertThat(usage("shop")).extracting(Usage::events, Usage::lookups).containsExactly(302L, 12L);
        Map<String, Usage> busiest = cluster.call("n1", _ -> metering("n1").busiest());
        assertThat(busiest).containsOnlyKeys("shop");

        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        assertThat(usage("shop")).extracting(Usage::events, Usage::lookups).containsExactly(302L, 12L);
    }

    @Test
    void lookupsThatAreNotYetLoggedFollowAHomeThatMoves() {
        TenantEntry shop = fixture.tenant("shop", 2);
        int other = shop.wantedShards().stream()
                .filter(shard -> shard != shop.home())
                .findFirst()
                .orElseThrow();
        metering("n0").lookupCounter(shop).accept(5);
        cluster.world.runFor(3_500);
        cluster.moveHome(shop, other, shop.wantedShards());
        cluster.world.runFor(15_000);

        assertThat(usage("shop").lookups()).isEqualTo(5);
    }

    @Test
    void lookupsOutlastANetworkCut() {
        fixture.tenant("shop", 1);
        TenantEntry shop = cluster.call("n2", service -> service.tenant("shop"));
        metering("n2").lookupCounter(shop).accept(200);
        cluster.world.network().isolate(List.of("n2"));
        cluster.world.runFor(12_000);
        cluster.world.network().heal();
        cluster.world.runFor(25_000);

        assertThat(usage("shop").lookups()).isEqualTo(200);
    }

    /** Cuts and restarts hit reporters and leaders at any point of a report, and the home moves meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void eachLookupCountsOnceThroughFaults(int seed) {
        var random = new SplittableRandom(seed);
        TenantEntry shop = fixture.tenant("shop", 2);
        long made = 0;
        for (int round = 0; round < 12; round++) {
            for (String node : List.of("n0", "n1", "n2")) {
                int lookups = random.nextInt(1, 100);
                metering(node).lookupCounter(shop).accept(lookups);
                made += lookups;
            }
            cluster.world.runFor(random.nextInt(9_000));
            cluster.world.network().isolate(List.of("n" + random.nextInt(3)));
            cluster.world.runFor(random.nextInt(15_000));
            cluster.world.network().heal();
            if (round % 4 == 1) {
                cluster.world.runFor(3_000);
                cluster.moveHome(shop, shop.wantedShards().get(random.nextInt(2)), shop.wantedShards());
            } else if (round % 4 == 3) {
                cluster.world.runFor(25_000);
                cluster.nodeMachines().forEach(Machine::kill);
                cluster.startStopped();
            }
        }

        assertThat(usage("shop").lookups()).isEqualTo(made);
    }

    @Test
    void aRestoreBringsBackTheLatestQuotaAndTheCountOfEvents() {
        TenantEntry shop = limited(1, new Quota(1, 2, 30_000));
        cluster.write("n0", shop, RestoreFixture.history(0, 200));
        fixture.archive();
        cluster.write("n0", shop, RestoreFixture.history(200, 300));
        set(shop, new Quota(5, UNLIMITED, Quota.UNCHANGED));
        cluster.world.runFor(15_000);

        RestoreFixture target = fixture.elsewhere();
        assertThat(target.restore(RestoreFixture.one("shop", null, 0)).quota())
                .isEqualTo(new Quota(5, UNLIMITED, 30_000));
        assertThat(usage(target.cluster, "shop").events()).isEqualTo(300);
    }

    /** For 20 seconds. Gives what was let through of each step's requests. */
    private int[] offer(TenantEntry tenant, BiFunction<Integer, Integer, String> nodeOf, int batch, int perSecond) {
        int[] passed = new int[2 * WINDOW_STEPS];
        int requests = 0;
        for (int i = 0; i < passed.length; i++) {
            int step = i;
            while ((requests + 1L) * batch * 1_000 <= (step + 1L) * STEP_MILLIS * perSecond) {
                Futures.onSuccess(
                        metering(nodeOf.apply(requests++, step)).events(tenant).take(batch),
                        denial -> passed[step] += denial == null ? batch : 0);
            }
            cluster.world.runFor(STEP_MILLIS);
        }
        cluster.world.runFor(50);
        return passed;
    }

    private TenantEntry limited(int partitions, Quota quota) {
        set(fixture.tenant("shop", partitions), quota);
        return fixture.find("shop");
    }

    private void set(TenantEntry tenant, Quota change) {
        cluster.call("n0", _ -> metering("n0").setQuota(tenant, change, () -> TestCluster.CALL_MILLIS));
    }

    private Usage usage(String name) {
        return usage(cluster, name);
    }

    private static Usage usage(TestCluster cluster, String name) {
        return cluster.call("n0", _ -> cluster.node("n0").metering().usage(() -> TestCluster.CALL_MILLIS))
                .byName(cluster.administration("n0").cachedTenants())
                .get(name);
    }

    private Metering metering(String node) {
        return cluster.node(node).metering();
    }
}
