package io.idgraph.replication.recovery;

import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message.Recall;
import io.idgraph.replication.model.Message.Recalled;
import io.idgraph.replication.model.Run;
import io.idgraph.replication.node.NodeContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Catches a disk that went back together with its note, such as a directory that its node left behind. A peer that knew
 * a later run takes nothing from the node until that has accounted for the run, or has given up its proof.
 */
public final class RunCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RunCheck.class);

    private final NodeContext context;
    private final NodeStore store;
    private final Runnable onProofLost;

    public RunCheck(NodeContext context, Runnable onProofLost) {
        this.context = context;
        this.store = context.store();
        this.onProofLost = onProofLost;
    }

    /** Whether the message should go to its replica. */
    public boolean admits(String from, Envelope envelope) {
        if (envelope.message() instanceof Recall recall) {
            recall(from, recall.run());
            context.send(from, envelope.group(), new Recalled(recall.run()));
            return false;
        }
        long known = store.runOf(from);
        boolean isAccountedFor = known == Run.NONE
                || envelope.run().follows(known)
                || (envelope.message() instanceof Recalled recalled && recalled.run() == known);
        if (!isAccountedFor) {
            context.send(from, envelope.group(), new Recall(known));
        } else if (known != envelope.run().number()) {
            store.recordRunOf(from, envelope.run().number());
        }
        return isAccountedFor && !(envelope.message() instanceof Recalled);
    }

    private void recall(String peer, long run) {
        if (!store.accountsFor(run)) {
            LOG.warn("{} has known this node on a newer disk, so this one is out of date", peer);
            store.wentBackFrom(run);
            onProofLost.run();
        }
    }
}
