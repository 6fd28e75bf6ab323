package io.idgraph.graph.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class PagedTableTest {
    private final Memory memory = new Memory();
    private final PagedTable table = new PagedTable(memory);

    /** The narrower the keys' range, the more often pages split, and in the narrowest they overflow. */
    @ParameterizedTest
    @ValueSource(ints = {48, 38, 30, 12})
    void behavesLikeAMap(int keyBits) {
        Random random = new Random(keyBits);
        long base = keyBits == Keys.BITS ? 0 : Keys.END - (3L << keyBits);
        NavigableMap<Long, byte[]> expected = new TreeMap<>();
        for (int step = 0; step < 60_000; step++) {
            long fresh = base + random.nextLong(1L << keyBits);
            Long known = random.nextInt(3) == 0 ? expected.ceilingKey(fresh) : null;
            long key = known == null ? fresh : known;
            assertThat(read(key)).isEqualTo(expected.get(key));
            if (random.nextInt(6) == 0) {
                table.delete(key);
                expected.remove(key);
            } else {
                byte[] record = new byte[random.nextInt(200) == 0 ? 300 : random.nextInt(30)];
                random.nextBytes(record);
                table.put(key, record, 0, record.length);
                expected.put(key, record);
            }
            if (step % 3_000 == 0) {
                assertThat(keysIn(fresh, Keys.END, 1 + random.nextInt(500)))
                        .isEqualTo(List.copyOf(expected.tailMap(fresh).keySet()));
                assertThat(keysIn(0, fresh, 1 + random.nextInt(500)))
                        .isEqualTo(List.copyOf(expected.headMap(fresh).keySet()));
            }
        }
        assertThat(table.size()).isEqualTo(expected.size());
        expected.forEach((key, record) -> assertThat(read(key)).isEqualTo(record));
        table.clear();
        assertThat(memory.usedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLookupEntryTakesUnder30BytesInEitherOrderOfArrival(boolean sorted) {
        long[] keys = new Random(1).longs(400_000, 0, Keys.END / 64).toArray();
        if (sorted) {
            Arrays.sort(keys);
        }
        byte[] entry = new byte[20];
        for (long key : keys) {
            table.put(key, entry, 0, entry.length);
        }

        assertThat(table.bytes()).isLessThan(30L * keys.length);
        table.clear();
    }

    private byte[] read(long key) {
        ByteWriter out = new ByteWriter();
        return table.read(key, out) ? out.toBytes() : null;
    }

    private List<Long> keysIn(long from, long to, int count) {
        Entries found = new Entries();
        for (long cursor = from; cursor < to; ) {
            long next = table.collect(cursor, to, count, found);
            assertThat(next).isGreaterThan(cursor).isLessThanOrEqualTo(to);
            cursor = next;
        }
        return IntStream.range(0, found.size()).mapToObj(found::key).sorted().toList();
    }
}
