package io.idgraph.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.write.request.MultiTenantBatch;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.slice.RangeDigest;
import io.idgraph.graph.table.Keys;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many tenants' parts of mixed batches, as the scheduler runs them in rows. */
class RowsTest {
    private static final int TENANTS = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private long now = 1_767_225_600_000L;

    @Test
    void resultsAndRecordsDoNotDependOnHowManyBatchesWait() {
        LoneShard prompt = withTenants(ShardSettings.defaults());
        List<LoneShard> lagging = List.of(withTenants(ShardSettings.defaults()), withTenants(ShardSettings.tiny()));
        for (int round = 1; round <= 12; round++) {
            List<byte[]> entries =
                    Stream.generate(() -> prompt.entryOf(parts())).limit(round).toList();
            List<String> expected = new ArrayList<>();
            entries.forEach(entry -> expected.addAll(outcomesOf(prompt.run(entry))));
            for (LoneShard replica : lagging) {
                assertThat(outcomesOf(replica.run(entries.toArray(byte[][]::new))))
                        .isEqualTo(expected);
                assertThat(digestsOf(replica)).isEqualTo(digestsOf(prompt));
            }
        }
        assertThat(prompt.memory.repeats().hits()).isGreaterThan(1_000);
    }

    @Test
    void batchesOfOneEntryRunTogetherWithTheSameResults() {
        LoneShard single = withTenants(ShardSettings.defaults());
        List<LoneShard> joining = List.of(withTenants(ShardSettings.defaults()), withTenants(ShardSettings.tiny()));
        for (int round = 2; round <= 8; round++) {
            List<byte[]> entries = new ArrayList<>(
                    Stream.generate(() -> single.entryOf(parts())).limit(round).toList());
            entries.add(1, entries.getFirst()); // A second copy.
            List<String> expected = new ArrayList<>();
            entries.forEach(entry -> expected.addAll(outcomesOf(single.run(entry))));

            for (LoneShard replica : joining) {
                assertThat(outcomesOf(replica.run(LoneShard.together(entries)))).isEqualTo(expected);
                assertThat(digestsOfRecords(replica)).isEqualTo(digestsOfRecords(single));
            }
            assertThat(digestsOf(joining.getLast()))
                    .isEqualTo(digestsOf(joining.getFirst()))
                    .isNotEqualTo(digestsOf(single));
        }
    }

    @Test
    void anEntryOfAnEarlierReleaseMakesTheSameLogAsItDid() {
        LoneShard single = withTenants(ShardSettings.defaults());
        LoneShard replaying = withTenants(ShardSettings.defaults());
        List<byte[]> entries = List.of(single.entryOf(parts()), single.entryOf(parts()));
        byte[] old = LoneShard.together(entries);
        old[0] = 4;

        entries.forEach(single::run);
        replaying.run(old);

        assertThat(digestsOf(replaying)).isEqualTo(digestsOf(single));
    }

    @Test
    void aCheckpointBetweenTurnsKeepsThePartsThatWait() {
        LoneShard original = withTenants(ShardSettings.tiny());
        CompletableFuture<?> first = original.commit(original.entryOf(parts()));
        CompletableFuture<?> second =
                original.commit(LoneShard.together(List.of(original.entryOf(parts()), original.entryOf(parts()))));
        List<List<Long>> restored = new ArrayList<>();
        for (int turn = 0; original.takeTurn(); turn++) {
            if (turn % 25 == 0) {
                restored.add(digestsOf(restoredFrom(original)));
            }
        }
        assertThat(List.of(first, second)).allMatch(CompletableFuture::isDone);
        assertThat(restored).hasSizeGreaterThan(5).containsOnly(digestsOf(original));
    }

    @Test
    void aPartOfAnUnknownTenantIsDeclinedInItsPlace() {
        LoneShard replica = withTenants(ShardSettings.defaults());
        Map<Integer, List<Event>> parts = new LinkedHashMap<>();
        parts.put(TENANTS + 1, List.of(event()));
        parts.put(1, List.of(event(), event()));

        var results =
                new ByteReader((byte[]) replica.run(replica.entryOf(parts)).getFirst());

        assertThat(results.constant(MultiTenantBatch.Fate.values())).isEqualTo(MultiTenantBatch.Fate.DECLINED);
        assertThat(results.constant(MultiTenantBatch.Fate.values())).isEqualTo(MultiTenantBatch.Fate.SAVED);
        assertThat(Outcomes.read(results).count()).isEqualTo(2);
        assertThat(results.hasMore()).isFalse();
    }

    /** The results' bytes also show where a turn ended. */
    private static List<String> outcomesOf(List<Object> results) {
        List<String> all = new ArrayList<>();
        for (Object result : results) {
            for (var in = new ByteReader((byte[]) result); in.hasMore(); ) {
                assertThat(in.constant(MultiTenantBatch.Fate.values())).isEqualTo(MultiTenantBatch.Fate.SAVED);
                Outcomes part = Outcomes.read(in);
                IntStream.range(0, part.count())
                        .forEach(i -> all.add(part.position(i) + " " + part.status(i) + part.held(i)));
            }
        }
        return all;
    }

    private static LoneShard withTenants(ShardSettings settings) {
        var replica = new LoneShard(settings);
        IntStream.rangeClosed(1, TENANTS).forEach(replica::create);
        return replica;
    }

    private static LoneShard restoredFrom(LoneShard original) {
        var copy = new LoneShard(ShardSettings.defaults());
        Snapshot snapshot = original.shard.snapshot();
        for (byte[] chunk = snapshot.next(); chunk != null; chunk = snapshot.next()) {
            copy.shard.restore(chunk);
        }
        snapshot.close();
        copy.start();
        copy.run();
        return copy;
    }

    /** Of each tenant's records, home and log. */
    private static List<Long> digestsOf(LoneShard replica) {
        List<Long> digests = digestsOfRecords(replica);
        replica.shard
                .tenants()
                .forEach(tenant ->
                        digests.add(tenant.ownership().require().chain().digest()));
        return digests;
    }

    private static List<Long> digestsOfRecords(LoneShard replica) {
        List<Long> digests = new ArrayList<>();
        for (TenantReplica tenant : replica.shard.tenants()) {
            var digest = new RangeDigest();
            digest.add(tenant.slice().records(), 0, Keys.END);
            tenant.ownership().require().rules().forEachChunkBesideGiants(digest::add);
            digests.add(digest.value());
        }
        return digests;
    }

    /** The first tenants have more events than a look-ahead holds, and most have one or two. */
    private Map<Integer, List<Event>> parts() {
        Map<Integer, List<Event>> parts = new LinkedHashMap<>();
        for (int i = 0; i < 400; i++) {
            int tenant = 1 + (int) (Math.pow(random.nextDouble(), 4) * TENANTS);
            parts.computeIfAbsent(tenant, _ -> new ArrayList<>()).add(event());
        }
        return parts;
    }

    private Event event() {
        int person = random.nextInt(10);
        return new Event(
                random.nextInt(30) == 0 ? Op.UNLINK : Op.LINK,
                "e" + now,
                now++,
                List.of(
                        Identifier.of("login:user" + person),
                        Identifier.of("cookie:k" + (2 * person + random.nextInt(3)))));
    }
}
