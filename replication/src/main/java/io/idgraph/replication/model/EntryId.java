package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;

/** Names an entry, and with it the whole log up to that entry. */
public record EntryId(int term, long index) implements Comparable<EntryId> {
    public static final EntryId NONE = new EntryId(0, 0);

    /** A reopening moves the index on by whole generations. */
    public static final long INDEXES_PER_GENERATION = 1L << 24;

    public long generation() {
        return index / INDEXES_PER_GENERATION;
    }

    /** Raft's test of which log is more up to date. */
    public boolean isBefore(EntryId other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(EntryId other) {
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
