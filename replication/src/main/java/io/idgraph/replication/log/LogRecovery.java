package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Trust;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log back, a step at a time. A last frame with a part missing is a torn write that nobody was told of.
 * Anything else that is bad is damage: the log is kept up to there, and the disk counts as lost.
 */
final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
    private static final int STEP_BYTES = 4 << 20;
    private static final int FIRST_VERSION_WITH_COMMITS = 4;
    private static final RecordKind[] KINDS = RecordKind.values();

    private final Disk disk;
    private final SyncNote note;
    private final DiskRecord record;
    private final IntFunction<GroupStore> groups;
    private final NavigableSet<Long> numbers = new TreeSet<>();
    private final List<LogSegment> chain = new ArrayList<>();
    private final Map<Integer, List<StoredEntry>> copies = new HashMap<>();
    private int finishedSegments;
    private boolean isLastFrameDamaged;
    private boolean wasUnchecked;
    private Trust trust = Trust.PROVEN;

    LogRecovery(Disk disk, SyncNote note, DiskRecord record, IntFunction<GroupStore> groups) {
        this.disk = disk;
        this.note = note;
        this.record = record;
        this.groups = groups;
    }

    /** Follows the links back from the newest segment. */
    void open() throws IOException {
        disk.list().stream()
                .map(LogSegment::numberOf)
                .filter(n -> n != LogSegment.NO_NUMBER)
                .forEach(numbers::add);
        for (long number : numbers.descendingSet()) {
            if (chain.isEmpty() || number == chain.getFirst().link.previousNumber()) {
                try {
                    chain.addFirst(LogSegment.open(disk, number));
                } catch (CorruptFileException e) {
                    damaged(number, e);
                }
            }
        }
        if (trust == Trust.PROVEN
                && !chain.isEmpty()
                && chain.getLast().link.identity() != LogSegment.directoryIdentity(disk)) {
            outOfDate("The data directory is a copy, or was marked as restored");
        }
    }

    /** Returns whether there is more to read. */
    boolean step() throws IOException {
        if (finishedSegments == chain.size()) {
            if (!chain.isEmpty() && chain.getFirst().number > record.firstSegment && trust != Trust.LOST) {
                damaged(chain.getFirst().link.previousNumber(), new CorruptFileException("the file is missing"));
            }
            if (trust == Trust.PROVEN && !chain.isEmpty()) {
                checkAge();
            }
            return false;
        }
        LogSegment segment = chain.get(finishedSegments);
        boolean isNewest = finishedSegments == chain.size() - 1;
        long end = isNewest
                ? segment.file.size()
                : chain.get(finishedSegments + 1).link.previousLength();
        try {
            long pauseAt = segment.length + STEP_BYTES;
            while (segment.length < end || (isNewest && segment.length == LogSegment.RECORDS_OFFSET)) {
                replayFrame(segment);
                if (segment.length >= pauseAt) {
                    return true;
                }
            }
        } catch (CorruptFileException e) {
            if (!isNewest || !endsInBadFrame(segment)) {
                cutAfterDamage(segment, e);
            }
        } catch (MalformedException e) {
            cutAfterDamage(segment, e);
        }
        finishedSegments++;
        return true;
    }

    Trust trust() {
        return trust;
    }

    List<LogSegment> chain() {
        return chain;
    }

    long firstFreeNumber() {
        return numbers.isEmpty() ? 0 : numbers.last() + 1;
    }

    /** The names of segments that are no part of the recovered log. */
    List<String> strays() {
        NavigableSet<Long> strays = new TreeSet<>(numbers);
        chain.forEach(segment -> strays.remove(segment.number));
        return strays.stream().map(LogSegment::name).toList();
    }

    /** Whether nothing follows the frame that could not be read, which may then be a torn write. */
    private boolean endsInBadFrame(LogSegment segment) throws IOException {
        try {
            if (segment.length == LogSegment.RECORDS_OFFSET || segment.file.hasFrameAfter(segment.length)) {
                return false;
            }
            isLastFrameDamaged = !segment.file.looksTorn(segment.length);
            return true;
        } catch (CorruptFileException unreadableSector) {
            return false;
        }
    }

    /** Only the note can prove a disk: a snapshot looks just like the disk of a machine that lost power at that moment. */
    private void checkAge() {
        switch (note.judge(chain)) {
            case WHOLE -> trust = wasUnchecked ? Trust.UNPROVEN : Trust.PROVEN;
            case CUT_SHORT -> outOfDate("The log ends before the point that this machine last synced it to");
            case REPLACED ->
                outOfDate("This node has since run on a clone of this directory, or on other data at this path");
            case UNKNOWN -> {
                trust = Trust.UNPROVEN;
                if (isLastFrameDamaged) {
                    outOfDate("The log's last frame is damaged");
                }
            }
        }
    }

    private void outOfDate(String evidence) {
        LOG.warn("{}, so the disk may be out of date", evidence);
        trust = Trust.OLD;
    }

    private void replayFrame(LogSegment segment) throws IOException {
        byte[] frame = segment.file.readFrame(segment.length);
        long frameStart = segment.length + FrameFile.FRAME_HEADER_BYTES;
        ByteReader in = new ByteReader(frame);
        while (in.hasMore()) {
            switch (in.constant(KINDS)) {
                case ENTRY -> {
                    GroupStore group = groups.apply(in.i32());
                    StoredEntry entry = readEntry(in, segment, frameStart);
                    group.log().add(entry);
                    if (segment.file.version() < FIRST_VERSION_WITH_COMMITS) {
                        group.presumeCommitted(entry.index());
                    }
                }
                case COPY ->
                    copies.computeIfAbsent(in.i32(), _ -> new ArrayList<>()).add(readEntry(in, segment, frameStart));
                case COPY_ENDS -> adoptCopies(in.i32(), in.smallVarint());
                case CLEAR -> groups.apply(in.i32()).log().clear(EntryId.read(in));
                case GROUP -> groups.apply(in.i32()).read(in);
                case COMMIT -> groups.apply(in.i32()).readCommit(in);
                case WORDS -> groups.apply(in.i32()).readWords(in);
                case DISK -> {
                    record.read(in);
                    wasUnchecked = false;
                }
                case OWN_RUNS -> record.runs.readOwn(in);
                case PEER_RUN -> record.runs.readPeer(in);
                case OLD_GROUP -> OldRecords.readGroup(groups.apply(in.i32()), in);
                case OLD_DISK -> OldRecords.readDisk(in, record);
                case OLD_WITNESSES -> wasUnchecked = OldRecords.readWitnesses(in);
            }
        }
        segment.lastFrameOffset = segment.length;
        segment.length = frameStart + frame.length;
    }

    private static StoredEntry readEntry(ByteReader in, LogSegment segment, long frameStart) {
        StoredEntry entry = new StoredEntry(EntryId.readIndex(in), Entry.read(in));
        entry.segment = segment;
        entry.offset = frameStart + in.position() - entry.length();
        entry.evict();
        return entry;
    }

    /** There are more if an earlier rewrite was cut short, and fewer if a checkpoint has freed the first ones since. */
    private void adoptCopies(int group, int count) {
        List<StoredEntry> found = Objects.requireNonNullElse(copies.remove(group), List.of());
        found.subList(Math.max(0, found.size() - count), found.size())
                .forEach(groups.apply(group).log()::add);
    }

    private void cutAfterDamage(LogSegment segment, Exception cause) {
        damaged(segment.number, cause);
        while (chain.size() > finishedSegments + 1) {
            chain.removeLast().file.close();
        }
    }

    private void damaged(long number, Exception cause) {
        LOG.warn(
                "{} is damaged ({}); its groups will catch up from their peers",
                LogSegment.name(number),
                cause.getMessage());
        trust = Trust.LOST;
    }
}
