package io.idgraph.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteReaderTest {
    private static final byte[] SAMPLE = new ByteWriter(0)
            .bool(true)
            .constant(DayOfWeek.FRIDAY)
            .i32(-7)
            .string("żółw 🐢")
            .list(List.of("a", ""), (item, out) -> out.string(item))
            .blob(new byte[] {1, 2, 3})
            .toBytes();

    @Test
    void readsWhatWasWritten() {
        assertThat(readSample(new ByteReader(SAMPLE)))
                .containsExactly(true, DayOfWeek.FRIDAY, -7, "żółw 🐢", List.of("a", ""), 3);
    }

    @Test
    void refusesInputCutShortAnywhere() {
        for (int length = 0; length < SAMPLE.length; length++) {
            assertMalformed(Arrays.copyOf(SAMPLE, length), ByteReaderTest::readSample);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, -1, 127, 128, 16_383, 16_384, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE})
    void keepsNumbersAtEveryBoundary(long value) {
        ByteReader in = new ByteReader(
                new ByteWriter().varint(value).zigzag(value).i64(value).toBytes());

        assertThat(List.of(in.varint(), in.zigzag(), in.i64())).containsOnly(value);
        assertThat(in.hasMore()).isFalse();
    }

    @Test
    void aVarintOfEveryLengthHasSevenBitsAByteWhateverFollowsIt() {
        for (int bits = 0; bits < Long.SIZE; bits++) {
            for (long value : new long[] {(1L << bits) - 1, 1L << bits, 0x9E3779B97F4A7C15L >>> bits}) {
                var expected = new ByteWriter();
                long rest = value;
                for (; rest >>> 7 != 0; rest >>>= 7) {
                    expected.u8((int) rest | 0x80);
                }
                byte[] bytes = expected.u8((int) rest).toBytes();
                byte[] followed = expected.i64(-1).toBytes();

                assertThat(new ByteWriter(0).varint(value).toBytes()).isEqualTo(bytes);
                assertThat(new ByteReader(bytes).varint()).isEqualTo(value);
                assertThat(new ByteReader(followed).varint()).isEqualTo(value);
                assertThatExceptionOfType(MalformedException.class)
                        .isThrownBy(new ByteReader(followed, 0, bytes.length - 1)::varint);
            }
        }
    }

    @Test
    void keepsTheStoredLayout() {
        assertThat(new ByteWriter()
                        .i32(0x0102)
                        .varint(300)
                        .zigzag(-2)
                        .string("a")
                        .toBytes())
                .asHexString()
                .isEqualTo("02010000" + "AC02" + "03" + "0161");
    }

    @Test
    void believesNoLengthBeyondTheInput() {
        assertMalformed(new ByteWriter().varint(Integer.MAX_VALUE).toBytes(), in -> in.list(ByteReader::u8));
        assertMalformed(new ByteWriter().varint(-1).toBytes(), ByteReader::blob);
        assertMalformed(
                new ByteWriter().blob(new byte[1]).i64(0).toBytes(),
                in -> in.nested().i32());
    }

    @Test
    void refusesAnEndlessVarintAndAnUnknownCode() {
        byte[] ones = new byte[20];
        Arrays.fill(ones, (byte) -1);

        assertMalformed(ones, ByteReader::varint);
        assertMalformed(ones, in -> in.constant(DayOfWeek.values()));
    }

    private static List<Object> readSample(ByteReader in) {
        return List.of(
                in.bool(),
                in.constant(DayOfWeek.values()),
                in.i32(),
                in.string(),
                in.list(ByteReader::string),
                in.nested().remaining());
    }

    private static void assertMalformed(byte[] bytes, Consumer<ByteReader> read) {
        assertThatExceptionOfType(MalformedException.class).isThrownBy(() -> read.accept(new ByteReader(bytes)));
    }

    @Test
    void skipsShortVarintsOnlyIfAllAreShort() {
        ByteReader in = new ByteWriter()
                .smallVarint(0)
                .smallVarint(127)
                .smallVarint(128)
                .reader();

        assertThat(in.skipIfShortVarints(3)).isFalse();
        assertThat(in.skipIfShortVarints(2)).isTrue();
        assertThat(in.varint()).isEqualTo(128);
    }

    @Test
    void copiesAFewBytesFromAnyPartOfAnArray() {
        byte[] source = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
        for (int from = 0; from <= source.length; from++) {
            for (int length = 0; from + length <= source.length; length++) {
                assertThat(new ByteWriter(0).fewBytes(source, from, length).toBytes())
                        .isEqualTo(new ByteWriter().raw(source, from, length).toBytes());
            }
        }
    }
}
