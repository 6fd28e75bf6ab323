package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Turns the tasks that the rules have queued into ordinary block, part and retry events. A task leaves the replicated
 * queue only after its events are saved, so a new leader takes up where the old one stopped.
 */
final class Repairer {
    private static final long ROOM_RETRY_MILLIS = 2_000;

    private final Loop loop;
    private final TenantRef tenant;
    private final Sequencer sequencer;
    private final WriteQueue queue;
    private RepairSearch search = new RepairSearch();
    private boolean due;
    private boolean underWay;
    private long restsUntil = Long.MIN_VALUE;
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
        due = !underWay && loop.millis() >= restsUntil && home.rules().needsRepair();
    }

    /** Completes once the events head the queue. The tenant must be still until then. */
    CompletableFuture<Void> start(HomeReplica home) {
        RepairSearch current = search;
        // It goes on only after a step that has succeeded.
        search = new RepairSearch();
        var saved = new CompletableFuture<Outcomes>();
        return sequencer
                .inquire(home, current::nextStep)
                .thenCompose(repairs -> thoseThatFit(home, repairs.events(), 0, saved)
                        .thenAccept(events -> {
                            if (events.count() == 0 && repairs.events().count() > 0) {
                                restsUntil = loop.millis() + ROOM_RETRY_MILLIS;
                            }
                            carryOut(home, new Repairs(events, repairs.progress()), current, saved);
                        }))
                .whenComplete((_, thrown) -> {
                    if (thrown != null) {
                        saved.completeExceptionally(thrown);
                    }
                });
    }

    /** Leaves out the blocks, which come first, for which a node has no room. Their hubs stay due. */
    private CompletableFuture<EventBatch> thoseThatFit(
            HomeReplica home, EventBatch events, int next, CompletableFuture<Outcomes> saved) {
        EventCursor event = events.cursor(next);
        if (!event.next() || event.op() != Op.BLOCK) {
            return CompletableFuture.completedFuture(events);
        }
        Write block = sequencer.unrequested(home, events.slice(next, next + 1));
        Futures.forward(saved, block.result());
        return sequencer
                .admitBlocks(block, true, hubs -> sequencer.inquire(home, planner -> planner.resolve(hubs, false)))
                .handle((_, refusal) -> refusal == null)
                .thenCompose(fits -> fits
                        ? thoseThatFit(home, events, next + 1, saved)
                        : thoseThatFit(home, without(next, events), next, saved));
    }

    private static EventBatch without(int index, EventBatch events) {
        List<Event> rest = new ArrayList<>(events.events());
        rest.remove(index);
        return EventBatch.of(rest);
    }

    private void carryOut(HomeReplica home, Repairs repairs, RepairSearch current, CompletableFuture<Outcomes> saved) {
        due = false;
        underWay = true;
        var done = Command.of(Command.Kind.REPAIRS_DONE, tenant, new ByteWriter().add(repairs.progress()::writeTo));
        Futures.forward(save(home, repairs), saved);
        Futures.whenDone(saved.thenCompose(_ -> sequencer.commitExclusively(done)), (_, thrown) -> {
            underWay = false;
            if (thrown == null) {
                search = current;
                look(home);
            }
        });
    }

    /** Takes its events out of the queue. None may be on its way to the log. */
    void withdraw() {
        queued.completeExceptionally(new ServiceException(Failure.OVERTAKEN, "the policy has changed"));
    }

    private CompletableFuture<Outcomes> save(HomeReplica home, Repairs repairs) {
        if (repairs.events().count() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        Write write = sequencer.unrequested(home, repairs.events());
        queue.addFirst(write);
        queued = write.result();
        return write.result();
    }
}
