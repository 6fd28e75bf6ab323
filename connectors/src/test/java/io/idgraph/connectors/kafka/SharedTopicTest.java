package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tenants that share the partition {@code well}. A record's first letter names its tenant. */
class SharedTopicTest extends FeedFixture {
    private static final String PADDING = "x".repeat(20_000);

    private record Added(long offset, CompletableFuture<Result> result) {}

    private final Map<String, Queue<Added>> inWriter = new TreeMap<>();
    private final Map<String, List<Long>> produced = new TreeMap<>();
    private final Map<String, List<Long>> logs = new TreeMap<>();
    private long end;
    private String prefix = "";

    @Override
    public String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event) {
        return prefix + new String(event, 0, 1, UTF_8);
    }

    @Override
    public String naming() {
        return "the first letter after " + prefix;
    }

    @Override
    public CompletableFuture<Result> add(String tenant, ConsumerRecord<byte[], byte[]> record, byte[] event) {
        var added = new Added(record.offset(), new CompletableFuture<>());
        inWriter.computeIfAbsent(tenant, _ -> new ArrayDeque<>()).add(added);
        return added.result;
    }

    @Test
    void aFullTenantHoldsBackNoOtherEvenAfterAKill() {
        for (int i = 0; i < 20; i++) {
            produce("a", 1_000);
            produce("b", 1);
        }
        serve(110, "b");
        assertThat(logs).containsOnly(Map.entry("b", produced.get("b")));
        assertThat(feed.lagOfWaiting()).containsOnly(Map.entry("a", end));
        assertThat(kafka.committed(well)).isZero();

        kill();
        produce("b", 1);
        serve(1, "b");
        assertThat(logs).containsOnly(Map.entry("b", produced.get("b")));

        serve(400, "a", "b");
        assertThat(logs).isEqualTo(produced);
        assertThat(kafka.committed(well)).isEqualTo(end);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void killsAndRebalancesLoseAndReorderNothing(int seed) {
        var random = new SplittableRandom(seed);
        String[] tenants = {"a", "b", "c", "d"};
        for (int round = 0; round < 300; round++) {
            produce(tenants[random.nextInt(4)], random.nextInt(120));
            produce(tenants[random.nextInt(4)], 1);
            steps(1);
            save("a", Integer.MAX_VALUE);
            save("b", random.nextInt(20));
            save("c", round / 50 % 2 * 1_000);
            switch (random.nextInt(30)) {
                case 0 -> kill();
                case 1 -> kafka.rebalanceEagerly();
                case 2 -> kafka.inPolls.add(kafka::rebalanceEagerly);
                default -> {}
            }
        }
        assertThat(feed.lagOfWaiting()).doesNotContainKey("a");
        serve(400, tenants);

        logs.replaceAll((_, log) -> log.stream().distinct().toList());
        assertThat(logs).isEqualTo(produced);
        assertThat(kafka.committed(well)).isEqualTo(end);
    }

    @Test
    void aSourceThatFindsTenantsInAnotherWayPassesOverNoRecord() {
        produce("a", 1_000);
        produce("b", 1);
        serve(20, "b");

        prefix = "copy-";
        kill();
        serve(40, "copy-a", "copy-b");

        assertThat(logs.get("copy-a")).isEqualTo(produced.get("a"));
        assertThat(kafka.committed(well)).isEqualTo(end);
    }

    /** The text has 1,000 for all but the tenant {@code shop}, which is at 0. */
    @Test
    void bookmarksOfRelease060AreNotBelieved() {
        assertThat(Bookmarks.parse("eJxjYAAB5hdAgpEBBliKM/ILABYDAqs=", naming()))
                .isNull();
    }

    @Test
    void aTenantThatRetentionOvertakesGoesOnFromTheOldestRecord() {
        produce("a", 1_000);
        steps(10);
        kafka.deleteBefore(well, 900);
        serve(10, "a");

        assertThat(logs.get("a")).isSorted().containsAll(produced.get("a").subList(900, 1_000));
        assertThat(kafka.committed(well)).isEqualTo(end);
    }

    @Test
    @ExpectedToFail(value = "a waiting tenant's records are kept only in Kafka", withExceptions = AssertionError.class)
    void retentionCostsAWaitingTenantNothing() {
        produce("a", 1_000);
        steps(10);
        kafka.deleteBefore(well, 900);

        serve(10, "a");

        assertThat(logs).isEqualTo(produced);
    }

    @Test
    void bookmarksThatDoNotFitPassOverNoRecord() {
        var random = new SplittableRandom(1);
        Map<String, Long> behind = new HashMap<>();
        IntStream.range(0, 5_000).forEach(i -> behind.put("shop-" + i, random.nextLong(1_000_000)));
        String text = new Bookmarks(1_000_000, behind).toText(naming());
        Bookmarks kept = Bookmarks.parse(text, naming());

        assertThat(text).hasSizeLessThan(4_000);
        assertThat(kept.behind()).hasSizeGreaterThan(300);
        behind.forEach((tenant, offset) ->
                assertThat(kept.behind().getOrDefault(tenant, kept.ahead())).isLessThanOrEqualTo(offset));
    }

    private void produce(String tenant, int count) {
        kafka.produce(well, count, tenant + PADDING);
        for (int i = 0; i < count; i++) {
            produced.computeIfAbsent(tenant, _ -> new ArrayList<>()).add(end++);
        }
    }

    private void serve(int steps, String... tenants) {
        for (int i = 0; i < steps; i++) {
            steps(1);
            Arrays.stream(tenants).forEach(tenant -> save(tenant, Integer.MAX_VALUE));
        }
    }

    private void save(String tenant, int most) {
        Queue<Added> line = inWriter.getOrDefault(tenant, new ArrayDeque<>());
        for (int i = 0; i < most && !line.isEmpty(); i++) {
            logs.computeIfAbsent(tenant, _ -> new ArrayList<>()).add(line.element().offset);
            line.remove().result.complete(SAVED);
        }
    }

    private void kill() {
        inWriter.clear();
        start();
    }
}
