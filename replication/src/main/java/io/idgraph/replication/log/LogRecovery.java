package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log back, a step at a time. A last frame with a part missing is a torn write that nobody was told of.
 * Anything else that is bad is damage: the log is kept up to there, and the disk is put in doubt.
 */
final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
    private static final int STEP_BYTES = 4 << 20;
    private static final RecordKind[] KINDS = RecordKind.values();

    private final Disk disk;
    private final DiskHistory history;
    private final IntFunction<GroupStore> groups;
    private final NavigableSet<Long> numbers = new TreeSet<>();
    private final List<Segment> chain = new ArrayList<>();
    private int finishedSegments;
    private boolean isLastFrameDamaged;
    private Doubt doubt = Doubt.NONE;

    LogRecovery(Disk disk, DiskHistory history, IntFunction<GroupStore> groups) {
        this.disk = disk;
        this.history = history;
        this.groups = groups;
    }

    /** Follows the links back from the newest segment. */
    void open() throws IOException {
        disk.list().stream()
                .map(Segment::numberOf)
                .filter(n -> n != Segment.NO_NUMBER)
                .forEach(numbers::add);
        for (long number : numbers.descendingSet()) {
            if (chain.isEmpty() || number == chain.getFirst().link.previousNumber()) {
                try {
                    chain.addFirst(Segment.open(disk, number));
                } catch (CorruptFileException e) {
                    damaged(number, e);
                }
            }
        }
        if (doubt == Doubt.NONE
                && !chain.isEmpty()
                && chain.getLast().link.identity() != Segment.directoryIdentity(disk)) {
            outOfDate("The data directory is a copy");
        }
    }

    /** Returns whether there is more to read. */
    boolean step() throws IOException {
        if (finishedSegments == chain.size()) {
            if (!chain.isEmpty() && chain.getFirst().number > history.firstSegment && doubt != Doubt.LOST) {
                damaged(chain.getFirst().link.previousNumber(), new CorruptFileException("the file is missing"));
            }
            if (doubt == Doubt.NONE && !chain.isEmpty()) {
                checkAge();
            }
            return false;
        }
        Segment segment = chain.get(finishedSegments);
        boolean isNewest = finishedSegments == chain.size() - 1;
        long end = isNewest
                ? segment.file.size()
                : chain.get(finishedSegments + 1).link.previousLength();
        try {
            long pauseAt = segment.length + STEP_BYTES;
            while (segment.length < end || (isNewest && segment.length == Segment.RECORDS_OFFSET)) {
                replayFrame(segment);
                if (segment.length >= pauseAt) {
                    return true;
                }
            }
        } catch (CorruptFileException e) {
            if (!isNewest || segment.length == Segment.RECORDS_OFFSET || segment.file.hasFrameAfter(segment.length)) {
                cutAfterDamage(segment, e);
            } else {
                isLastFrameDamaged = !segment.file.looksTorn(segment.length);
            }
        } catch (MalformedException e) {
            cutAfterDamage(segment, e);
        }
        finishedSegments++;
        return true;
    }

    Doubt doubt() {
        return doubt;
    }

    List<Segment> chain() {
        return chain;
    }

    long firstFreeNumber() {
        return numbers.isEmpty() ? 0 : numbers.last() + 1;
    }

    /** The names of segments that are no part of the recovered log. */
    List<String> strays() {
        NavigableSet<Long> strays = new TreeSet<>(numbers);
        chain.forEach(segment -> strays.remove(segment.number));
        return strays.stream().map(Segment::name).toList();
    }

    /** The note is exact. Without it there are only signs, and a witness must confirm that there are none. */
    private void checkAge() throws IOException {
        switch (SyncNote.judge(disk, chain)) {
            case WHOLE -> {}
            case CUT_SHORT -> outOfDate("The log ends before the point that this machine last synced it to");
            case UNKNOWN -> {
                history.witnesses = history.witnesses.afterReboot();
                if (isLastFrameDamaged) {
                    outOfDate("The log's last frame is damaged");
                } else if (OverwriteGuard.wasOverwritten(disk, history, chain.getLast())) {
                    outOfDate("The data directory was changed after its log's last record");
                }
            }
        }
    }

    private void outOfDate(String evidence) {
        LOG.warn("{}, so the disk may be out of date", evidence);
        doubt = Doubt.OLD;
    }

    private void replayFrame(Segment segment) throws IOException {
        byte[] frame = segment.file.readFrame(segment.length);
        long frameStart = segment.length + FrameFile.FRAME_HEADER_BYTES;
        ByteReader in = new ByteReader(frame);
        while (in.hasMore()) {
            switch (in.constant(KINDS)) {
                case ENTRY -> {
                    GroupLog log = groups.apply(in.i32()).log();
                    StoredEntry entry = new StoredEntry(EntryId.readIndex(in), Entry.read(in));
                    entry.segment = segment;
                    entry.offset = frameStart + in.position() - entry.length();
                    entry.evict();
                    log.add(entry);
                }
                case CLEAR -> groups.apply(in.i32()).log().clear(EntryId.read(in));
                case GROUP -> groups.apply(in.i32()).read(in);
                case DISK -> history.read(in);
                case WITNESSES -> history.witnesses = LastWitnesses.read(in);
            }
        }
        segment.lastFrameOffset = segment.length;
        segment.length = frameStart + frame.length;
    }

    private void cutAfterDamage(Segment segment, Exception cause) {
        damaged(segment.number, cause);
        while (chain.size() > finishedSegments + 1) {
            chain.removeLast().file.close();
        }
    }

    private void damaged(long number, Exception cause) {
        LOG.warn(
                "{} is damaged ({}); its groups will catch up from their peers",
                Segment.name(number),
                cause.getMessage());
        doubt = Doubt.LOST;
    }
}
