package io.idgraph.replication.log;

import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.model.Trust;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one replica must remember. Changes show at once and are durable after {@link SharedLog#afterSync}. The term and
 * vote outlive the replica, in case the group comes back to this node.
 */
public final class GroupStore {
    private static final long UNSETTLED_WEIGHT_MAX = 16 << 20;

    private final int id;
    private final SharedLog shared;
    private final GroupLog log = new GroupLog();

    private int term;
    private @Nullable String votedFor;
    private Trust trust = Trust.NEW;
    private @Nullable CommitPoint removal;
    private CommitPoint settled = CommitPoint.NONE;
    private @Nullable String witness;

    private boolean saved;
    private long commitIndex;
    private long recordedCommit;
    private boolean isCommitQueued;
    private long weightAtSettling;
    private long evictedIndex;
    private long checkpointIndex;
    private long checkpointBytes;
    private boolean isCheckpointDamaged;

    GroupStore(int id, SharedLog shared) {
        this.id = id;
        this.shared = shared;
    }

    public int id() {
        return id;
    }

    public GroupLog log() {
        return log;
    }

    public int term() {
        return term;
    }

    public @Nullable String votedFor() {
        return votedFor;
    }

    public Trust trust() {
        return trust == Trust.PROVEN && witness != null ? Trust.UNPROVEN : trust;
    }

    /**
     * The peer with which a planned stop of release 0.5.1 or 0.5.0 left a parting word. If that peer still runs such a
     * release, it would admit a snapshot from the stop by the word, so this replica must promise nothing yet.
     */
    public @Nullable String awaitedWitness() {
        return trust.isForgetful() ? null : witness;
    }

    /** A witness erases the word before it answers a roll call. */
    public void witnessAnswered() {
        witness = null;
        save();
    }

    /** A recent committed position that is on record. Raft restarts from here, whatever the checkpoints do. */
    public CommitPoint settled() {
        return settled;
    }

    public long commitIndex() {
        return commitIndex;
    }

    /** Unlike the commit index, it does not go back to the settled position at a restart. */
    public long lastKnownCommit() {
        return Math.max(commitIndex, recordedCommit);
    }

    /** Whether this disk has ever had a part in the group. */
    public boolean isSaved() {
        return saved;
    }

    public boolean hasLog() {
        return settled.index() > 0;
    }

    /** The index of a checkpoint known to be durable and not known to be damaged, or zero. */
    public long checkpointIndex() {
        return checkpointIndex;
    }

    public long checkpointBytes() {
        return checkpointBytes;
    }

    /** The members as of the last entry, which is what Raft goes by. */
    public Membership members() {
        return membersAt(log.lastIndex());
    }

    public CommitPoint committed() {
        return hasLog() ? new CommitPoint(log.idAt(commitIndex), membersAt(commitIndex)) : CommitPoint.NONE;
    }

    /** A removed replica speaks for the entry that removed it, so that a peer with an old list finds the new members. */
    public ReplicaState state(boolean isWhole, boolean isLeader) {
        return removal != null && !removal.entry().isBefore(log.last())
                ? new ReplicaState(
                        term, removal.entry(), removal.members(), removal, trust(), false, false, false, null)
                : new ReplicaState(
                        term, log.last(), members(), committed(), trust(), isWhole, isLeader, false, awaitedWitness());
    }

    /** Gives every founder the same first entry. */
    public void found(Membership founders, Trust initialTrust) {
        StoredEntry first = new StoredEntry(1, Entry.of(0, founders));
        append(first);
        trust = initialTrust;
        adopt(new CommitPoint(first.id(), founders));
    }

    /** A founder that has never counted has promised nothing, however it came by its log. */
    public void recogniseAsFounder(Trust initialTrust) {
        if (trust == Trust.NEW && hasLog()) {
            trust = initialTrust;
            save();
        }
    }

    public void vote(int newTerm, @Nullable String candidate) {
        term = newTerm;
        votedFor = candidate;
        save();
    }

    /** Votes for a reopening. That will outrank this log, which so counts no more, whoever vouches for it. */
    public void pledge(int newTerm, String heir) {
        distrust(Trust.OLD);
        vote(newTerm, heir);
    }

    /** For a replica that does not count yet, so a disk with no record of the group needs none, and may still found it. */
    public void learnTerm(int newTerm) {
        if (newTerm > term) {
            term = newTerm;
            votedFor = null;
            if (saved) {
                save();
            }
        }
    }

    public void append(StoredEntry entry) {
        log.add(entry);
        shared.append(RecordKind.ENTRY, id, entry);
    }

    /**
     * Writes all entries after an index again. They share one frame, as they must: each record drops the entries after
     * it, so half a copy would lose some.
     */
    public void rewrite(long previous, List<Entry> entries) {
        for (int i = 0; i < entries.size(); i++) {
            append(new StoredEntry(previous + 1 + i, entries.get(i)));
        }
    }

    /** For a rewrite that takes several frames. It changes nothing until {@link #adoptCopies}. */
    public StoredEntry copy(long index, Entry entry) {
        var copy = new StoredEntry(index, entry);
        shared.append(RecordKind.COPY, id, copy);
        return copy;
    }

    /** They must be the last that were made, be durable, and equal the end of the log. */
    public void adoptCopies(List<StoredEntry> copies) {
        copies.forEach(log::add);
        shared.record().constant(RecordKind.COPY_ENDS).i32(id).varint(copies.size());
    }

    /** Notes progress. Records it if the members change, a multiple of {@code window} is passed, or much was logged. */
    public void commit(long index, int window) {
        if (index > commitIndex) {
            commitIndex = index;
            queueCommit();
            StoredEntry change = log.lastMemberChange(index);
            if (index / window != settled.index() / window
                    || log.appendedWeight() - weightAtSettling > UNSETTLED_WEIGHT_MAX
                    || (change != null && change.index() > settled.index())) {
                settle();
            }
        }
    }

    /** Raises {@link #lastKnownCommit} alone. */
    public void learnOfCommit(long index) {
        if (index > lastKnownCommit()) {
            recordedCommit = index;
            queueCommit();
        }
    }

    public void settle() {
        weightAtSettling = log.appendedWeight();
        adopt(committed());
    }

    /** Takes a durable checkpoint into account. A log that does not lead up to it is dropped. */
    public void checkpointed(CommitPoint position, long bytes) {
        checkpointIndex = position.index();
        checkpointBytes = bytes;
        isCheckpointDamaged = false;
        log.learnBaseTerm(position.entry());
        adopt(position);
    }

    public void checkpointDamaged() {
        checkpointIndex = 0;
        isCheckpointDamaged = true;
    }

    /** What a checkpoint must reach. A damaged one goes even if the log is whole, since the next start would believe it. */
    public long checkpointIndexNeeded() {
        return Math.max(log.baseIndex(), isCheckpointDamaged ? 1 : 0);
    }

    void distrust(Trust level) {
        if (level.isWorseThan(trust)) {
            trust = level;
            save();
        }
    }

    /** For a restored cluster, to which nothing was promised. */
    public void voidPromises() {
        trust = Trust.UNPROVEN;
        witness = null;
        removal = null;
        save();
    }

    /** Lets the replica count again. It may have voted in its term and forgotten, so it votes for nobody else in it. */
    public void prove(String self) {
        trust = Trust.PROVEN;
        witness = null;
        removal = null;
        vote(term, self);
    }

    /** Gives up an entry that cannot be read back. A committed one can be made good from a checkpoint. */
    public void lose(long index) {
        settle();
        if (index <= commitIndex) {
            log.dropThrough(index);
        } else {
            clearLog();
            distrust(Trust.LOST);
        }
    }

    /** Drops the log of a replica, whose removal is committed at this position if it has left. */
    public void dismiss(@Nullable CommitPoint position) {
        removal = position;
        trust = Trust.LOST;
        settled = CommitPoint.NONE;
        commitIndex = 0;
        recordedCommit = 0;
        checkpointIndex = 0;
        clearLog();
        save();
    }

    /** Frees the memory of entries that nobody is about to need. */
    public void evictThrough(long index) {
        for (long next = Math.max(evictedIndex, log.baseIndex()) + 1; next <= index; next++) {
            StoredEntry entry = log.get(next);
            shared.evict(entry);
            if (entry.isCached()) {
                return;
            }
            evictedIndex = next;
        }
    }

    void write(ByteWriter out) {
        out.constant(RecordKind.GROUP).i32(id).varint(term).optionalString(votedFor);
        settled.write(out).constant(trust).optional(removal, CommitPoint::write);
        writeCommit(out);
        if (witness != null) {
            // No word and no witnessed word, in the form that release 0.5.1 reads.
            out.constant(RecordKind.WORDS).i32(id);
            out.bool(true).string(witness).i64(0).bool(false).varint(0);
        }
    }

    void readWords(ByteReader in) {
        witness = in.optional(GroupStore::readPeerOfWord);
        // Release 0.5.0 also saved a witness's word and term.
        in.optional(GroupStore::readPeerOfWord);
        in.smallVarint();
    }

    private static String readPeerOfWord(ByteReader in) {
        String peer = in.string();
        in.i64();
        return peer;
    }

    void readCommit(ByteReader in) {
        recordedCommit = EntryId.readIndex(in);
    }

    /** For a log that did not record its commits, whose end is far more likely acknowledged than overwritten. */
    void presumeCommitted(long index) {
        recordedCommit = index;
    }

    private void queueCommit() {
        if (!isCommitQueued) {
            isCommitQueued = true;
            shared.addToNextFrame(this::writeQueuedCommit);
        }
    }

    private void writeQueuedCommit(ByteWriter out) {
        isCommitQueued = false;
        writeCommit(out);
    }

    private void writeCommit(ByteWriter out) {
        if (lastKnownCommit() > settled.index()) {
            out.constant(RecordKind.COMMIT).i32(id).varint(lastKnownCommit());
        }
    }

    void read(ByteReader in) {
        restore(
                in.smallVarint(),
                in.optional(ByteReader::string),
                CommitPoint.read(in),
                in.constant(Trust.values()),
                in.optional(CommitPoint::read));
    }

    void restore(int term, @Nullable String votedFor, CommitPoint settled, Trust trust, @Nullable CommitPoint removal) {
        this.term = term;
        this.votedFor = votedFor;
        this.settled = settled;
        this.trust = trust;
        this.removal = removal;
        witness = null;
        saved = true;
    }

    /** Ends recovery. The entries that still lie on disk count only if they reach the settled position. */
    void recovered() {
        commitIndex = settled.index();
        log.learnBaseTerm(settled.entry());
        if (!log.holds(settled.entry())) {
            clearLog();
        }
    }

    private void adopt(CommitPoint position) {
        if (position.index() > settled.index()) {
            settled = position;
            commitIndex = Math.max(commitIndex, position.index());
            if (!log.holds(position.entry())) {
                clearLog();
            }
            save();
        }
    }

    private Membership membersAt(long index) {
        StoredEntry change = log.lastMemberChange(index);
        return change == null || change.index() <= settled.index()
                ? settled.members()
                : Objects.requireNonNull(change.members());
    }

    private void clearLog() {
        log.clear(hasLog() ? settled.entry() : EntryId.NONE);
        evictedIndex = 0;
        log.last().write(shared.record().constant(RecordKind.CLEAR).i32(id));
    }

    void save() {
        saved = true;
        write(shared.record());
    }
}
