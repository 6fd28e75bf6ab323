package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.request.RequestPart;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/**
 * Turns the tasks that the rules have queued into ordinary block, part and retry events. A task leaves the replicated
 * queue only after its events are saved, so a new leader takes up where the old one stopped.
 */
final class Repairer {
    private final Loop loop;
    private final TenantRef tenant;
    private final Sequencer sequencer;
    private final WriteQueue queue;
    private RepairSearch search = new RepairSearch();
    private boolean due;
    private boolean underWay;
    private CompletableFuture<?> queued = CompletableFuture.completedFuture(null);

    Repairer(Loop loop, TenantRef tenant, Sequencer sequencer, WriteQueue queue) {
        this.loop = loop;
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.queue = queue;
    }

    boolean isDue() {
        return due;
    }

    /** Called now and then, not for each event, since a repair costs the writes a pause. */
    void look(HomeReplica home) {
        due = !underWay && home.rules().needsRepair();
    }

    /** Completes once the events head the queue. The tenant must be still until then. */
    CompletableFuture<Void> start(HomeReplica home) {
        RepairSearch current = search;
        // It goes on only after a step that has succeeded.
        search = new RepairSearch();
        return sequencer.inquire(home, current::nextStep).thenAccept(repairs -> {
            due = false;
            underWay = true;
            var done = Command.of(Command.Kind.REPAIRS_DONE, tenant, new ByteWriter().add(repairs.progress()::writeTo));
            Futures.whenDone(save(home, repairs).thenCompose(_ -> sequencer.commitExclusively(done)), (_, thrown) -> {
                underWay = false;
                if (thrown == null) {
                    search = current;
                    look(home);
                }
            });
        });
    }

    /** Takes its events out of the queue. None may be on its way to the log. */
    void withdraw() {
        queued.completeExceptionally(new ServiceException(Failure.OVERTAKEN, "the policy has changed"));
    }

    private CompletableFuture<?> save(HomeReplica home, Repairs repairs) {
        if (repairs.events().count() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        var unrequested = new RequestPart(null, 0, repairs.events().count());
        var write = new Write(repairs.events(), unrequested, home.spelling(), loop.millis());
        queue.addFirst(write);
        queued = write.result();
        return write.result();
    }
}
