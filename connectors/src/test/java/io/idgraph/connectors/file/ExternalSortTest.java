package io.idgraph.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalSortTest {
    private record Entry(long key, String text) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000, 100_000, 100_000_000})
    void givesRecordsByKeyAndThenInTheirOwnOrder(int bufferBytes) throws IOException {
        var random = new Random(bufferBytes);
        var sort = new ExternalSort(bufferBytes);
        for (int count : new int[] {5_000, 0, 1, 3_000}) {
            try (sort) {
                List<Entry> entries = new ArrayList<>();
                for (int i = 0; i < count; i++) {
                    String padding = "x".repeat(random.nextInt(i % 500 == 0 ? 40_000 : 40));
                    entries.add(new Entry(random.nextInt(400) * 0x9E3779B97F4A7C15L, i + padding));
                    sort.add(
                            entries.getLast().key(),
                            new ByteWriter().string(entries.getLast().text()));
                }
                entries.sort(Comparator.comparingLong(Entry::key));

                assertThat(all(sort)).isEqualTo(entries).isEqualTo(all(sort));
            }
        }
    }

    private static List<Entry> all(ExternalSort sort) {
        List<Entry> entries = new ArrayList<>();
        for (ExternalSort.Reader reader = sort.read(); reader.hasNext(); ) {
            entries.add(new Entry(reader.key(), reader.next().string()));
        }
        return entries;
    }
}
