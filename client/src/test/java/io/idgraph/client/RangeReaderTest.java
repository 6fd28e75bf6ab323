package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeReaderTest {
    private static final long KEPT_FROM = 1_000;
    private static final long END = 100_000_000;
    private static final long HOUR = 3_600_000;

    private long entriesRead;

    @Test
    void timesAreFoundInALongLogThoughTheyAreOutOfOrder() {
        List<Long> found = read(new LogRange(5_000_000_000L, 5_000_003_000L, true, null));

        assertThat(found).containsExactly(5_000_001L, 5_000_003L, 5_000_060L, 5_000_062L);
        assertThat(entriesRead).isLessThan(30_000);
    }

    @Test
    void aRangeThatIsNotKeptWholeIsRefused() {
        assertThat(read(LogRange.ofPositions(KEPT_FROM, KEPT_FROM + 1))).containsExactly(KEPT_FROM, KEPT_FROM + 1);
        assertThatThrownBy(() -> read(LogRange.ofPositions(KEPT_FROM - 1, END))).hasMessageContaining("not kept whole");
        assertThatThrownBy(() -> read(new LogRange(timeOf(KEPT_FROM), timeOf(2_000), true, null)))
                .hasMessageContaining("not kept whole");
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR, HOUR})
    void aRangeOfTimesIsNotPlannedAroundAnEntryFromAWrongClock(long error) {
        var range = new LogRange(10 * HOUR, 10 * HOUR + 10, true, null);
        assertThat(plan(range, 10 * HOUR, 10 * HOUR + 1, 10 * HOUR + 2).entries())
                .isEqualTo(3);
        assertThatThrownBy(() -> plan(range, 10 * HOUR, 10 * HOUR + 1 + error, 10 * HOUR + 2))
                .hasMessageContaining("Give the range as positions");
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, 5 * 60_000, 7 * HOUR})
    void norIfFastClocksWereSetLongAfterIt(long error) {
        var range = new LogRange(10 * HOUR, 10 * HOUR + 10, true, null);

        assertThat(plan(range, 10 * HOUR, 20 * HOUR, 20 * HOUR - 7_000).entries())
                .isEqualTo(1);
        assertThatThrownBy(() -> plan(range, 10 * HOUR, 20 * HOUR, 20 * HOUR - error))
                .hasMessageContaining("go back at position 3")
                .hasMessageEndingWith("it is 1 to 1");
    }

    /** One link a second. The clocks are five minutes slow until they are set, before the range, in it or after it. */
    @ParameterizedTest
    @ValueSource(longs = {1_100, 1_400, 1_900})
    void norIfSendersRanAheadOfSlowClocks(long setAt) {
        var range = new LogRange(1_000_000, 1_600_000, true, null);

        assertThatThrownBy(() -> planSent(range, at -> 1_000 * at, at -> 1_000 * (at < setAt ? at - 300 : at)))
                .hasMessageContaining("dated after their receipt");
    }

    /** A node of 0.5.1 shows 0 for an entry that was taken under an unconfirmed clock. */
    @Test
    void aTimeOfZeroIsNone() {
        var range = new LogRange(10 * HOUR, 10 * HOUR + 10, true, null);

        assertThat(plan(range, 10 * HOUR, 0, 10 * HOUR + 1).positions()).isEqualTo(LogRange.ofPositions(1, 3));
    }

    @Test
    void aFewFastSendersAndLateOnesAreNoSign() {
        var range = new LogRange(1_000_000, 1_600_000, true, null);

        assertThat(planSent(range, at -> at % 3 == 0 ? HOUR : at, at -> 1_000 * at)
                        .positions())
                .isEqualTo(LogRange.ofPositions(1_000, 1_600));
    }

    private static Revert planSent(LogRange range, LongUnaryOperator ts, LongUnaryOperator received) {
        return Revert.plan(
                range,
                (after, limit) -> LongStream.rangeClosed(after + 1, 2_000)
                        .mapToObj(at -> entry(at, ts.applyAsLong(at), received.applyAsLong(at)))
                        .toList(),
                1,
                2_000);
    }

    private static Revert plan(LogRange range, long... times) {
        return Revert.plan(
                range,
                (after, limit) -> LongStream.rangeClosed(after + 1, times.length)
                        .mapToObj(at -> entry(at, times[(int) at - 1]))
                        .toList(),
                1,
                times.length);
    }

    private static LogEntry entry(long at, long time) {
        return entry(at, 1, time);
    }

    private static LogEntry entry(long at, long ts, long time) {
        return new LogEntry(at, "link", null, ts, List.of(), time, "k", List.of(), List.of(), List.of(), List.of());
    }

    private List<Long> read(LogRange range) {
        List<Long> found = new ArrayList<>();
        new RangeReader(this::page, KEPT_FROM, END).read(range, entry -> found.add(entry.position()));
        return found;
    }

    private List<LogEntry> page(long after, int limit) {
        entriesRead += limit;
        return LongStream.rangeClosed(after + 1, Math.min(END, after + limit))
                .mapToObj(at -> entry(at, timeOf(at)))
                .toList();
    }

    /** One a second, and every second one took a minute to be saved. */
    private static long timeOf(long position) {
        return 1_000 * (position % 2 == 0 ? position - 60 : position);
    }
}
