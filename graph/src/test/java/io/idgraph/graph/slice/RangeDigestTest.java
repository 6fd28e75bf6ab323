package io.idgraph.graph.slice;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each range costs a command in the log, so their number decides how long a comparison takes. */
class RangeDigestTest {
    private static final int RECORDS_PER_RANGE = 512;

    private final Keys keys = new Keys(1);

    /** An ordinary slice, which takes any bytes for a profile. */
    private final Slice giants = new Slice(keys, new Memory());

    @AfterEach
    void close() {
        giants.close();
    }

    /** A home keeps fast senders' times, floors, expired identifiers' hashes and recent links there. */
    @ParameterizedTest
    @EnumSource(names = {"IDS", "PAIRS", "OPS", "HELD"})
    void theSmallRecordsBesideGiantsShareRanges(Table table) {
        fill(table, 20 * RECORDS_PER_RANGE);

        assertThat(ranges()).isBetween(2, 40);
    }

    @Test
    void aRangeHasAboutOneGiant() {
        fill(Table.PROFILES, 100);

        assertThat(ranges()).isBetween(50, 100);
    }

    private void fill(Table table, int records) {
        for (int i = 0; i < records; i++) {
            giants.putRecord(table, keys.id(i), new byte[16], 0, 16);
        }
    }

    private int ranges() {
        int ranges = 0;
        for (long key = 0; key < Keys.END; ranges++) {
            key = RangeDigest.endOfGiantsRange(giants, key, RECORDS_PER_RANGE);
        }
        return ranges;
    }
}
