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
        /** The directory has no note, or has since been written to by a node that kept its note elsewhere. */
        UNKNOWN
    }

    private SyncNote() {}

    static void write(Disk disk, Segment newest) {
        disk.note(new ByteWriter(Disk.NOTE_BYTES)
                .i64(newest.link.identity())
                .i64(newest.number)
                .i64(newest.file.salt())
                .i64(newest.length)
                .array());
    }

    static Verdict judge(Disk disk, List<Segment> chain) {
        ByteReader note = new ByteReader(disk.lastNote());
        long identity = note.i64();
        long number = note.i64();
        long salt = note.i64();
        long length = note.i64();
        if (length == 0 || identity != chain.getLast().link.identity() || number < chain.getFirst().number) {
            return Verdict.UNKNOWN;
        }
        if (chain.stream().noneMatch(segment -> segment.file.salt() == salt && segment.length >= length)) {
            return Verdict.CUT_SHORT;
        }
        return hasAtMostOneFrameAfter(chain.getLast(), number, length) ? Verdict.WHOLE : Verdict.UNKNOWN;
    }

    /** A node can be killed between writing a frame and noting it. */
    private static boolean hasAtMostOneFrameAfter(Segment newest, long number, long length) {
        if (newest.number == number) {
            return newest.lastFrameOffset <= length;
        }
        return newest.lastFrameOffset == Segment.RECORDS_OFFSET
                && newest.link.previousNumber() == number
                && newest.link.previousLength() == length;
    }
}
