package io.idgraph.graph.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RepeatCacheTest {
    private static final Keys KEYS = new Keys(1);

    private final Memory memory = new Memory();
    private final SplittableRandom random = new SplittableRandom(1);
    private final RepeatCache.Entry entry = new RepeatCache.Entry();

    /** The tables have the same keys, and swell and shrink in turns, so each gets the blocks that the other had. */
    @Test
    void anEntryIsFoundOnlyInItsTableAndWhileItsRecordIsUnchanged() {
        tableOf(2_000); // Gives the cache room to grow in between.
        List<RecordTable> tables = List.of(new RecordTable(memory), new RecordTable(memory));
        List<Map<Long, byte[]>> expected = List.of(new HashMap<>(), new HashMap<>());
        List<Map<Long, Integer>> rememberedAt = List.of(new HashMap<>(), new HashMap<>());
        int found = 0;
        for (int step = 0; step < 400_000; step++) {
            int which = random.nextInt(2);
            RecordTable table = tables.get(which);
            int number = random.nextInt(300);
            long key = KEYS.profile(number);

            if (find(table, number)) {
                assertThat(entry.key).isEqualTo(key);
                assertThat(entry.record.toBytes()).isEqualTo(expected.get(which).get(key));
                assertThat((int) entry.members)
                        .isEqualTo(rememberedAt.get(which).get(key));
                found++;
            } else {
                memory.repeats().countMiss();
            }

            rememberedAt.get(which).remove(key);
            if (step / 4_000 % 2 == which) {
                byte[] record = new byte[random.nextBoolean() ? 100 : 200];
                random.nextBytes(record);
                table.put(key, record, 0, record.length);
                expected.get(which).put(key, record);
                if (random.nextBoolean()) {
                    remember(table, number, step);
                    rememberedAt.get(which).put(key, step);
                }
            } else if (random.nextInt(10_000) == 0) {
                table.clear();
                expected.get(which).clear();
            } else {
                table.delete(key);
                expected.get(which).remove(key);
            }
        }
        assertThat(found).isGreaterThan(50_000);
    }

    /** A key's generation lies elsewhere in a larger cache, where it has not risen. */
    @Test
    void growingRevivesNoEntry() {
        RecordTable table = tableOf(100_000);
        for (int number = 0; memory.repeats().misses() < 50_000; number++) {
            memory.repeats().countMiss();
            remember(table, number, 0);
            table.put(KEYS.profile(number), new byte[200], 0, 200);
            for (int earlier = Math.max(0, number - 50); earlier <= number; earlier++) {
                assertThat(find(table, earlier)).isFalse();
            }
        }
    }

    @Test
    void aLinkNeedsBothHashes() {
        RecordTable table = tableOf(1);
        remember(table, 0, 0);

        assertThat(table.findRepeat(hashOf(0), hashOf(-1), entry)).isTrue();
        assertThat(table.findRepeat(hashOf(0) ^ 1, hashOf(-1), entry)).isFalse();
        assertThat(table.findRepeat(hashOf(0), hashOf(-1) ^ 2, entry)).isFalse();
    }

    @Test
    void theTableGrowsToHoldTheLinksThatAreRepeated() {
        RecordTable table = tableOf(100_000);
        long before = memory.usedBytes();

        repeatLinks(table, 20_000, 400_000);

        assertThat(repeatLinks(table, 20_000, 100_000)).isGreaterThan(90_000);
        assertThat(memory.usedBytes() - before).isBetween(20_000L * 32, memory.usedBytes() / 8);
        table.clear();
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void itStaysSmallForFewLinks() {
        RecordTable table = tableOf(100_000);
        long before = memory.usedBytes();

        assertThat(repeatLinks(table, 100, 100_000)).isGreaterThan(98_000);

        assertThat(memory.usedBytes() - before).isLessThanOrEqualTo(2 * Memory.PAGE_BYTES);
    }

    private RecordTable tableOf(int records) {
        var table = new RecordTable(memory);
        for (int number = 0; number < records; number++) {
            table.put(KEYS.profile(number), new byte[200], 0, 200);
        }
        return table;
    }

    /** Returns how many were known. */
    private long repeatLinks(RecordTable table, int links, int events) {
        long before = memory.repeats().hits();
        random.ints(events, 0, links).forEach(number -> {
            if (find(table, number)) {
                memory.repeats().countHit();
            } else {
                memory.repeats().countMiss();
                remember(table, number, 0);
            }
        });
        return memory.repeats().hits() - before;
    }

    private boolean find(RecordTable table, int number) {
        return table.findRepeat(hashOf(number), hashOf(~number), entry);
    }

    private void remember(RecordTable table, int number, long members) {
        entry.key = KEYS.profile(number);
        entry.members = members;
        table.rememberRepeat(hashOf(number), hashOf(~number), 0, entry);
    }

    private static long hashOf(int number) {
        return new SplittableRandom(number).nextLong();
    }
}
