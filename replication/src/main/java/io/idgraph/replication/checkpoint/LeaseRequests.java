package io.idgraph.replication.checkpoint;

import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Message.FetchCheckpoint;
import io.idgraph.replication.node.NodeContext;
import org.jspecify.annotations.Nullable;

/** Has the other voters keep the log that follows a fetched checkpoint, since any of them may lead before it has been sent. */
final class LeaseRequests {
    private final NodeContext context;
    private final GroupStore store;
    private @Nullable CommitPoint checkpoint;
    private String source = "";
    private long untoldBytes;
    private long toldIndex;

    LeaseRequests(NodeContext context, GroupStore store) {
        this.context = context;
        this.store = store;
    }

    void fetched(String from, CommitPoint position, int bytes) {
        source = from;
        checkpoint = position;
        untoldBytes += bytes;
    }

    void end() {
        if (checkpoint != null) {
            tell(checkpoint, null, FetchCheckpoint.END_OF_LEASE);
        }
        checkpoint = null;
    }

    /** Only progress is told, and not to the node that sees it for itself. */
    void heartbeat(@Nullable String leader) {
        if (checkpoint == null) {
            return;
        }
        long index = Math.max(checkpoint.index(), store.commitIndex());
        if (untoldBytes > 0 || index > toldIndex) {
            tell(checkpoint, untoldBytes > 0 ? source : leader, FetchCheckpoint.lease(index, untoldBytes));
        }
        untoldBytes = 0;
        toldIndex = index;
    }

    private void tell(CommitPoint position, @Nullable String leftOut, FetchCheckpoint request) {
        for (String voter : position.members().without(context.self()).voters()) {
            if (!voter.equals(leftOut)) {
                context.send(voter, store.id(), request);
            }
        }
    }
}
