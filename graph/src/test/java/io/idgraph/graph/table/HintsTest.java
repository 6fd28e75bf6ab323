package io.idgraph.graph.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HintsTest {
    private static final Keys KEYS = new Keys(1);

    private final Memory memory = new Memory();
    private final SplittableRandom random = new SplittableRandom(1);

    /** The tables have the same keys, and swell and shrink in turns, so each gets the blocks that the other had. */
    @Test
    void aHintLeadsOnlyToARecordThatItsTableHoldsNow() {
        List<RecordTable> tables = List.of(new RecordTable(memory), new RecordTable(memory));
        List<Map<Long, byte[]>> expected = List.of(new HashMap<>(), new HashMap<>());
        int followed = 0;
        for (int step = 0; step < 400_000; step++) {
            int which = random.nextInt(2);
            RecordTable table = tables.get(which);
            int number = random.nextInt(300);
            long key = KEYS.profile(number);

            long hinted = table.followHint(hashOf(number));
            if (hinted != RecordTable.NO_KEY) {
                var record = new ByteWriter();
                table.read(hinted, record);
                assertThat(record.toBytes()).isEqualTo(expected.get(which).get(hinted));
                followed++;
            }

            if (step / 4_000 % 2 == which) {
                byte[] record = new byte[random.nextBoolean() ? 100 : 200];
                random.nextBytes(record);
                table.put(key, record, 0, record.length);
                expected.get(which).put(key, record);
                if (random.nextBoolean()) {
                    table.hint(hashOf(number), key);
                }
            } else if (random.nextInt(10_000) == 0) {
                table.clear();
                expected.get(which).clear();
            } else {
                table.delete(key);
                expected.get(which).remove(key);
            }
        }
        assertThat(followed).isGreaterThan(50_000);
    }

    @Test
    void theTableGrowsToHoldTheLinksThatAreRepeated() {
        RecordTable table = tableOf(100_000);
        long before = memory.usedBytes();

        repeatLinks(table, 20_000, 400_000);

        assertThat(repeatLinks(table, 20_000, 100_000)).isGreaterThan(90_000);
        assertThat(memory.usedBytes() - before).isBetween(20_000L * 16, memory.usedBytes() / 16);
        table.clear();
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void itStaysSmallForFewLinks() {
        RecordTable table = tableOf(100_000);
        long before = memory.usedBytes();

        assertThat(repeatLinks(table, 100, 100_000)).isGreaterThan(99_000);

        assertThat(memory.usedBytes() - before).isEqualTo(Memory.PAGE_BYTES);
    }

    private RecordTable tableOf(int records) {
        var table = new RecordTable(memory);
        for (int number = 0; number < records; number++) {
            table.put(KEYS.profile(number), new byte[200], 0, 200);
        }
        return table;
    }

    /** Returns how many had a hint. */
    private long repeatLinks(RecordTable table, int links, int events) {
        long before = memory.hints().hits();
        random.ints(events, 0, links).forEach(number -> {
            if (table.followHint(hashOf(number)) == KEYS.profile(number)) {
                memory.hints().countHit();
            } else {
                memory.hints().countMiss();
                table.hint(hashOf(number), KEYS.profile(number));
            }
        });
        return memory.hints().hits() - before;
    }

    private static long hashOf(int number) {
        return new SplittableRandom(number).nextLong();
    }
}
