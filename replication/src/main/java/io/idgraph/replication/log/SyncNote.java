package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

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
        /** The directory has no note, has since been written to under another one, or has a clone that ran beside it. */
        UNKNOWN
    }

    private record Content(long identity, int segment, int writer, long salt, long length, boolean isUnusedClone) {
        static Content of(byte[] note) {
            var in = new ByteReader(note);
            long identity = in.i64();
            int segment = in.i32();
            return new Content(
                    identity, segment & ~UNUSED_CLONE, in.i32(), in.i64(), in.i64(), (segment & UNUSED_CLONE) != 0);
        }

        boolean isBy(int node) {
            return writer != 0 && (writer | 1) == node;
        }

        boolean endsWith(LogSegment newest) {
            return salt == newest.file.salt() && length == newest.length;
        }

        boolean ranBesideClone() {
            return writer != 0 && (writer & 1) == 0;
        }
    }

    /** A bit of the segment's number. Since level 2. */
    private static final int UNUSED_CLONE = 1 << 31;

    private final Disk disk;

    /** Never zero, which is what releases up to 0.3.0 left in its place. */
    private final int writer;

    private boolean isWithheld;
    private boolean isUseWatched;

    /** Whether this directory has started while a clone ran. The note says so by clearing the writer's lowest bit. */
    private boolean ranBesideClone;

    /** Whether this directory is a clone of one on this machine, and has logged nothing since that a client could miss. */
    private boolean isUnusedClone;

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

    /** Must come before the verdict. Without it every clone counts as used. */
    void watchUse() {
        isUseWatched = true;
    }

    boolean isUnusedClone() {
        return isUnusedClone;
    }

    void noteUse() {
        isUnusedClone = false;
    }

    void write(LogSegment newest) {
        if (isWithheld) {
            return;
        }
        disk.note(new ByteWriter(Disk.NOTE_BYTES)
                .i64(newest.link.identity())
                .i32(Math.toIntExact(newest.number) | (isUnusedClone ? UNUSED_CLONE : 0))
                .i32(ranBesideClone ? writer ^ 1 : writer)
                .i64(newest.file.salt())
                .i64(newest.length)
                .array());
    }

    /**
     * A clone with a later segment has run since it was made. If it was used, has stopped, and never started beside
     * another, it ran in this one's place. Otherwise either may be a rehearsal, and only the peers can tell which.
     */
    Verdict judge(List<LogSegment> chain) {
        LogSegment newest = chain.getLast();
        Content own = Content.of(disk.lastNote());
        ranBesideClone = own.identity() == newest.link.identity() && own.ranBesideClone();
        boolean hasLaterClone = false;
        boolean isReplaced = false;
        Set<Long> usedSalts = new HashSet<>();
        for (Disk.OtherNote other : disk.otherNotes()) {
            Content note = Content.of(other.bytes());
            if (note.identity() == newest.link.identity() && note.isBy(writer)) {
                boolean isLater = note.segment() > newest.number;
                ranBesideClone |= other.isInUse();
                hasLaterClone |= isLater;
                isReplaced |= isLater && !other.isInUse() && !note.ranBesideClone() && !note.isUnusedClone();
                if (!note.isUnusedClone()) {
                    usedSalts.add(note.salt());
                }
            }
        }

        if (isReplaced) {
            return Verdict.REPLACED;
        }
        // Beside a third directory this may be a used clone at a new path. A frame that the note missed may be a
        // client's.
        boolean isFreshClone = usedSalts.equals(Set.of(newest.file.salt()));
        isUnusedClone = isUseWatched
                && (own.isBy(writer) ? own.isUnusedClone() && (isFreshClone || own.endsWith(newest)) : isFreshClone);
        Verdict byOwn = judgeBy(own, chain);
        return hasLaterClone && byOwn == Verdict.WHOLE ? Verdict.UNKNOWN : byOwn;
    }

    private Verdict judgeBy(Content note, List<LogSegment> chain) {
        if (note.identity() != chain.getLast().link.identity()) {
            return note.isBy(writer) ? Verdict.REPLACED : Verdict.UNKNOWN;
        }
        if (note.length() == 0 || note.segment() < chain.getFirst().number) {
            return Verdict.UNKNOWN;
        }
        if (chain.stream()
                .noneMatch(segment -> segment.file.salt() == note.salt() && segment.length >= note.length())) {
            return Verdict.CUT_SHORT;
        }
        return chain.stream().allMatch(segment -> hasAtMostOneFrameAfter(segment, note.segment(), note.length()))
                ? Verdict.WHOLE
                : Verdict.UNKNOWN;
    }

    /** A node can be killed between writing a frame and noting it, and again at the first frame of each later start. */
    private static boolean hasAtMostOneFrameAfter(LogSegment segment, long number, long length) {
        return segment.number < number
                || segment.lastFrameOffset <= (segment.number == number ? length : LogSegment.RECORDS_OFFSET);
    }
}
