package io.idgraph.node;

import static io.idgraph.node.Filling.SMALL_MEMORY_BYTES;
import static io.idgraph.node.Filling.cookie;
import static io.idgraph.node.Filling.graphBytes;
import static io.idgraph.node.Filling.sendUntilRefused;
import static io.idgraph.node.Filling.wide;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.table.Stash;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A hub's block holds all its pairs, and so needs memory that its links must leave free. */
class RoomForBlocksTest {
    private static final int COOKIES_PER_HUB = 80;
    private static final String HUB = "device:" + "~".repeat(500);

    @ParameterizedTest
    @CsvSource({"1, 1", "4, 1", "1, 16", "4, 16"})
    void aFullTenantsBlockFitsTheNodeAndLeavesRoomForANeighbour(int partitions, int hubCount) {
        var cluster = new TestCluster(NodeSettings.defaults(), SMALL_MEMORY_BYTES);
        TenantEntry greedy = cluster.put("greedy", partitions);
        TenantEntry neighbour = cluster.put("neighbour", 1);
        String[] hubs = Arrays.copyOf(wide("device", 0, 480), hubCount);
        liftSizeCap(cluster, "greedy");
        sendUntilRefused(cluster, greedy, 250, i -> link(1, hubs[i % hubCount], cookie(i / hubCount)));

        long peak = peakWhile(cluster, greedy, operator(Op.BLOCK, "b", 2, hubs));

        assertThat(peak).isBetween(SMALL_MEMORY_BYTES / 8, SMALL_MEMORY_BYTES / 5 * 4);
        assertThat(cluster.write("n0", neighbour, link(1, "cookie:a", "cookie:b"))
                        .status(0))
                .isEqualTo(Status.APPLIED);
        assertThat(cluster.write("n0", greedy, operator(Op.UNLINK, "u", 3, hubs[0], cookie(0)))
                        .status(0))
                .isEqualTo(Status.APPLIED);
    }

    @Test
    void aBlockOfALargeStarLeavesRoomForANeighbour() {
        assertNeighbourWritesAfterBlockOfStar(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aRequestThatBlocksTooManyHubsIsRefusedWholeAndFewerAreTaken(int partitions) {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry greedy = cluster.put("greedy", partitions);
        List<Event> blocks = growHubs(cluster, greedy);

        assertThat(cluster.failureOf("n0", service -> service.write(greedy, "", EventBatch.of(blocks))))
                .isEqualTo(Failure.OVERLOADED);
        assertThat(sizeOfProfile(cluster, greedy, hub(0))).isEqualTo(COOKIES_PER_HUB + 1);

        // All at once, so that no survey comes between them.
        List<CompletableFuture<Boolean>> saved = blocks.stream()
                .map(block -> cluster.service("n0")
                        .write(greedy, "", EventBatch.of(List.of(block)))
                        .handle((_, thrown) -> thrown == null))
                .toList();
        cluster.world.await(Futures.all(saved), TestCluster.CALL_MILLIS);
        cluster.world.runFor(1_000);

        assertThat(saved).filteredOn(CompletableFuture::join).hasSizeGreaterThan(10);
        for (int number = 0; number < blocks.size(); number++) {
            assertThat(sizeOfProfile(cluster, greedy, hub(number)))
                    .isEqualTo(saved.get(number).join() ? 1 : COOKIES_PER_HUB + 1);
        }
        assertThat(graphBytes(cluster)).isLessThan((20 << 20) / 5 * 4);
    }

    @Test
    void aBlockIsRefusedOnANodeThatNeighboursHaveFilledSince() {
        var cluster = new TestCluster(NodeSettings.defaults(), SMALL_MEMORY_BYTES);
        TenantEntry greedy = withStarAmongFullNeighbours(cluster);

        assertOnlyTheHubsBlockIsRefused(cluster, greedy);
    }

    @Test
    void andInATenantThatHasSpreadSince() {
        var cluster = new TestCluster(NodeSettings.defaults(), SMALL_MEMORY_BYTES);
        TenantEntry neighbour = cluster.put("neighbour", 1);
        TenantEntry greedy = withStarAndThenSpread(cluster);

        assertOnlyTheHubsBlockIsRefused(cluster, greedy);

        cluster.world.runFor(1_000);
        assertThat(cluster.write("n0", neighbour, link(1, "cookie:a", "cookie:b"))
                        .status(0))
                .isEqualTo(Status.APPLIED);
    }

    @Test
    void aStarThatGrewInOneBurstCanBeBlocked() {
        assertNeighbourWritesAfterBlockOfStar(0);
    }

    @ParameterizedTest
    @CsvSource({"1, 250", "6, 250", "8, 250", "12, 250", "13, 250", "3, 100", "19, 100"})
    void soCanOneThatOneSenderGrewInSmallBatches(long seed, int linksPerBatch) {
        var cluster =
                new TestCluster(seed, NodeSettings.defaults(), _ -> 20 << 20, 3, _ -> 1, _ -> Levels.OF_THIS_RELEASE);

        assertThat(block(cluster, withStarFromBurst(cluster, 1, linksPerBatch), HUB))
                .isNull();
    }

    @Test
    void soCanOneThatItGrewInLargeBatches() {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);

        assertThat(block(cluster, withStarFromBurst(cluster, 1, 1_000), HUB)).isNull();
    }

    @Test
    void soCanOneThatSeveralSendersGrewAtOnce() {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry neighbour = cluster.put("neighbour", 1);
        TenantEntry greedy = withStarFromBurst(cluster, 12, 250);

        assertThat(block(cluster, greedy, HUB)).isNull();
        cluster.world.runFor(1_000);

        assertThat(cluster.write("n0", neighbour, link(1, "cookie:a", "cookie:b"))
                        .status(0))
                .isEqualTo(Status.APPLIED);
    }

    @Test
    @ExpectedToFail(value = "only the tenant's own links leave room", withExceptions = CompletionException.class)
    void soCanOneOnANodeThatNeighboursHaveFilledSince() {
        var cluster = new TestCluster(NodeSettings.defaults(), SMALL_MEMORY_BYTES);

        assertBlockOfStarFits(cluster, withStarAmongFullNeighbours(cluster));
    }

    @Test
    @ExpectedToFail(
            value = "a spread tenant's block needs three times the room",
            withExceptions = CompletionException.class)
    void andOneInATenantThatHasSpreadSince() {
        var cluster = new TestCluster(NodeSettings.defaults(), SMALL_MEMORY_BYTES);

        assertBlockOfStarFits(cluster, withStarAndThenSpread(cluster));
    }

    @Test
    @ExpectedToFail(value = "links leave room for only one block", withExceptions = CompletionException.class)
    void soCanVeryManyHubsInOneRequest() {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry greedy = cluster.put("greedy", 1);

        cluster.write("n0", greedy, growHubs(cluster, greedy).toArray(Event[]::new));
        cluster.world.runFor(1_000);

        assertThat(graphBytes(cluster)).isLessThan((20 << 20) / 5 * 4);
    }

    @Test
    void roomIsKeptForNoMoreHubsThanOneBlockCanName() {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry tenant = cluster.put("shop", 1);
        var noCap = new PolicyChange(PolicyChange.PROFILE_SIZE_MAX, null, null, null, null, null);
        cluster.call("n0", service -> service.putTenant("shop", noCap));

        for (int giant = 0; giant < 12; giant++) {
            String[] hubs = wide("device", giant, 480);
            int first = giant * 1_100;
            Stream<Event> spokes =
                    IntStream.range(first, first + 1_100).mapToObj(i -> link(1, hubs[i % hubs.length], "cookie:" + i));
            Stream<Event> rim = IntStream.range(1, hubs.length).mapToObj(i -> link(1, hubs[i - 1], hubs[i]));
            assertThat(cluster.write("n0", tenant, Stream.concat(spokes, rim).toArray(Event[]::new))
                            .status(0))
                    .isEqualTo(Status.APPLIED);
            cluster.world.runFor(500);
        }
    }

    private static void assertNeighbourWritesAfterBlockOfStar(long millisBetweenBatches) {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry greedy = cluster.put("greedy", 1);
        TenantEntry neighbour = cluster.put("neighbour", 1);
        String hub = "device:" + "~".repeat(500);
        liftSizeCap(cluster, "greedy");
        for (int first = 0; first < 20_000; first += 1_000) {
            var links = EventBatch.of(IntStream.range(first, first + 1_000)
                    .mapToObj(i -> link(1, hub, "cookie:" + i))
                    .toList());
            assertThat(cluster.failureOf("n0", service -> service.write(greedy, "", links)))
                    .isIn(null, Failure.OVERLOADED);
            cluster.world.runFor(millisBetweenBatches);
        }

        assertThat(block(cluster, greedy, hub)).isNull();
        cluster.world.runFor(1_000);

        var batch = EventBatch.of(List.of(link(1, "cookie:a", "cookie:b")));
        assertThat(cluster.failureOf("n0", service -> service.write(neighbour, "", batch)))
                .isNull();
    }

    /** Ends with a pause, in which the star is weighed whole. */
    private static TenantEntry withStarFromBurst(TestCluster cluster, int senders, int linksPerBatch) {
        TenantEntry greedy = cluster.put("greedy", 1);
        liftSizeCap(cluster, "greedy");
        for (int first = 0; first < 24_000 / linksPerBatch; first += senders) {
            List<CompletableFuture<Boolean>> saved = IntStream.range(first, first + senders)
                    .mapToObj(batch -> EventBatch.of(IntStream.range(batch * linksPerBatch, (batch + 1) * linksPerBatch)
                            .mapToObj(i -> link(1, HUB, "cookie:" + i))
                            .toList()))
                    .map(batch -> cluster.service("n0").write(greedy, "", batch).handle((_, thrown) -> thrown == null))
                    .toList();
            cluster.world.await(Futures.all(saved), TestCluster.CALL_MILLIS);
        }
        cluster.world.runFor(2_000);
        assertThat(sizeOfProfile(cluster, greedy, HUB)).isBetween(10_000, 24_000);
        return greedy;
    }

    private static TenantEntry withLargestStar(TestCluster cluster) {
        TenantEntry greedy = cluster.put("greedy", 1);
        liftSizeCap(cluster, "greedy");
        sendUntilRefused(cluster, greedy, 250, i -> link(1, HUB, cookie(i)));
        return greedy;
    }

    private static TenantEntry withStarAmongFullNeighbours(TestCluster cluster) {
        TenantEntry greedy = withLargestStar(cluster);
        for (String neighbour : List.of("first", "second")) {
            sendUntilRefused(cluster, cluster.put(neighbour, 1), 250, number -> link(1, cookie(number)));
        }
        return greedy;
    }

    private static TenantEntry withStarAndThenSpread(TestCluster cluster) {
        TenantEntry greedy = withLargestStar(cluster);
        cluster.call("n0", service -> service.putTenant("greedy", new PolicyChange(null, null, null, null, null, 4)));
        cluster.world.runFor(30_000);
        return greedy;
    }

    /** Gives a block for each. */
    private static List<Event> growHubs(TestCluster cluster, TenantEntry greedy) {
        int hubs = 300;
        for (int number = 0; number < hubs; number++) {
            cluster.write(
                    "n0",
                    greedy,
                    IntStream.range(number * COOKIES_PER_HUB, (number + 1) * COOKIES_PER_HUB)
                            .mapToObj(i -> link(1, hub(i / COOKIES_PER_HUB), "cookie:" + i))
                            .toArray(Event[]::new));
        }

        return IntStream.range(0, hubs)
                .mapToObj(number -> operator(Op.BLOCK, "b" + number, 2, hub(number)))
                .toList();
    }

    private static String hub(int number) {
        return "device:" + number + "~".repeat(500);
    }

    private static void assertBlockOfStarFits(TestCluster cluster, TenantEntry tenant) {
        assertThat(peakWhile(cluster, tenant, operator(Op.BLOCK, "b", 2, HUB))).isLessThan(SMALL_MEMORY_BYTES / 5 * 4);
    }

    private static void assertOnlyTheHubsBlockIsRefused(TestCluster cluster, TenantEntry tenant) {
        int size = sizeOfProfile(cluster, tenant, HUB);

        assertThat(block(cluster, tenant, HUB)).isEqualTo(Failure.OVERLOADED);
        assertThat(block(cluster, tenant, cookie(0))).isNull();

        assertThat(sizeOfProfile(cluster, tenant, HUB)).isEqualTo(size - 1);
        assertThat(graphBytes(cluster)).isLessThan(SMALL_MEMORY_BYTES / 5 * 4);
    }

    private static Failure block(TestCluster cluster, TenantEntry tenant, String identifier) {
        var batch = EventBatch.of(List.of(operator(Op.BLOCK, "b", 2, identifier)));
        return cluster.failureOf("n0", service -> service.write(tenant, "", batch));
    }

    private static int sizeOfProfile(TestCluster cluster, TenantEntry tenant, String identifier) {
        return cluster.call(
                        "n0",
                        service -> service.read(
                                tenant,
                                Query.resolve(TestCluster.identifiers(identifier), false),
                                IdentityService.LATEST))
                .profiles()
                .getFirst()
                .size();
    }

    private static void liftSizeCap(TestCluster cluster, String tenant) {
        var noCap = new PolicyChange(PolicyChange.PROFILE_SIZE_MAX, null, null, null, null, null);
        cluster.call("n0", service -> service.putTenant(tenant, noCap));
    }

    /** The most that a node's tables and stashes hold while the event is saved. The three nodes share one process. */
    private static long peakWhile(TestCluster cluster, TenantEntry tenant, Event event) {
        long stashedBefore = Stash.bytesInProcess();
        var peak = new LongAccumulator(Math::max, 0);
        var saved = cluster.service("n0").write(tenant, "", EventBatch.of(List.of(event)));
        for (int millis = 0; millis < 5_000; millis += 5) {
            cluster.world.runFor(5);
            peak.accumulate(graphBytes(cluster) + (Stash.bytesInProcess() - stashedBefore) / 3);
        }
        assertThat(cluster.world.await(saved, TestCluster.CALL_MILLIS).status(0))
                .isEqualTo(Status.APPLIED);
        return peak.get();
    }
}
