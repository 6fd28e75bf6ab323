package io.idgraph.replication.raft;

import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Membership;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import java.util.Collection;

/**
 * An entry that changes the members, as MicroRaft wants it. It never says who was removed: MicroRaft would stop a
 * replica for good on replaying its own removal, even if a later entry brings it back.
 */
record MemberChange(StoredEntry entry, Membership members) implements UpdateRaftGroupMembersOp {
    private static final long serialVersionUID = 1;
    private static final Endpoint NOBODY = new Endpoint("");

    static Object operationOf(StoredEntry entry) {
        Membership members = entry.members();
        return members == null ? entry : new MemberChange(entry, members);
    }

    static StoredEntry entryOf(Object operation) {
        return operation instanceof MemberChange change ? change.entry : (StoredEntry) operation;
    }

    @Override
    public Collection<RaftEndpoint> getMembers() {
        return Endpoint.membersOf(members);
    }

    @Override
    public Collection<RaftEndpoint> getVotingMembers() {
        return Endpoint.votersOf(members);
    }

    @Override
    public RaftEndpoint getEndpoint() {
        return NOBODY;
    }

    @Override
    public MembershipChangeMode getMode() {
        return MembershipChangeMode.ADD_LEARNER;
    }
}
