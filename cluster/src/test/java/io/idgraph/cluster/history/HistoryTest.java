package io.idgraph.cluster.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final int RECORD_BYTES = 100_000;

    private final ArchiveMarks marks = new ArchiveMarks();
    private final ArchiveHold hold = new ArchiveHold(marks, 30L * RECORD_BYTES);
    private final World world = new World(1);
    private final Machine machine = world.addMachine("n0");
    private final ScratchFile scratch;
    private final Set<Integer> setAside = new HashSet<>();
    private final List<Throwable> damage = new ArrayList<>();

    HistoryTest() throws IOException {
        scratch = new ScratchFile(machine.start().disk());
    }

    @Test
    void aSharedScanNeverPassesOverWhatWasDroppedSinceItsReaderWasChecked() {
        History history = new History(scratch, 10, HistoryTest::cut, _ -> false, ArchiveHold.none(), damage::add);
        for (int position = 10; position <= 100; position += 10) {
            history.append(new HistoryRecord(1, position, 10, new ByteReader(new byte[8])));
        }
        var page = new ByteWriter();
        var scan = new SharedScan(history, 1_000);
        scan.add(1, 10, 1_000, page);

        history.dropThrough(1, 20);

        assertThat(scan.fill(Runnable::run)).isCompleted();
        assertThat(page.size()).isZero();
    }

    @Test
    void aGapOutlastsACheckpointThoughThereIsNoRecord() {
        History history = history();
        history.dropThrough(1, 5);

        assertThat(restored(history).keeps(1, 4)).isFalse();
    }

    @Test
    void recordsStayUntilTheyAreArchivedOrPassTheCap() {
        History history = history();
        marks.apply(new ArchiveMarks.Update(7, 0, true, List.of()));
        append(history, 1, 1, 25);
        history = restored(history);
        assertThat(history.keeps(1, 0)).isTrue();

        marks.apply(new ArchiveMarks.Update(7, 1, true, List.of(new ArchiveMarks.Span(1, 0, 10))));
        append(history, 1, 26, 30);
        assertThat(history.droppedThrough().get(1)).isBetween(1L, 10L);

        append(history, 1, 31, 80);
        assertThat(history.droppedThrough().get(1)).isBetween(40L, 55L);
    }

    @Test
    void aTenantThatAwaitsRecoveryKeepsItsRecordsUntilItIsReplaced() {
        History history = history();
        append(history, 1, 1, 3);
        append(history, 2, 1, 3);
        setAside.add(1);
        append(history, 3, 1, 30);

        history = restored(history);

        assertThat(history.keeps(2, 0)).isFalse();
        assertThat(history.keeps(1, 0)).isTrue();
        assertThat(positions(history, 1)).containsExactly(1L, 2L, 3L);
        setAside.clear();
        append(history, 3, 31, 40);
        assertThat(history.keeps(1, 1)).isFalse();
        assertThat(positions(history, 1)).containsExactly(3L);
    }

    @Test
    void eachTenantKeepsItsShareBesideABusyOneAndTheRestIsDropped() {
        History history = new History(scratch, 40, HistoryTest::cut, setAside::contains, hold, damage::add);
        append(history, 1, 1, 2);
        for (int round = 1; round <= 20; round++) {
            append(history, 2, round, round);
            append(history, 3, 25 * round - 24, 25 * round);

            assertThat(history.keeps(2, Math.max(0, round - 6))).isTrue();
        }

        assertThat(history.keeps(1, 0)).isTrue();
        assertThat(positions(history, 1)).containsExactly(1L, 2L);
        assertThat(positions(history, 2)).hasSizeBetween(6, 8).isSorted().endsWith(19L, 20L);
        assertThat(history.keeps(2, 11)).isFalse();
        assertThat(history.keeps(3, 450)).isFalse();
    }

    @Test
    void aLargeRowOfSparedRecordsStaysBoundedToo() {
        History history = new History(scratch, 200, HistoryTest::cut, setAside::contains, hold, damage::add);
        for (int round = 1; round <= 60; round++) {
            for (int quiet = 1; quiet <= 9; quiet++) {
                append(history, quiet, round, round);
            }
            append(history, 10, 40 * round - 39, 40 * round);
            assertThat(round - history.droppedThrough().get(1)).isBetween(Math.min(round, 10L), 25L);
        }
    }

    @Test
    void soDoesOneWhoseLastRequestWasLargerThanItsShare() {
        History history = new History(scratch, 40, HistoryTest::cut, setAside::contains, hold, damage::add);
        history.append(new HistoryRecord(1, 11, 11, new ByteReader(new byte[RECORD_BYTES])));
        append(history, 2, 1, 100);

        assertThat(history.keeps(1, 1)).isTrue();
        assertThat(history.keeps(1, 0)).isFalse();
    }

    @Test
    void damageInTheScratchFileIsReportedAndNeverServedOrSaved() {
        History history = history();
        append(history, 1, 1, 5);
        machine.drive().corrupt("scratch-history", 100);

        assertThatThrownBy(() -> positions(history, 1)).isInstanceOf(ServiceException.class);
        assertThat(damage).hasSize(1);
        assertThat(chunksOf(history).limit(100)).doesNotContainNull();
    }

    @Test
    void blocksAreSiftedWithoutAReadOnTheLoop() {
        History history = history();
        append(history, 1, 1, 3);
        append(history, 2, 1, 30);

        assertThat(positions(history, 1)).containsExactly(2L, 3L);
        assertThat(machine.drive().bytesReadOnLoop()).isZero();
    }

    @Test
    void aPageHasNoGapThoughItsBlocksExpireWhileItIsRead() {
        History history = history();
        append(history, 1, 1, 10);
        var page = new ByteWriter();

        var filled = history.page(1, 0, Long.MAX_VALUE, 100, page, Runnable::run);
        append(history, 1, 11, 40);

        assertThat(filled).isCompleted();
        assertThat(positionsIn(page)).containsExactly(1L, 2L);
        assertThat(damage).isEmpty();
    }

    private History history() {
        return new History(scratch, 10, HistoryTest::cut, setAside::contains, hold, damage::add);
    }

    private void append(History history, int tenant, int first, int last) {
        for (int position = first; position <= last; position++) {
            history.append(new HistoryRecord(tenant, position, 1, new ByteReader(new byte[RECORD_BYTES])));
        }
        world.runFor(100);
    }

    private History restored(History original) {
        History copy = history();
        chunksOf(original)
                .takeWhile(Objects::nonNull)
                .filter(chunk -> !Snapshot.isNotYet(chunk))
                .forEach(chunk -> copy.restore(new ByteReader(chunk)));
        return copy;
    }

    private Stream<byte[]> chunksOf(History history) {
        Snapshot snapshot = history.snapshot();
        return Stream.generate(() -> {
            world.runFor(1);
            return snapshot.next();
        });
    }

    private static Cut cut(HistoryRecord record, int weight) {
        return new Cut(
                record.lastPosition() - weight,
                new HistoryRecord(record.tenant(), record.lastPosition(), weight, record.content()));
    }

    private List<Long> positions(History history, int tenant) {
        var page = new ByteWriter();
        world.await(history.page(tenant, 0, Long.MAX_VALUE, 100, page, Runnable::run), 1_000);
        return positionsIn(page);
    }

    private static List<Long> positionsIn(ByteWriter page) {
        List<Long> positions = new ArrayList<>();
        for (ByteReader in = page.reader(); in.hasMore(); ) {
            positions.add(HistoryRecord.read(in).lastPosition());
        }
        return positions;
    }
}
