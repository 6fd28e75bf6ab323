package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/**
 * Turns the suspects that the rules have queued into ordinary block and retry events. A suspect leaves the replicated
 * queue only after its events are saved, so a new leader takes up where the old one stopped.
 *
 * <p>Events must be worked out while the writes pause, which empties every stage of a spread tenant's epochs. Most
 * splits free no held pair, so such a tenant is first searched beside its writes.
 */
final class Repairer {
    private final Loop loop;
    private final Shard shard;
    private final TenantReplica tenant;
    private final Sequencer sequencer;
    private final WriteQueue queue;
    private boolean due;
    private boolean underWay;
    private boolean needsPause;

    Repairer(Loop loop, Shard shard, TenantReplica tenant, Sequencer sequencer, WriteQueue queue) {
        this.loop = loop;
        this.shard = shard;
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.queue = queue;
    }

    /** Whether it needs the writes to pause. */
    boolean isDue() {
        return due;
    }

    /** Called now and then, not for each event, so that one step deals with many splits. */
    void look(HomeReplica home) {
        boolean isNeeded = !underWay && home.rules().needsRepair();
        due = isNeeded && (home.isWhole() || needsPause);
        if (isNeeded && !due) {
            underWay = true;
            var search = tenant.homeAtLeast(0).thenCompose(_ -> sequencer.inquire(home, RepairSearch::nextStep));
            lookAgainAfter(home, search.thenCompose(repairs -> {
                needsPause = needsPause(repairs);
                return needsPause ? CompletableFuture.completedFuture(null) : saveAll(home, repairs);
            }));
        }
    }

    /** Completes once the events head the queue. The tenant must be still until then. */
    CompletableFuture<Void> start(HomeReplica home) {
        return sequencer.inquire(home, RepairSearch::nextStep).thenAccept(repairs -> {
            due = false;
            underWay = true;
            needsPause = needsPause(repairs);
            lookAgainAfter(home, saveAll(home, repairs));
        });
    }

    /**
     * A pause would hold up all that the lanes have under way, about once a second. A retry that other events have
     * overtaken is only judged by the rules as they then stand, like an operator's, but a block would be carried out.
     */
    private boolean needsPause(Repairs repairs) {
        EventBatch events = repairs.events();
        return events.count() > 0 && (sequencer.lanes().isEmpty() || !events.hasOnly(Op.RETRY));
    }

    private CompletableFuture<Void> saveAll(HomeReplica home, Repairs repairs) {
        return save(home, repairs).thenCompose(_ -> saveProgress(repairs));
    }

    private void lookAgainAfter(HomeReplica home, CompletableFuture<?> step) {
        Futures.whenDone(step, loop, (_, thrown) -> {
            underWay = false;
            if (thrown == null
                    && tenant.ownership().active() != null
                    && (needsPause || home.rules().repairs().fillsAStep())) {
                look(home);
            }
        });
    }

    /** It takes no position and no plan depends on it, so it may come between any two epochs. */
    private CompletableFuture<Void> saveProgress(Repairs repairs) {
        var progress = new ByteWriter().add(repairs.progress()::writeTo);
        return shard.propose(Command.of(Command.Kind.REPAIRS_DONE, tenant.ref(), progress))
                .thenAccept(_ -> {});
    }

    private CompletableFuture<?> save(HomeReplica home, Repairs repairs) {
        if (repairs.events().count() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        Write write = Write.ofSystem(repairs.events(), home.spelling(), loop);
        queue.addFirst(write);
        return write.result();
    }
}
