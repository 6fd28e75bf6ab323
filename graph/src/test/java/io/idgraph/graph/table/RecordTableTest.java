package io.idgraph.graph.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordTableTest {
    private final Keys keys = new Keys(5);
    private final Memory memory = new Memory();
    private final RecordTable table = new RecordTable(memory);
    private final SplittableRandom random = new SplittableRandom(2);

    @ParameterizedTest(name = "{0} records of up to {1} bytes")
    @CsvSource({"10, 9000", "3000, 3000", "30000, 40"})
    void behavesLikeAMap(int records, int longest) {
        Map<Long, byte[]> expected = new HashMap<>();
        for (int step = 0; step < 60_000; step++) {
            long key = keys.profile(random.nextInt(records));
            byte[] old = expected.get(key);
            assertThat(read(key)).isEqualTo(old);
            int choice = random.nextInt(5);
            if (choice == 0) {
                table.delete(key);
                expected.remove(key);
            } else if (choice == 1 && old != null && old.length > 0) {
                int at = random.nextInt(old.length);
                int length = 1 + random.nextInt(old.length - at);
                Arrays.fill(old, at, at + length, (byte) step);
                table.patch(key, at, old, at, length);
            } else {
                byte[] record = new byte[random.nextInt(longest)];
                random.nextBytes(record);
                table.put(key, record, 0, record.length);
                expected.put(key, record);
            }
        }
        expected.forEach((key, record) -> assertThat(read(key)).isEqualTo(record));
        assertThat(table.size()).isEqualTo(expected.size());
        assertThat(table.bytes()).isEqualTo(memory.usedBytes());
        table.clear();
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void recallsNoPlaceThatARecordHasLeft() {
        Map<Long, byte[]> expected = new HashMap<>();
        var other = new RecordTable(memory);
        for (int round = 0; round < 500; round++) {
            long[] touched =
                    random.longs(Prefetch.KEYS_MAX, 0, 200).map(keys::profile).toArray();
            table.touch(touched, touched.length);
            if (round % 10 == 0) {
                other.touch(touched, touched.length);
            }
            for (int i = 0; i < touched.length; i++) {
                table.recall(i);
                assertThat(read(touched[i])).isEqualTo(expected.get(touched[i]));
                // All leave one size together, so that others are moved into their holes.
                byte[] record = new byte[8 + round / 5 % 2 * 8];
                random.nextBytes(record);
                if (random.nextInt(8) == 0) {
                    table.delete(touched[i]);
                    expected.remove(touched[i]);
                } else {
                    table.put(touched[i], record, 0, record.length);
                    expected.put(touched[i], record);
                }
            }
        }
    }

    @Test
    void leavesNoHolesWhenAllRecordsGrowTogether() {
        int records = 30_000;
        for (int length = 40; length <= 200; length += 40) {
            for (int i = 0; i < records; i++) {
                table.put(keys.profile(i * 7919L % records), new byte[length], 0, length);
            }
        }
        assertThat(memory.pooledBytes()).isLessThan(records * 200L * 12 / 10);
    }

    @Test
    void keepsALiveRecordAsItIsAndCountsIt() {
        LargeRecord live = new LargeRecord() {
            @Override
            public void writeTo(ByteWriter out) {
                out.u8(7);
            }

            @Override
            public long bytes() {
                return 3 << 20;
            }

            @Override
            public long packedBytes() {
                return 1 << 20;
            }

            @Override
            public long reservedBytes() {
                return 0;
            }
        };
        table.put(1, new byte[3], 0, 3);
        table.put(1, live);
        assertThat(table.live(1)).isSameAs(live);
        assertThat(read(1)).containsExactly(7);
        assertThat(memory.usedBytes()).isGreaterThan(1 << 20);

        table.put(1, new byte[3], 0, 3);
        assertThat(table.live(1)).isNull();
        assertThat(memory.usedBytes()).isLessThan(1000);
    }

    @Test
    void neverPatchesOutsideARecord() {
        table.put(1, new byte[3], 0, 3);
        assertThatIndexOutOfBoundsException().isThrownBy(() -> table.patch(1, 2, new byte[2], 0, 2));
        assertThatIllegalStateException().isThrownBy(() -> table.patch(2, 0, new byte[1], 0, 1));
    }

    @Test
    void consecutiveHandlesGetDistinctKeysAndEvenPoints() {
        long[] profileKeys =
                LongStream.range(0, 64_000).map(i -> keys.profile(2 * i)).toArray();
        int[] perSixteenth = new int[16];
        LongStream.of(profileKeys).distinct().forEach(key -> perSixteenth[(int) (Keys.point(key) >>> 28)]++);
        assertThat(Arrays.stream(perSixteenth).sum()).isEqualTo(profileKeys.length);
        assertThat(Arrays.stream(perSixteenth)).allMatch(count -> Math.abs(count - 4000) < 300);
    }

    private byte[] read(long key) {
        ByteWriter out = new ByteWriter();
        return table.read(key, out) ? out.toBytes() : null;
    }
}
