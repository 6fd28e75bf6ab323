package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The index of one group's entries in the shared log: those after {@link #baseIndex}, without gaps. */
public final class GroupLog {
    static final int UNKNOWN_TERM = -1;

    /** What a handle counts for beside its payload, so that many tiny entries also bring on a checkpoint. */
    private static final int ENTRY_WEIGHT_BYTES = 1024;

    private static final int RUN_ENTRIES_MAX = 512;

    private final List<StoredEntry> entries = new ArrayList<>();
    private final List<StoredEntry> memberChanges = new ArrayList<>();
    private long baseIndex;
    private int baseTerm;
    private long appendedWeight;

    public long baseIndex() {
        return baseIndex;
    }

    public long lastIndex() {
        return baseIndex + entries.size();
    }

    public EntryId last() {
        return idAt(lastIndex());
    }

    public StoredEntry get(long index) {
        return entries.get(Math.toIntExact(index - baseIndex - 1));
    }

    public EntryId idAt(long index) {
        return index == baseIndex ? new EntryId(baseTerm, index) : get(index).id();
    }

    /** The lowest index whose term is known, and so the earliest that a follower can go on from. */
    public long oldestKnownIndex() {
        return baseTerm == UNKNOWN_TERM ? baseIndex + 1 : baseIndex;
    }

    /** The last change of members at or before this index, among the entries still held. */
    public @Nullable StoredEntry lastMemberChange(long index) {
        for (int i = memberChanges.size() - 1; i >= 0; i--) {
            if (memberChanges.get(i).index() <= index) {
                return memberChanges.get(i);
            }
        }
        return null;
    }

    /** Grows with every entry added, by its size and a fixed weight. */
    public long appendedWeight() {
        return appendedWeight;
    }

    public long bytesAfter(long index) {
        return entries.stream()
                .skip(Math.max(0, index - baseIndex))
                .mapToLong(StoredEntry::length)
                .sum();
    }

    /** The last index that another log, which ends at this entry, is sure to have in common with this one, or 0. */
    public long sharedThrough(EntryId otherLast) {
        for (long index = Math.min(otherLast.index(), lastIndex()); index >= oldestKnownIndex(); index--) {
            if (idAt(index).term() == otherLast.term()) {
                return index;
            }
        }
        return 0;
    }

    public boolean holds(EntryId id) {
        return id.index() >= baseIndex
                && id.index() <= lastIndex()
                && idAt(id.index()).equals(id);
    }

    /** The last index of a run of entries that follows {@code previous} and is small enough for one message. */
    public long endOfRun(long previous, long lastAllowed, int aboutBytes) {
        long last = previous;
        for (long bytes = 0; last < lastAllowed && bytes < aboutBytes && last - previous < RUN_ENTRIES_MAX; ) {
            bytes += get(++last).length();
        }
        return last;
    }

    /**
     * Hands over the entries after one index and up to another: at once if all are in memory, and otherwise later, when
     * the log may have changed.
     *
     * @param onUnreadable told of the entry that is damaged, or of {@link EntryId#NONE} if the log has let go of that copy
     */
    public void readRun(
            long previous,
            long last,
            BackgroundIo io,
            Consumer<List<Entry>> then,
            BiConsumer<EntryId, IOException> onUnreadable) {
        List<StoredEntry> run = entries.subList((int) (previous - baseIndex), (int) (last - baseIndex));
        List<Entry> read = new ArrayList<>(run.size());
        while (read.size() < run.size() && run.get(read.size()).isCached()) {
            read.add(run.get(read.size()).cached());
        }
        if (read.size() == run.size()) {
            then.accept(read);
            return;
        }
        List<StoredEntry> kept = List.copyOf(run);
        List<Disk.Blocking<Entry>> readers =
                kept.stream().skip(read.size()).map(StoredEntry::reader).toList();
        io.run(
                () -> {
                    for (Disk.Blocking<Entry> reader : readers) {
                        read.add(reader.call());
                    }
                    return read;
                },
                then,
                failure -> onUnreadable.accept(idIfCurrent(kept.get(read.size())), failure));
    }

    private EntryId idIfCurrent(StoredEntry entry) {
        boolean isCurrent = entry.index() > baseIndex
                && entry.index() <= lastIndex()
                && get(entry.index()).equals(entry);
        return isCurrent ? entry.id() : EntryId.NONE;
    }

    /** Replaces any entries from this one's index on. In recovery, older segments may be gone, leaving a gap. */
    void add(StoredEntry entry) {
        if (entry.index() <= baseIndex || entry.index() > lastIndex() + 1) {
            clear(new EntryId(entry.index() == 1 ? 0 : UNKNOWN_TERM, entry.index() - 1));
        } else if (entry.index() <= lastIndex()) {
            entries.subList((int) (entry.index() - baseIndex - 1), entries.size())
                    .clear();
            memberChanges.removeIf(change -> change.index() >= entry.index());
        }
        entries.add(entry);
        if (entry.members() != null) {
            memberChanges.add(entry);
        }
        appendedWeight += entry.length() + ENTRY_WEIGHT_BYTES;
    }

    void learnBaseTerm(EntryId committed) {
        if (baseTerm == UNKNOWN_TERM && committed.index() == baseIndex) {
            baseTerm = committed.term();
        }
    }

    void dropThrough(long index) {
        if (index > baseIndex) {
            baseTerm = get(index).term();
            entries.subList(0, (int) (index - baseIndex)).clear();
            memberChanges.removeIf(change -> change.index() <= index);
            baseIndex = index;
        }
    }

    void clear(EntryId base) {
        entries.clear();
        memberChanges.clear();
        baseIndex = base.index();
        baseTerm = base.term();
    }

    /** The segment that holds the entry after this index, or {@code Long.MAX_VALUE} if none does yet. */
    long segmentAfter(long index) {
        long next = Math.max(index, baseIndex) + 1;
        LogSegment segment = next > lastIndex() ? null : get(next).segment;
        return segment == null ? Long.MAX_VALUE : segment.number;
    }

    void dropSegmentsBefore(long number) {
        long index = baseIndex;
        while (segmentAfter(index) < number) {
            index++;
        }
        dropThrough(index);
    }
}
