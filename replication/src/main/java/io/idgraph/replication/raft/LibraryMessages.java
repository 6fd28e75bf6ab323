package io.idgraph.replication.raft;

import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.Message.Ballot;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;

/** Translates between our messages and MicroRaft's. */
final class LibraryMessages {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private LibraryMessages() {}

    static LogEntry logEntry(StoredEntry entry) {
        return logEntry(entry.index(), entry.term(), MemberChange.operationOf(entry));
    }

    static LogEntry logEntry(long index, int term, Object operation) {
        return MODELS.createLogEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setOperation(operation)
                .build();
    }

    /** The start ID is that of the candidate, for a vote as for its request. */
    static Message.Raft fromLibrary(RaftMessage message, long startId) {
        int term = message.getTerm();
        return switch (message) {
            case AppendEntriesSuccessResponse m ->
                new Message.Appended(term, m.getFlowControlSequenceNumber(), m.getLastLogIndex());
            case PreVoteRequest m ->
                new Message.VoteRequest(
                        term, Ballot.PRE_VOTE, new EntryId(m.getLastLogTerm(), m.getLastLogIndex()), startId);
            case VoteRequest m ->
                new Message.VoteRequest(
                        term,
                        m.isSticky() ? Ballot.ORDINARY : Ballot.HANDOVER,
                        new EntryId(m.getLastLogTerm(), m.getLastLogIndex()),
                        startId);
            case PreVoteResponse m -> new Message.Vote(term, true, m.isGranted(), startId);
            case VoteResponse m -> new Message.Vote(term, false, m.isGranted(), startId);

            default -> throw new IllegalArgumentException("never sent: " + message.getClass());
        };
    }

    static RaftMessage toLibrary(Integer group, Endpoint sender, Message.Raft message) {
        return switch (message) {
            case Message.Append m ->
                MODELS.createAppendEntriesRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(m.term())
                        .setPreviousLogTerm(m.previous().term())
                        .setPreviousLogIndex(m.previous().index())
                        .setCommitIndex(m.commitIndex())
                        .setFlowControlSequenceNumber(m.flow())
                        .setLogEntries(logEntries(m))
                        .build();
            case Message.Appended m ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(m.term())
                        .setFlowControlSequenceNumber(m.flow())
                        .setLastLogIndex(m.lastIndex())
                        .build();
            case Message.VoteRequest m
            when m.ballot() == Ballot.PRE_VOTE ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(m.term())
                        .setLastLogTerm(m.last().term())
                        .setLastLogIndex(m.last().index())
                        .build();
            case Message.VoteRequest m ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(m.term())
                        .setLastLogTerm(m.last().term())
                        .setLastLogIndex(m.last().index())
                        .setSticky(m.ballot() == Ballot.ORDINARY)
                        .build();
            case Message.Vote m
            when m.isPreVote() ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(m.term())
                        .setGranted(m.granted())
                        .build();
            case Message.Vote m ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(m.term())
                        .setGranted(m.granted())
                        .build();
            case Message.TakeOver m ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(m.term())
                        .setLastLogTerm(m.last().term())
                        .setLastLogIndex(m.last().index())
                        .build();
            case Message.Refused m -> throw new IllegalArgumentException("AppendSender handles " + m);
        };
    }

    private static List<LogEntry> logEntries(Message.Append append) {
        List<LogEntry> entries = new ArrayList<>(append.entries().size());
        long index = append.previous().index();
        for (Entry entry : append.entries()) {
            entries.add(logEntry(new StoredEntry(++index, entry)));
        }
        return entries;
    }
}
