package io.idgraph.replication.raft;

import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.RecoveryMarker;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Where MicroRaft puts votes and entries. Nothing here waits for the disk: {@link RaftCore} holds back what depends on
 * it. MicroRaft's snapshots are empty and only trim its window, and entries are applied from our log, not from here.
 */
final class LibraryStore implements RaftStore, StateMachine {
    private final GroupStore store;
    private final Supplier<RecoveryMarker> doubts;

    LibraryStore(GroupStore store, Supplier<RecoveryMarker> doubts) {
        this.store = store;
        this.doubts = doubts;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        RaftEndpoint votedFor = state.getVotedFor();
        store.vote(state.getTerm(), votedFor == null ? null : Endpoint.nodeOf(votedFor));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        entries.forEach(entry -> store.append(MemberChange.entryOf(entry.getOperation())));
    }

    @Override
    public Object getNewTermOperation() {
        boolean isInDoubt = store.term() - store.log().last().term() >= RecoveryMarker.SKIPPED_TERMS;
        return new StoredEntry(
                store.log().lastIndex() + 1, Entry.ofNewTerm(store.term(), isInDoubt ? doubts.get() : null));
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        return operation;
    }

    /** The entry that replaces them always follows at once, and does the truncating. */
    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void flush() {}

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunks) {}

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {}
}
