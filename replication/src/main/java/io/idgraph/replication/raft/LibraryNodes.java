package io.idgraph.replication.raft;

import static io.idgraph.replication.raft.LibraryMessages.MODELS;

import io.idgraph.replication.log.GroupLog;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;

/** Builds a MicroRaft node that goes on from a replica's settled position. */
final class LibraryNodes {
    /** Far above our own limit, so that the window always has room for a new leader's first entry. */
    private static final int SPARE_ENTRIES = 4096;

    private LibraryNodes() {}

    static RaftNodeImpl restore(
            RaftNode.RaftNodeBuilder builder, GroupStore store, RaftOwner owner, String self, int window) {
        CommitPoint settled = store.settled();
        // Two snapshots close together move MicroRaft's head backwards, and it takes one at each multiple of the
        // window. So it restarts from such a multiple, with stand-ins for the committed entries after it.
        long start = settled.index() - settled.index() % window;
        List<LogEntry> entries = entriesAfter(start, store);
        RaftConfig config = RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(LibraryClock.SILENCE_SECONDS)
                .setLeaderElectionTimeoutMillis(1000)
                .setCommitCountToTakeSnapshot(window)
                .setMaxPendingLogEntryCount(entries.size() + SPARE_ENTRIES)
                .setAppendEntriesRequestBatchSize(1)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
        LibraryStore libraryStore = new LibraryStore(store, owner::newDoubt);
        RaftNodeImpl node = (RaftNodeImpl) builder.setGroupId(store.id())
                .setConfig(config)
                .setStore(libraryStore)
                .setStateMachine(libraryStore)
                .setRestoredState(restoredState(store, self, start, entries))
                .build();
        node.state().commitIndex(settled.index());
        node.state().lastApplied(settled.index());
        return node;
    }

    private static List<LogEntry> entriesAfter(long start, GroupStore store) {
        CommitPoint settled = store.settled();
        GroupLog log = store.log();
        List<LogEntry> entries = new ArrayList<>();
        for (long index = start + 1; index <= settled.index(); index++) {
            entries.add(LibraryMessages.logEntry(index, settled.entry().term(), settled));
        }
        for (long index = settled.index() + 1; index <= log.lastIndex(); index++) {
            entries.add(LibraryMessages.logEntry(log.get(index)));
        }
        return entries;
    }

    private static RestoredRaftState restoredState(GroupStore store, String self, long start, List<LogEntry> entries) {
        CommitPoint settled = store.settled();
        RaftGroupMembersView members = MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(Endpoint.membersOf(settled.members()))
                .setVotingMembers(Endpoint.votersOf(settled.members()))
                .build();
        SnapshotEntry snapshot = MODELS.createSnapshotEntryBuilder()
                .setIndex(start)
                .setTerm(settled.entry().term())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(members)
                .build();
        String votedFor = store.votedFor();
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Endpoint(self))
                        .setVoting(settled.members().voters().contains(self))
                        .build(),
                members,
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(store.term())
                        .setVotedFor(votedFor == null ? null : new Endpoint(votedFor))
                        .build(),
                snapshot,
                entries);
    }
}
