package io.idgraph.cluster.home;

import io.idgraph.cluster.call.Futures;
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
import io.idgraph.graph.spread.EpochDraft;
import io.idgraph.graph.spread.EpochPlan;
import io.idgraph.graph.spread.EpochPlanner;
import io.idgraph.graph.spread.RangeMove;
import io.idgraph.graph.spread.Written;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a spread tenant's writes through epochs: draft, commit and run, deliver. Only the middle stage takes one epoch
 * at a time. Under load the next few are being drafted meanwhile, and each is brought up to date when its turn comes.
 */
final class Epochs {
    private static final int BYTES_MAX = 4 << 20;
    private static final int UNDER_WAY_MAX = 4;

    private final HomeContext context;
    private final Shard shard;
    private final TenantReplica tenant;
    private final WriteQueue queue;
    private final Courier courier;
    private final Consumer<@Nullable Throwable> onProgress;
    /** In the order in which they will be committed. */
    private final Deque<Epoch> underWay = new ArrayDeque<>();

    private final Undelivered undelivered = new Undelivered();

    private long begun;
    private int eventsMax;

    /** {@code onProgress} hears when there may be room for another epoch, or why all under way were given up. */
    Epochs(
            HomeContext context,
            Shard shard,
            TenantReplica tenant,
            WriteQueue queue,
            Courier courier,
            Consumer<@Nullable Throwable> onProgress) {
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
        this.queue = queue;
        this.courier = courier;
        this.onProgress = onProgress;
        eventsMax = context.settings().epochEventsMax();
    }

    /** While this holds, nothing else may enter the tenant's log. */
    boolean isBusy() {
        return !underWay.isEmpty();
    }

    Undelivered undelivered() {
        return undelivered;
    }

    /** Begins as many epochs as are worth having. Their writes are acknowledged when every slice has its part. */
    void begin(HomeReplica home) {
        while (!queue.isEmpty() && (underWay.isEmpty() || isWorthOverlapping())) {
            List<Write.Part> parts = queue.take(eventsMax, BYTES_MAX, home.phoneRegion());
            if (parts.isEmpty()) {
                return;
            }
            List<EventBatch> batches = parts.stream().map(Write.Part::events).toList();
            var draft = new Drafting(context).draft(shard.id(), tenant.ref(), home.view(), batches, begun++);
            underWay.add(new Epoch(parts, draft));
            if (underWay.size() == 1) {
                decideFirst(home);
            }
        }
    }

    /** Moves the first part of a range to another shard. Every epoch before must have been delivered. */
    CompletableFuture<Void> move(HomeReplica home, RangeMove move) {
        View view = home.view();
        var planner = EpochPlanner.move(move, context.settings().chunkBytes() / 2);
        var asker = context.questions().forPlanner(tenant.ref().id(), view, context.deadline());
        return InquiryRunner.run(planner, asker)
                .thenCompose(plan -> commit(EpochHeader.after(view).moving(move.from(), move.to()), plan, List.of()))
                .thenCompose(_ -> courier.deliver(home));
    }

    /** Not if a draft is already waiting for its turn: another would only grow stale behind it. */
    private boolean isWorthOverlapping() {
        return queue.bytes() >= context.settings().busyEpochBytes()
                && underWay.size() < UNDER_WAY_MAX
                && underWay.stream().allMatch(epoch -> epoch.proposed || !epoch.draft.isDone());
    }

    /** The epoch will be brought up to the present state, and is void if another leader takes the home past that. */
    private void decideFirst(HomeReplica home) {
        View before = home.view();
        Epoch epoch = underWay.getFirst();
        epoch.draft
                .thenCombine(courier.makeRoom(home), (draft, _) -> draft)
                .thenCompose(draft -> decide(home, before, epoch, draft))
                .whenCompleteAsync(
                        (decided, thrown) -> {
                            if (thrown == null && decided) {
                                finishFirst(home, before);
                            } else {
                                giveUp();
                            }
                            onProgress.accept(thrown);
                        },
                        context.loop());
    }

    /** Gives false if the epoch was too large. */
    private CompletableFuture<Boolean> decide(HomeReplica home, View before, Epoch epoch, Optional<EpochDraft> draft) {
        EpochPlan plan = draft.map(found -> found.finish(epoch.missed, EpochPlanner.READ_SET_BYTES))
                .orElse(null);
        if (plan == null) {
            eventsMax = Math.max(1, epoch.events() / 4);
            return CompletableFuture.completedFuture(false);
        }
        eventsMax = Math.min(context.settings().epochEventsMax(), eventsMax + eventsMax / 4 + 1);
        epoch.proposed = true;
        var committed = commit(EpochHeader.after(before), plan, Write.requests(epoch.parts));
        var delivered = committed.thenCompose(outcomes -> courier.deliver(home).thenApply(_ -> outcomes));
        undelivered.add(before, home.positionAfter(epoch.events()), draft.orElseThrow(), delivered);
        Write.answer(epoch.parts, delivered);
        context.loop().execute(() -> onProgress.accept(null));
        return committed.thenApply(_ -> true);
    }

    private void finishFirst(HomeReplica home, View before) {
        long position = before.position() + underWay.removeFirst().events();
        boolean nothingRanSince = home.outboxes().getFirst().epoch() == before.epoch()
                && home.view().position() == position;
        if (!nothingRanSince) {
            giveUp();
        }
        if (!underWay.isEmpty()) {
            var written = new Written(home.outboxes().getLast().mutations());
            underWay.forEach(later -> later.missed.add(written));
            decideFirst(home);
        }
    }

    /** The later epochs go too, since they may hold the rest of a request. */
    private void giveUp() {
        while (!underWay.isEmpty()) {
            Epoch epoch = underWay.removeLast();
            if (!epoch.proposed) {
                queue.putBack(epoch.parts);
            }
        }
    }

    private CompletableFuture<List<Outcomes>> commit(EpochHeader header, EpochPlan plan, List<RequestPart> requests) {
        var body = header.writeTo(new ByteWriter());
        plan.writeTo(body);
        return Futures.attempt(() ->
                shard.propose(Command.of(Command.Kind.EPOCH, tenant.ref(), body).carrying(requests)));
    }

    private static final class Epoch {
        final List<Write.Part> parts;
        final CompletableFuture<Optional<EpochDraft>> draft;
        /** What was ahead of it when its draft began, and has run since. */
        final List<Written> missed = new ArrayList<>();

        boolean proposed;

        Epoch(List<Write.Part> parts, CompletableFuture<Optional<EpochDraft>> draft) {
            this.parts = parts;
            this.draft = draft;
        }

        int events() {
            return parts.stream().mapToInt(part -> part.events().count()).sum();
        }
    }
}
