package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;

/** Names an entry, and with it the whole log up to that entry. */
public record EntryId(int term, long index) implements Comparable<EntryId> {
    public static final EntryId NONE = new EntryId(0, 0);

    /** A reopening moves the index on by whole generations. */
    private static final long INDEXES_PER_GENERATION = 1L << 24;

    public long generation() {
        return index / INDEXES_PER_GENERATION;
    }

    /** Where a group that is reopened in this generation goes on from. */
    public static EntryId ofReopening(int generation) {
        return new EntryId(generation, generation * INDEXES_PER_GENERATION);
    }

    public boolean isReopening() {
        return term > 0 && equals(ofReopening(term));
    }

    /** Raft's test of which log is more up to date. */
    public boolean isBefore(EntryId other) {
        return compareTo(other) < 0;
    }

    /** Whether one index lies further behind another than any uncommitted tail is long. */
    public static boolean isFarBehind(long index, long other) {
        return other - index > INDEXES_PER_GENERATION;
    }

    /**
     * Within one history, a log that is far behind never has the later term. Between two, the index tells which was
     * reopened later, whatever terms the other has been through since.
     */
    @Override
    public int compareTo(EntryId other) {
        if (isFarBehind(index, other.index) || isFarBehind(other.index, index)) {
            return Long.compare(index, other.index);
        }
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }

    public ByteWriter write(ByteWriter out) {
        return out.varint(term).varint(index);
    }

    public static EntryId read(ByteReader in) {
        return new EntryId(in.smallVarint(), readIndex(in));
    }

    public static long readIndex(ByteReader in) {
        long index = in.varint();
        if (index >>> 62 != 0) {
            throw new MalformedException("index is out of range");
        }
        return index;
    }
}
