package io.idgraph.graph.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.table.SharedRead.Result;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts a writer's work at chosen steps of a read, on one thread. */
class SharedReadTest {
    private static final Keys KEYS = new Keys(1);
    private static final long KEY = KEYS.profile(1);
    private static final byte[] RECORD = {1, 2, 3, 4, 5};

    private final Memory memory = new Memory();
    private final SequenceLock lock = new SequenceLock();
    private final RecordTable table = new RecordTable(memory, lock);
    private final SharedRead read = new SharedRead();

    @Test
    void aStampHoldsThroughReadsAndPatches() {
        table.put(KEY, RECORD, 0, RECORD.length);
        read.begin(lock.stamp());
        assertThat(table.contains(KEY)).isTrue();
        table.patch(KEY, 4, new byte[] {9}, 0, 1);

        assertThat(table.readShared(KEY, read)).isEqualTo(Result.FOUND);
        assertThat(read.record().raw(5)).containsExactly(1, 2, 3, 4, 9);
        assertThat(table.readShared(KEY + 1, read)).isEqualTo(Result.ABSENT);
    }

    @Test
    void everyOtherWriteOfARecordVoidsIt() {
        List<Consumer<Records>> writes = List.of(
                records -> records.put(KEY, new byte[RECORD.length], 0, RECORD.length),
                records -> records.put(KEY, new byte[100], 0, 100),
                records -> records.put(KEY, new byte[5_000], 0, 5_000),
                records -> records.put(KEY + 1, RECORD, 0, 1),
                records -> records.delete(KEY),
                Records::clear);
        for (Records records : List.of(table, new PagedTable(memory, lock))) {
            for (Consumer<Records> write : writes) {
                records.put(KEY, RECORD, 0, RECORD.length);
                long stamp = lock.stamp();
                write.accept(records);
                assertThat(lock.holds(stamp)).isFalse();
                assertThat(lock.stamp()).isNotEqualTo(stamp);
            }
        }
    }

    @Test
    void soDoesEveryWriteOfASlot() {
        var slots = new SlotTable(memory, lock);
        List<Runnable> writes = List.of(
                () -> slots.add(KEY, 1),
                () -> slots.replace(KEY, 1, 2),
                () -> slots.expect(0, Keys.END, 100_000),
                () -> slots.remove(KEY, 2),
                slots::clear);
        for (Runnable write : writes) {
            read.begin(lock.stamp());
            assertThat(slots.getAllShared(KEY, new LongArrayList(), read)).isTrue();
            write.run();
            assertThat(slots.getAllShared(KEY, new LongArrayList(), read)).isFalse();
        }
    }

    /** A reader that checked only at the end would follow the address, and find this record's length there. */
    @Test
    void anAddressIsNotFollowedOnceTheStampIsVoid() {
        read.begin(lock.stamp());
        table.put(KEY, new byte[1_000], 0, 1_000);
        var counting = new SharedRead() {
            int checks;

            @Override
            boolean holds(SequenceLock asked) {
                checks++;
                return read.holds(asked);
            }
        };

        assertThat(table.readShared(KEY, counting)).isEqualTo(Result.CHANGED);
        assertThat(counting.checks).isEqualTo(1);
        assertThat(counting.copy.array()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aCellThatIsReusedAfterAnyCheckIsNotBelieved(int checksBefore) {
        table.put(KEY, RECORD, 0, RECORD.length);
        var overtaken = new SharedRead() {
            int checks;

            @Override
            boolean holds(SequenceLock asked) {
                boolean held = super.holds(asked);
                if (++checks == checksBefore) {
                    table.clear();
                    fillFreeBlocksWithOnes();
                }
                return held;
            }
        };
        overtaken.begin(lock.stamp());

        assertThat(table.readShared(KEY, overtaken)).isEqualTo(Result.CHANGED);
        assertThat(overtaken.copy.array().length).isLessThan(CellStack.LARGEST_BYTES);
    }

    @Test
    void aSearchOfAFreedSegmentEndsWithinItsPages() {
        var segment = new TableSegment(memory, 0, 0);
        long pooled = memory.pooledBytes();
        segment.free(memory);
        assertThat(memory.pooledBytes()).isEqualTo(pooled);
        fillFreeBlocksWithOnes();

        var values = new LongArrayList();
        segment.addValuesTo(values, Keys.END - 1);

        assertThat(values.size()).isEqualTo(segment.bytes() / Group.BYTES * Group.ENTRIES);
    }

    private void fillFreeBlocksWithOnes() {
        byte[] ones = new byte[Memory.SMALLEST_BLOCK_BYTES];
        Arrays.fill(ones, (byte) -1);
        for (int block = 0; block < Memory.PAGE_BYTES / ones.length; block++) {
            Native.write(memory.allocate(ones.length), ones, 0, ones.length);
        }
    }
}
