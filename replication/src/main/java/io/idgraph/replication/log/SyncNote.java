package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * How far the log is synced, noted in the machine's memory before anything is acknowledged. No restore of the disk
 * takes it back, so until the machine reboots it tells exactly whether the log is whole.
 */
final class SyncNote {
    enum Verdict {
        WHOLE,
        CUT_SHORT,
        /** The node last wrote to a clone elsewhere, or to other data at this path, as when a volume was not mounted. */
        REPLACED,
        /** The directory has no note, or has since been written to by a node that kept its note elsewhere. */
        UNKNOWN
    }

    private final Disk disk;

    /** Never zero, which is what releases up to 0.3.0 left in its place. */
    private final int writer;

    private boolean isWithheld;

    SyncNote(Disk disk, String node) {
        this.disk = disk;
        this.writer = node.hashCode() << 1 | 1;
    }

    static void erase(Disk disk) {
        disk.note(new byte[Disk.NOTE_BYTES]);
    }

    /** Meanwhile the note goes on vouching for the data that it was written for, so the node must promise nothing. */
    void withhold(boolean withholds) {
        isWithheld = withholds;
    }

    void write(LogSegment newest) {
        if (isWithheld) {
            return;
        }
        disk.note(new ByteWriter(Disk.NOTE_BYTES)
                .i64(newest.link.identity())
                .i32(Math.toIntExact(newest.number))
                .i32(writer)
                .i64(newest.file.salt())
                .i64(newest.length)
                .array());
    }

    Verdict judge(List<LogSegment> chain) {
        if (disk.otherNotes().stream().anyMatch(other -> isOfLaterClone(new ByteReader(other), chain.getLast()))) {
            return Verdict.REPLACED;
        }

        ByteReader note = new ByteReader(disk.lastNote());
        long identity = note.i64();
        long number = note.i32();
        boolean isOwn = note.i32() == writer;
        long salt = note.i64();
        long length = note.i64();
        if (identity != chain.getLast().link.identity()) {
            return isOwn ? Verdict.REPLACED : Verdict.UNKNOWN;
        }
        if (length == 0 || number < chain.getFirst().number) {
            return Verdict.UNKNOWN;
        }
        if (chain.stream().noneMatch(segment -> segment.file.salt() == salt && segment.length >= length)) {
            return Verdict.CUT_SHORT;
        }
        return chain.stream().allMatch(segment -> hasAtMostOneFrameAfter(segment, number, length))
                ? Verdict.WHOLE
                : Verdict.UNKNOWN;
    }

    /** Each start begins a segment. */
    private boolean isOfLaterClone(ByteReader note, LogSegment newest) {
        return note.i64() == newest.link.identity() && note.i32() > newest.number && note.i32() == writer;
    }

    /** A node can be killed between writing a frame and noting it, and again at the first frame of each later start. */
    private static boolean hasAtMostOneFrameAfter(LogSegment segment, long number, long length) {
        return segment.number < number
                || segment.lastFrameOffset <= (segment.number == number ? length : LogSegment.RECORDS_OFFSET);
    }
}
