package io.idgraph.graph.slice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.OpHash;
import io.idgraph.graph.table.RecordView;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceTest {
    private final Keys keys = new Keys(9);
    private final Memory memory = new Memory();
    private final Slice slice = new Slice(keys, memory);
    private final SplittableRandom random = new SplittableRandom(3);

    @ParameterizedTest(name = "{0} keys")
    @CsvSource({"5, 40", "25000, 80000"})
    void eachScanShowsTheMomentItWasOpenedWhileWritesGoOn(int keyCount, int writes) {
        writeAtRandom(slice, keyCount, writes);
        var atFirst = SliceContent.of(slice);
        Scan first = slice.scan();
        Slice firstCopy = new Slice(keys, memory);
        firstCopy.apply(first.next());
        writeAtRandom(slice, keyCount, writes / 20);

        var atSecond = SliceContent.of(slice);
        Scan second = slice.scan();
        Slice secondCopy = new Slice(keys, memory);
        ByteWriter drop = new ByteWriter();
        Mutations.dropRange(drop, Keys.END / 3, Keys.END / 3 + Keys.END / 20);
        slice.apply(drop.toBytes());
        while (copyChunk(first, firstCopy) || copyChunk(second, secondCopy)) {
            copyChunk(second, secondCopy);
            writeAtRandom(slice, keyCount, writes / 40);
        }

        assertThat(SliceContent.of(firstCopy)).isEqualTo(atFirst);
        assertThat(SliceContent.of(secondCopy)).isEqualTo(atSecond).isNotEqualTo(atFirst);
        assertThat(memory.usedBytes()).isEqualTo(slice.bytes() + firstCopy.bytes() + secondCopy.bytes());
    }

    /** Only a record's start is read at first. The two middle heads end at that point, and just after it. */
    @ParameterizedTest
    @CsvSource({"2, 1", "13, 13", "12, 14", "63, 255"})
    void marksRiseThroughoutAHeadOfAnyLength(int members, int edges) {
        byte[] expected = new byte[40 * members + 8 * edges];
        random.nextBytes(expected);
        expected[0] = (byte) (0x40 + members);
        expected[1] = (byte) edges;
        slice.putProfile(2, expected, 0, expected.length);
        var marks = new ByteWriter();
        Marks.write((1L << 47) - 1, new int[] {0, members - 1}, 2, false, marks);

        slice.apply(Mutations.startRaisingMarks(new ByteWriter(), keys.profile(2))
                .nested(marks.reader())
                .toBytes());

        var stored = new ByteWriter();
        assertThat(slice.readProfileAt(keys.profile(2), stored)).isTrue();
        assertThat(stored.toBytes()).isNotEqualTo(expected);
        Marks.raise(new RecordView().of(expected, 0, expected.length), marks.reader());
        assertThat(stored.toBytes()).isEqualTo(expected);
    }

    @Test
    void lookupEntriesOfEarlierReleasesAreTheSameAsNewOnes() {
        byte[][] names = {{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, {1, 2, 3, 4, 5, 7, 7, 8, 9, 10}};
        var old = new ByteWriter();
        ByteWriter bucket = new ByteWriter()
                .blob(names[0])
                .blob(new byte[] {1})
                .blob(names[1])
                .blob(new byte[] {2});
        Mutations.put(old, Table.LOOKUP, 70, bucket.array(), 0, bucket.size());
        Mutations.put(old, Table.LOOKUP, 71, bucket.array(), 0, bucket.size());
        Mutations.setEntry(old, Table.LOOKUP, 70, names[0], new byte[] {3});
        Mutations.setEntry(old, Table.LOOKUP, 71, names[0], null);
        slice.apply(old.reader());

        var current = new ByteWriter();
        Mutations.putLookupEntry(current, 70, 0x07_05_04_03_02_01L, new ByteWriter().u8(2));
        Mutations.putLookupEntry(current, 70, 0x06_05_04_03_02_01L, new ByteWriter().u8(1));
        Mutations.putLookupEntry(current, 70, 0x06_05_04_03_02_01L, new ByteWriter().u8(3));
        Mutations.putLookupEntry(current, 71, 0x07_05_04_03_02_01L, new ByteWriter().u8(2));
        var fresh = new Slice(keys, memory);
        fresh.apply(current.reader());

        assertThat(SliceContent.of(slice)).isEqualTo(SliceContent.of(fresh));
        assertThat(slice.lookupEntry(70, new byte[] {1, 2, 3, 4, 5, 6})).containsExactly(3);
        assertThat(slice.lookupEntry(70, new byte[] {1, 2, 3, 4, 5, 7})).containsExactly(2);
        assertThat(slice.lookupEntry(71, new byte[] {1, 2, 3, 4, 5, 6})).isNull();
    }

    /** Half of the keys crowd into a range this wide, and half into a wide one elsewhere. */
    @ParameterizedTest
    @CsvSource({"46", "36", "24", "12"})
    void aScanOfCrowdedKeysIsWholeAndInSmallChunksWhilePagesSplit(int keyBits) {
        Runnable addOne = () -> {
            long key = random.nextBoolean() ? random.nextLong(1L << 40) : Keys.END / 2 + random.nextLong(1L << keyBits);
            byte[] value = new byte[random.nextInt(100) == 0 ? 300 : 8];
            random.nextBytes(value);
            slice.setEntry(Table.LOOKUP, key, new byte[1], value);
            slice.addToIndex(key, random.nextInt(1000));
        };
        IntStream.range(0, 60_000).forEach(_ -> addOne.run());
        var atFirst = SliceContent.of(slice);
        Scan scan = slice.scan();
        Slice copy = new Slice(keys, memory);

        for (byte[] chunk; (chunk = scan.next()) != null; ) {
            assertThat(chunk.length).isLessThan(300_000);
            copy.apply(chunk);
            IntStream.range(0, 300).forEach(_ -> addOne.run());
        }

        assertThat(SliceContent.of(copy).equals(atFirst)).isTrue();
    }

    @Test
    void anAnnouncementOfFarTooManyRecordsTakesLittleMemory() {
        ByteWriter damaged = new ByteWriter();
        Mutations.expect(damaged, Table.INDEX, 0, Keys.END, 100_000_000);
        slice.apply(damaged.toBytes());
        assertThat(memory.pooledBytes()).isLessThan(16 << 20);
    }

    @Test
    void aScanFailsRatherThanEndsEarlyWhenItsSliceIsClosed() {
        writeAtRandom(slice, 10, 100);
        Scan scan = slice.scan();
        writeAtRandom(slice, 10, 100);
        slice.close();
        assertThatIllegalStateException().isThrownBy(scan::next);
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void aCopiedAndDroppedRangeEndsUpInExactlyOneSlice() {
        writeAtRandom(slice, 10_000, 30_000);
        var whole = SliceContent.of(slice);
        long wholeBytes = slice.bytes();
        long from = Keys.END / 10;
        ByteWriter range = new ByteWriter();
        ByteWriter drop = new ByteWriter();
        slice.copyRangeTo(range, from, Keys.END, Integer.MAX_VALUE);
        Mutations.dropRange(drop, from, Keys.END);
        Slice receiver = new Slice(keys, memory);
        receiver.apply(range.toBytes());
        slice.apply(drop.toBytes());

        var joined = SliceContent.of(slice);
        assertThat(joined.keySet()).allMatch(place -> place.key() < from);
        assertThat(SliceContent.of(receiver).keySet()).allMatch(place -> place.key() >= from);
        joined.putAll(SliceContent.of(receiver));
        assertThat(joined).isEqualTo(whole);
        assertThat(slice.bytes()).isLessThan(wholeBytes / 3);
    }

    @Test
    void blindWritesToAScratchSliceHaveTheSameEffectAsDirectOnes() {
        Slice direct = new Slice(keys, memory);
        ScratchSlice scratch = new ScratchSlice(keys, memory, 0, 64);
        for (Slice target : List.of(slice, direct)) {
            target.addToIndex(1, 2);
            target.addToIndex(1, 2);
            target.putPair(7, new byte[] {1}, new byte[] {1});
            target.putProfile(2, new byte[5], 0, 5);
        }
        for (Slice target : List.of(scratch, direct)) {
            target.moveInIndex(1, 2, 4);
            target.moveInIndex(1, 4, 6);
            target.putPair(7, new byte[] {2}, new byte[] {2});
            target.deleteProfile(2);
            for (int length = 1; length <= 100; length++) {
                target.putProfile(6, new byte[length], 0, length);
            }
        }
        ByteWriter effects = new ByteWriter();
        scratch.writeSetSteps(key -> effects).forEach(step -> {
            var _ = step.getAsLong();
        });
        slice.apply(effects.toBytes());

        assertThat(SliceContent.of(slice)).isEqualTo(SliceContent.of(direct));
        assertThat(effects.size()).as("only the last of 100 writes").isLessThan(200);
    }

    @Test
    void aStormOfIndexMovesLeavesASmallWriteSet() {
        ScratchSlice scratch = new ScratchSlice(keys, memory, 0, 64);
        slice.addToIndex(1, 0);
        for (int handle = 0; handle < 100_000; handle++) {
            scratch.moveInIndex(1, handle, handle + 1);
        }
        ByteWriter effects = new ByteWriter();
        scratch.writeSetSteps(key -> effects).forEach(step -> {
            var _ = step.getAsLong();
        });
        slice.apply(effects.toBytes());

        assertThat(slice.size(Table.INDEX)).isOne();
        assertThat(slice.candidates(1)).isOne();
        assertThat(slice.candidate(0)).isEqualTo(100_000);
        assertThat(effects.size()).isLessThan(25_000);
    }

    @Test
    void pairsAndOpsThatShareAKeyStayApart() {
        slice.putPair(7, new byte[] {2}, new byte[] {20});
        slice.putPair(7, new byte[] {1}, new byte[] {10});
        slice.putPair(7, new byte[] {3}, new byte[] {30});
        slice.deletePair(7, new byte[] {3});
        slice.addOp(new OpHash(1, 1));

        List<Byte> values = new ArrayList<>();
        assertThat(slice.walkPairs(0, 10, (key, name, value) -> values.add(value[0])))
                .isEqualTo(Keys.END);
        assertThat(values).containsExactly((byte) 10, (byte) 20);
        assertThat(slice.pair(7, new byte[] {3})).isNull();
        assertThat(slice.hasOp(new OpHash(1, 1))).isTrue();
        assertThat(slice.hasOp(new OpHash(1, 2))).isFalse();
    }

    @Test
    void candidatesAreDistinctAndOrdered() {
        for (long handle : new long[] {8, 2, 8, 4}) {
            slice.addToIndex(1, handle);
        }
        assertThat(slice.candidates(1)).isEqualTo(3);
        assertThat(new long[] {slice.candidate(0), slice.candidate(1), slice.candidate(2)})
                .containsExactly(2, 4, 8);
    }

    @Test
    void aNearlyEmptySliceTakesUnderTwoKilobytes() {
        slice.addToIndex(1, 2);
        slice.putProfile(2, new byte[200], 0, 200);
        slice.putId(1, 1, 1);
        assertThat(slice.owner(1)).isEqualTo(new Owner(1, 1));
        assertThat(memory.usedBytes()).isEqualTo(slice.bytes()).isLessThan(2048);
    }

    @Test
    void refusesAnUnknownMutation() {
        assertThatThrownBy(() -> slice.apply(new byte[] {-1, 0, 0, 0, 0, 0, 0})).isInstanceOf(MalformedException.class);
    }

    private static boolean copyChunk(Scan scan, Slice copy) {
        byte[] chunk = scan.next();
        if (chunk != null) {
            copy.apply(chunk);
        }
        return chunk != null;
    }

    private void writeAtRandom(Slice target, int keyCount, int writes) {
        for (int i = 0; i < writes; i++) {
            int n = random.nextInt(keyCount);
            long key = keys.id(n);
            byte[] bytes = new byte[random.nextInt(200) == 0 ? 3000 : 1 + random.nextInt(100)];
            random.nextBytes(bytes);
            byte[] name = {(byte) random.nextInt(3)};
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> target.addToIndex(key, random.nextInt(3));
                case 3, 4 -> target.moveInIndex(key, random.nextInt(3), random.nextInt(3));
                case 5 -> target.putProfile(n, bytes, 0, bytes.length);
                case 6 -> target.deleteProfile(n);
                case 7 -> {
                    if (target.contains(Table.PROFILES, keys.profile(n))) {
                        target.patchProfileAt(target.keys().profile(n), bytes, 1);
                    }
                }
                case 8 -> target.putId(n, key, i);
                case 9 -> target.putPair(key, name, bytes);
                case 10 -> target.deletePair(key, name);
                default -> target.addOp(new OpHash(key << 16, name[0]));
            }
        }
    }
}
