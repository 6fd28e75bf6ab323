package io.idgraph.cluster.home;

import io.idgraph.cluster.call.Futures;
import io.idgraph.cluster.call.Method;
import io.idgraph.cluster.read.InquiryRunner;
import io.idgraph.cluster.request.RequestPart;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.EpochHeader;
import io.idgraph.cluster.shard.HomeReplica;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.shard.View;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.rules.Outcomes;
import io.idgraph.graph.spread.EpochPlan;
import io.idgraph.graph.spread.EpochPlanner;
import io.idgraph.graph.spread.Inquiry;
import io.idgraph.graph.spread.RangeMove;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a spread tenant through one epoch at a time: ask the slices, commit the plan, deliver the write sets. An epoch
 * may be planned while the one before is being delivered, but is committed only afterwards. So the home never owes more
 * than one epoch, and a new leader has only that one to send again.
 */
final class Epochs {
    private static final int BYTES_MAX = 4 << 20;

    private final HomeContext context;
    private final Shard shard;
    private final TenantReplica tenant;
    private final SortedSet<Integer> fullShards = new TreeSet<>();
    private CompletableFuture<Void> delivery = CompletableFuture.completedFuture(null);
    private long deliveryEpoch = -1;
    private int eventsMax;

    Epochs(HomeContext context, Shard shard, TenantReplica tenant) {
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
        eventsMax = context.settings().epochEventsMax();
    }

    /** Completes once the epoch is decided. Its writes are acknowledged later, when every slice has its part. */
    CompletableFuture<Void> decide(HomeReplica home, WriteQueue queue) {
        List<Write.Part> parts = queue.take(eventsMax, BYTES_MAX, home.phoneRegion());
        if (parts.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        View view = home.view();
        List<EventBatch> batches = parts.stream().map(Write.Part::events).toList();
        return plan(view, new EpochPlanner(tenant.keys(), view.placement(), batches))
                .whenComplete((plan, thrown) -> {
                    if (thrown != null || plan.tooLarge()) {
                        queue.putBack(parts);
                    }
                })
                .thenCompose(plan -> {
                    if (plan.tooLarge()) {
                        eventsMax = Math.max(
                                1, batches.stream().mapToInt(EventBatch::count).sum() / 4);
                        return CompletableFuture.completedFuture(null);
                    }
                    eventsMax = Math.min(context.settings().epochEventsMax(), eventsMax + eventsMax / 4 + 1);
                    var committed = commit(EpochHeader.after(view), plan, Write.requests(parts));
                    Write.answer(
                            parts,
                            committed.thenCompose(outcomes -> deliver(home).thenApply(_ -> outcomes)));
                    return committed.thenAccept(_ -> {});
                });
    }

    /** Moves the first part of a range to another shard. */
    CompletableFuture<Void> move(HomeReplica home, RangeMove move) {
        View view = home.view();
        var planner = EpochPlanner.move(move, context.settings().chunkBytes() / 2);
        return plan(view, planner)
                .thenCompose(plan -> commit(EpochHeader.after(view).moving(move.from(), move.to()), plan, List.of()))
                .thenCompose(_ -> deliver(home));
    }

    /** Completes once every slice has the last epoch. */
    CompletableFuture<Void> deliver(HomeReplica home) {
        if (deliveryEpoch != home.view().epoch() || delivery.isCompletedExceptionally()) {
            deliveryEpoch = home.view().epoch();
            List<CompletableFuture<Void>> sent = new ArrayList<>();
            home.outbox().forEach((target, writeSet) -> sent.add(send(target, writeSet)));
            delivery = Futures.all(sent);
        }
        return delivery;
    }

    boolean deliveryFailed() {
        return delivery.isCompletedExceptionally();
    }

    boolean isFull(int target) {
        return fullShards.contains(target);
    }

    boolean anySliceIsFull(HomeReplica home) {
        return !fullShards.isEmpty()
                && home.view().placement().shards().stream().anyMatch(this::isFull);
    }

    /** Nothing is delivered to a full shard, so it has to be asked whether it still is. */
    void recheckFullShards() {
        for (int target : List.copyOf(fullShards)) {
            context.capacity().exchange(target, false).thenAccept(full -> noteFull(target, full));
        }
    }

    private CompletableFuture<Void> send(int target, byte[] writeSet) {
        var unsent = new ArrayDeque<>(List.of(writeSet));
        return new Transfer(context, tenant.ref(), target, Method.DELIVER_WRITE_SET, deliveryEpoch)
                .send(unsent::poll)
                .thenAccept(reply -> noteFull(target, reply.bool()));
    }

    private CompletableFuture<EpochPlan> plan(View view, Inquiry<EpochPlan> planner) {
        var asker = context.questions().forPlanner(shard.id(), tenant, view, context.deadline());
        CompletableFuture<Void> earlierEpoch = deliver(tenant.succession().require());
        return Futures.attempt(() -> InquiryRunner.run(planner, asker)).thenCombine(earlierEpoch, (plan, _) -> plan);
    }

    private CompletableFuture<List<Outcomes>> commit(EpochHeader header, EpochPlan plan, List<RequestPart> requests) {
        var body = header.writeTo(new ByteWriter());
        plan.writeTo(body);
        return Futures.attempt(() ->
                shard.propose(Command.of(Command.Kind.EPOCH, tenant.ref(), body).carrying(requests)));
    }

    private void noteFull(int target, boolean full) {
        if (full) {
            fullShards.add(target);
        } else {
            fullShards.remove(target);
        }
    }
}
