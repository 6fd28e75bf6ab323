package io.idgraph.graph.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotTableTest {
    private final Memory memory = new Memory();
    private final SlotTable table = new SlotTable(memory);
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest(name = "{0} keys within 2^{1}")
    @CsvSource({"3, 48, 3000", "200, 48, 20000", "60000, 48, 150000", "60000, 36, 150000"})
    void behavesLikeAMapOfLists(int keyCount, int rangeBits, int steps) {
        long[] keys =
                random.longs(keyCount, Keys.END - (1L << rangeBits), Keys.END).toArray();
        keys[0] = 0;
        keys[1] = Keys.END - 1;
        Map<Long, List<Long>> expected = new TreeMap<>();
        for (int removalsInTen : new int[] {2, 9}) {
            for (int step = 0; step < steps; step++) {
                long key = keys[random.nextInt(keyCount)];
                change(key, expected.computeIfAbsent(key, _ -> new ArrayList<>()), removalsInTen);
            }
            assertHolds(expected);
        }
    }

    @Test
    void takesAboutTwentyBytesAnEntryAtEverySizeAndShrinksAgain() {
        long[] keys = random.longs(400_000, 0, Keys.END).toArray();
        for (int i = 1; i <= keys.length; i++) {
            table.add(keys[i - 1], i);
            if (i >= 10_000 && i % 1000 == 0) {
                assertThat(table.bytes()).isLessThan(24L * i);
            }
        }
        long fullBytes = table.bytes();
        for (int i = 1; i <= keys.length; i++) {
            table.remove(keys[i - 1], i);
        }
        assertThat(table.bytes()).isLessThan(fullBytes / 100).isEqualTo(memory.usedBytes());
        table.clear();
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void staysDenseWhenOnlyTwoNarrowRangesArriveInOrder() {
        for (long first : new long[] {Keys.END / 7, Keys.END / 3}) {
            random.longs(100_000, first, first + Keys.END / 500).sorted().forEach(key -> table.add(key, 1));
        }
        assertThat(table.bytes()).isLessThan(24 * table.size());
    }

    @Test
    void doesNotGrowAgainForEntriesThatItWasToldToExpect() {
        long from = Keys.END / 5;
        long to = from + Keys.END / 40;
        table.add(from, 7);
        table.expect(from, to, 100_000);
        long bytes = table.bytes();
        random.longs(100_000, from + 1, to).forEach(key -> table.add(key, 1));
        assertThat(table.bytes()).isEqualTo(bytes).isLessThan(25 * table.size());
        assertThat(table.get(from)).isEqualTo(7);
    }

    @Test
    void refusesAValueThatDoesNotFit() {
        assertThatIllegalArgumentException().isThrownBy(() -> table.add(1, SlotTable.VALUE_END));
    }

    private void change(long key, List<Long> values, int removalsInTen) {
        long value = random.nextBoolean() ? random.nextLong(3) : SlotTable.VALUE_END - 1 - random.nextLong(3);
        if (random.nextInt(10) < removalsInTen) {
            long doomed = values.isEmpty() || random.nextInt(4) == 0 ? value : values.getFirst();
            table.remove(key, doomed);
            values.remove(Long.valueOf(doomed));
        } else if (!values.isEmpty() && random.nextInt(4) == 0) {
            assertThat(table.replace(key, values.removeFirst(), value)).isTrue();
            values.add(value);
        } else {
            table.add(key, value);
            values.add(value);
        }
    }

    private void assertHolds(Map<Long, List<Long>> expected) {
        expected.values().removeIf(List::isEmpty);
        expected.values().forEach(values -> values.sort(null));
        Map<Long, List<Long>> found = new TreeMap<>();
        LongArrayList values = new LongArrayList();
        for (long key : expected.keySet()) {
            table.getAll(key, values);
            found.put(key, values.longStream().sorted().boxed().toList());
        }
        assertThat(found).isEqualTo(expected);
        assertThat(walk()).isEqualTo(expected);
        assertThat(table.size())
                .isEqualTo(expected.values().stream().mapToInt(List::size).sum());
    }

    private Map<Long, List<Long>> walk() {
        Map<Long, List<Long>> walked = new TreeMap<>();
        Entries entries = new Entries();
        for (long cursor = 0; cursor < Keys.END; entries.clear()) {
            long next = table.collect(cursor, Keys.END, 1000, entries);
            entries.sort();
            if (entries.size() > 0) {
                assertThat(entries.key(0)).isGreaterThanOrEqualTo(cursor);
                assertThat(entries.key(entries.size() - 1)).isLessThan(next);
            }
            for (int i = 0; i < entries.size(); i++) {
                walked.computeIfAbsent(entries.key(i), _ -> new ArrayList<>()).add(entries.value(i));
            }
            cursor = next;
        }
        return walked;
    }
}
