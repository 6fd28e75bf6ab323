package io.idgraph.graph.slice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.slice.MutationCursor.Meaning;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MutationCursorTest {
    private static final long KEY = Keys.END - 2;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 127, 128, 20_000})
    void findsRecordsOfAnyLengthAndWhatFollowsThem(int length) {
        byte[] record = new byte[length];
        new SplittableRandom(length).nextBytes(record);
        var out = new ByteWriter();
        Mutations.put(out, Table.PROFILES, KEY, record, 0, length);
        Mutations.setEntry(out, Table.PAIRS, 1, record, record);
        Mutations.moveInIndex(out, 2, 1L << 40, 300);
        Mutations.delete(out, Table.PROFILES, 3);

        var cursor = new MutationCursor(new ByteReader(out.toBytes()));
        assertNext(cursor, Meaning.RESHAPES_PROFILE, KEY);
        assertThat(cursor.record().raw(cursor.record().remaining())).isEqualTo(record);
        assertNext(cursor, Meaning.SETS_ENTRY, 1);
        assertNext(cursor, Meaning.POINTS_AT_HANDLE, 2);
        assertThat(cursor.handle()).isEqualTo(300);
        assertNext(cursor, Meaning.RESHAPES_PROFILE, 3);
        assertThat(cursor.record().hasMore()).isFalse();
        assertThat(cursor.next()).isFalse();
    }

    @Test
    void aWriteSetThatEndsInsideAMutationIsRefused() {
        List<Consumer<ByteWriter>> mutations = List.of(
                out -> Mutations.addToIndex(out, KEY, 1L << 30),
                out -> Mutations.delete(out, Table.IDS, KEY),
                out -> Mutations.put(out, Table.PROFILES, KEY, new byte[200], 0, 200),
                out -> Mutations.moveInIndex(out, KEY, 1, 1L << 20),
                out -> Mutations.setEntry(out, Table.PAIRS, KEY, new byte[5], new byte[130]),
                out -> Mutations.putLookupEntry(out, KEY, KEY, new ByteWriter().i32(7)));
        var all = new ByteWriter();
        List<Integer> ends = new ArrayList<>();
        mutations.forEach(mutation -> ends.add(all.add(mutation).size()));

        for (int end = 1; end <= all.size(); end++) {
            var inLargerArray = new ByteReader(all.array(), 0, end);
            for (ByteReader cut :
                    List.of(inLargerArray, new ByteReader(inLargerArray.fork().raw(end)))) {
                if (ends.contains(end)) {
                    Mutations.checkWriteSet(cut);
                } else {
                    assertThatThrownBy(() -> Mutations.checkWriteSet(cut)).isInstanceOf(MalformedException.class);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, Integer.MAX_VALUE, (1L << 32) + 1})
    void aLengthBeyondTheBytesIsRefused(long length) {
        ByteReader in = Mutations.startRaisingMarks(new ByteWriter(), KEY)
                .varint(length)
                .u8(0)
                .reader();

        assertThatThrownBy(() -> Mutations.checkWriteSet(in)).isInstanceOf(MalformedException.class);
    }

    private static void assertNext(MutationCursor cursor, Meaning meaning, long key) {
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.meaning()).isEqualTo(meaning);
        assertThat(cursor.key()).isEqualTo(key);
    }
}
