package io.idgraph.backup.logarchive;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.history.ChainLink;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A history is written as its records' names: a letter for the branch, and the position at which the record ends. */
class RunSearchTest {
    private static final long LEAPT = 5L << 21;

    @Test
    void piecesThatOverlapGiveEachRecordOnce() {
        ArchivedRun run =
                runOf(piece("a2", "a3 a4 a5"), piece("a0", "a1 a2 a3"), piece("a0", "a1"), piece("a4", "a5 a6"));

        assertThat(run.flaw()).isNull();
        assertThat(namesIn(run)).isEqualTo("a1 a2 a3 a4 a5 a6");
    }

    @Test
    void aHistoryThatWentBackAndLeaptIsFollowed() {
        ArchivedRun run = runOf(piece("a0", "a1 a2 a3"), piece("a3", "a4"), piece("a2", "b3 b" + LEAPT));

        assertThat(run.flaw()).isNull();
        assertThat(namesIn(run)).isEqualTo("a1 a2 b3 b" + LEAPT);
    }

    @Test
    void twoHistoriesWithoutALeapAreNamed() {
        assertThat(runOf(piece("a0", "a1 a2 a3"), piece("a2", "b3 b4")).flaw())
                .contains("forks")
                .endsWith("position 3");
    }

    @Test
    void aGapEndsTheRun() {
        ArchivedRun run = runOf(piece("a0", "a1 a2"), piece("a4", "a5"), piece("a5", "a6"));

        assertThat(namesIn(run)).isEqualTo("a1 a2");
        assertThat(run.highest()).isEqualTo(6);
        assertThat(run.flaw()).contains("gap").endsWith("position 4");
    }

    @Test
    void recordsOfAnotherHistoryNeverFollowTheSnapshot() {
        ArchivedRun run = runOf(piece("b0", "b1 b2"));

        assertThat(run.end()).isZero();
        assertThat(run.flaw()).contains("forks");
    }

    @Test
    void norDoTheyFillAGap() {
        ArchivedRun run = runOf(piece("a0", "a1"), piece("a1", "b2 b3"), piece("a2", "a3 a4"));

        assertThat(namesIn(run)).isEqualTo("a1 b2 b3");
        assertThat(run.flaw()).contains("forks");
    }

    private static ArchivedRun runOf(Piece... pieces) {
        return new RunSearch(pointOf("a0"), List.of(pieces), true).find().join();
    }

    private static Piece.Point pointOf(String name) {
        long position = Long.parseLong(name.substring(1));
        return new Piece.Point(position, position << 8 | name.charAt(0));
    }

    private static Piece piece(String after, String names) {
        var records = new ByteWriter();
        Piece.Point last = pointOf(after);
        for (String name : names.split(" ", -1)) {
            Piece.Point next = pointOf(name);
            var link = new ChainLink(next.position() - last.position() - 1, last.digest(), next.digest());
            new HistoryRecord(
                            1,
                            next.position(),
                            1,
                            link,
                            new ByteWriter().string(name).reader())
                    .writeTo(records);
            last = next;
        }
        return new Piece(
                pointOf(after), last, records.size(), 0, 0, () -> CompletableFuture.completedFuture(records.reader()));
    }

    private static String namesIn(ArchivedRun run) {
        return run.after(0).join().stream()
                .map(record -> record.content().string())
                .collect(Collectors.joining(" "));
    }
}
