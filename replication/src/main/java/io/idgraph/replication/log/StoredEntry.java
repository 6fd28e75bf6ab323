package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A handle on an entry. Its payload is in memory for a short while, and read back from the log after that. */
public final class StoredEntry {
    private final long index;
    private final int term;
    private final Entry.Kind kind;
    private final long confirmedIndex;
    private final int length;
    private final int checksum;
    private final @Nullable Membership members;
    private byte @Nullable [] payload;

    /** Null until the entry is durable. */
    @Nullable
    LogSegment segment;

    /** Of the payload: in its frame until the entry is durable, then in its segment. */
    long offset;

    public StoredEntry(long index, Entry entry) {
        this.index = index;
        this.term = entry.term();
        this.kind = entry.kind();
        this.confirmedIndex = entry.confirmedIndex();
        this.payload = entry.payload();
        this.length = entry.payload().length;
        this.checksum = entry.checksum();
        this.members = kind == Entry.Kind.MEMBERS ? entry.members() : null;
    }

    public long index() {
        return index;
    }

    public int term() {
        return term;
    }

    public EntryId id() {
        return new EntryId(term, index);
    }

    public Entry.Kind kind() {
        return kind;
    }

    public long confirmedIndex() {
        return confirmedIndex;
    }

    public boolean isDoubt() {
        return kind == Entry.Kind.NEW_TERM && length > 1;
    }

    public int length() {
        return length;
    }

    /** The new members, if this entry changes them. */
    public @Nullable Membership members() {
        return members;
    }

    /** Gives the entry, on any thread. */
    Disk.Blocking<Entry> reader() {
        if (payload != null) {
            Entry entry = cached();
            return () -> entry;
        }
        FrameFile file = Objects.requireNonNull(segment).file;
        long position = offset;
        return () -> new Entry(term, kind, file.readChecked(position, length, checksum), checksum);
    }

    /** Bad memory stops the node, whose next start reads its disk. */
    public Entry cached() {
        Entry entry = new Entry(term, kind, Objects.requireNonNull(payload), checksum);
        if (!entry.isIntact()) {
            throw new IllegalStateException("entry " + index + " has been damaged in this node's memory");
        }
        return entry;
    }

    public boolean isCached() {
        return payload != null;
    }

    /** Lets go of the payload, if it can be read back, and returns the bytes freed. */
    int evict() {
        if (payload == null || segment == null) {
            return 0;
        }
        payload = null;
        return length;
    }
}
