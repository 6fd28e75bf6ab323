package io.idgraph.cluster.epoch;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.request.RequestId;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.epoch.EpochPlan;
import io.idgraph.graph.epoch.EpochPlanner;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.state.Tidying;
import io.idgraph.platform.Linger;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a spread tenant's writes through epochs: draft, commit, run, deliver. Under load each stage has its own epochs
 * in hand, so a draft misses those ahead of it. The home's replicas make up for that when they run it.
 */
public final class Epochs {
    private static final int BYTES_MAX = 4 << 20;

    /** Bounds the write sets, which wide events make far larger than themselves. */
    private static final long WEIGHT_MAX = 2 << 20;
    /** Enough to pay for a slice's messages. Other tenants' writes wait behind an epoch's entry, so no more. */
    private static final int EVENTS_PER_SLICE = 1_500;

    private static final int DRAFTS_MAX = 3;
    private static final int BEATS_PER_EPOCH = 7;
    /** Long enough for a slice to commit and apply one write set before the next comes. */
    private static final long LANE_EPOCH_MILLIS = 40;

    /** One more than the home's own, since a round has the recall to make too. */
    private static final int LANE_DRAFTS_MAX = 4;

    private static final int LANE_DELIVERIES_MAX = 4;

    /** One is committed while another runs. */
    private static final int PROPOSED_MAX = 2;

    private final LeaderContext context;
    private final Shard shard;
    private final TenantReplica tenant;
    private final WriteQueue queue;
    private final EpochSender sender;
    private final Executor turns;
    private final Linger linger;
    private final Consumer<@Nullable Throwable> onProgress;
    /** In the order in which they will be proposed. */
    private final Deque<Draft> drafts = new ArrayDeque<>();

    private final Deque<Proposed> proposed = new ArrayDeque<>();
    private final LaneSwitch lanes;
    private long puller;
    private long lastPulledAt = Long.MIN_VALUE / 2;

    private @Nullable Throwable failure;
    private boolean awaitsDelivery;
    private boolean isUrgent;
    private long wakeAt = Long.MAX_VALUE;
    private long lastBegunAt = Long.MIN_VALUE / 2;
    private long begun;
    private int eventsMax;

    /** {@code onProgress} hears when there may be room for another epoch, or why all under way were given up. */
    public Epochs(
            LeaderContext context,
            Shard shard,
            TenantReplica tenant,
            WriteQueue queue,
            EpochSender sender,
            Executor turns,
            Consumer<@Nullable Throwable> onProgress) {
        this.turns = turns;
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
        this.queue = queue;
        this.sender = sender;
        this.onProgress = onProgress;
        linger = context.beat().newLinger();
        lanes = new LaneSwitch(context, shard.id());
        eventsMax = context.settings().epochEventsMax();
    }

    /** A write has joined the queue. */
    public void noteWrite(boolean mayLinger) {
        if (mayLinger) {
            linger.countRequest();
        } else {
            isUrgent = true;
        }
    }

    /** While this holds, nothing else may enter the tenant's log. */
    public boolean isBusy() {
        return !drafts.isEmpty() || !proposed.isEmpty();
    }

    /** The lanes that gateways should use. */
    public List<Integer> lanes() {
        return lanes.advised();
    }

    /** Whether a lane's copy of the request is on its way into the log. */
    public boolean isInLanes(RequestId id) {
        return !lanes.pulled().isEmpty()
                && unrun().filter(LanesDraft.class::isInstance)
                        .flatMap(draft -> draft.requests().stream())
                        .anyMatch(request -> id.equals(request.id()));
    }

    /** To be called a few times a second. */
    public void reviewLanes(HomeReplica home, boolean hasRoom) {
        lanes.look(home, hasRoom);
    }

    /** Begins as many epochs as are worth having. Their writes are acknowledged once they have run here. */
    public void begin(HomeReplica home) {
        int slices = home.view().placement().shards().size();
        while (!queue.isEmpty() && mayDraftQueue()) {
            lastBegunAt = context.loop().millis();
            List<Write.Part> parts =
                    queue.take(Math.min(eventsMax, EVENTS_PER_SLICE * slices), BYTES_MAX, WEIGHT_MAX, home.spelling());
            if (parts.isEmpty()) {
                break;
            }
            linger.tookTurn();
            isUrgent = !queue.isEmpty();
            View view = deliveredView(home);
            List<EventBatch> batches = parts.stream().map(Write.Part::events).toList();
            var result = new Drafting(context).draft(shard.id(), tenant.ref(), view, batches, isBusy(), begun++);
            add(new HomeDraft(tenant.ref(), queue, parts, view.epoch(), result), home);
        }
        if (!lanes.pulled().isEmpty() && mayOverlap() && hasPassed(lastPulledAt + LANE_EPOCH_MILLIS)) {
            pullLanes(home);
        }
    }

    private void pullLanes(HomeReplica home) {
        lastPulledAt = context.loop().millis();
        puller = puller != 0 ? puller : context.loop().random().nextLong();
        var pull = new LaneCalls.Pull(tenant.ref(), puller, deliveredView(home), home.spelling(), lanes.advised());
        add(new LanesDraft(context, home, pull, lanes.pulled(), unrun().toList()), home);
        wakeAfter(LANE_EPOCH_MILLIS);
    }

    /** Asking only for what the slices have keeps deliveries out of the writes' wait. */
    private View deliveredView(HomeReplica home) {
        return Objects.requireNonNullElse(home.recent().viewAt(sender.deliveredEpoch()), home.view());
    }

    private Stream<Draft> unrun() {
        return Stream.concat(proposed.stream().map(Proposed::draft), drafts.stream());
    }

    private void add(Draft draft, HomeReplica home) {
        drafts.add(draft);
        Futures.whenDone(draft.ready(), turns, (_, _) -> advance(home));
    }

    /** Moves the first part of a range to another shard. Every epoch before must have been delivered. */
    public CompletableFuture<Void> move(HomeReplica home, RangeMove move) {
        var planner = EpochPlanner.move(move, context.settings().chunkBytes() / 2);
        return runAlone(home, planner, EpochHeader.after(home.view()).moving(move.from(), move.to()));
    }

    /** Gives the next profiles their lookup entries. Every epoch before must have been delivered. */
    public CompletableFuture<Void> fillLookupTable(HomeReplica home) {
        var planner = EpochPlanner.fillLookupTable(
                home.view().placement(),
                home.rules().lookupCoverage(),
                context.settings().copiedProfileSizeMax(),
                context.settings().chunkBytes() / 2);
        return runAlone(home, planner, EpochHeader.after(home.view()));
    }

    /** Every epoch before must have been delivered. */
    public CompletableFuture<Void> tidy(HomeReplica home, Tidying tidying) {
        var planner = EpochPlanner.tidy(tenant.keys(), home.view().placement(), tidying);
        return runAlone(home, planner, EpochHeader.after(home.view()));
    }

    private CompletableFuture<Void> runAlone(HomeReplica home, ScatterGather<EpochPlan> planner, EpochHeader header) {
        var asker = context.questions().forPlanner(tenant.ref().id(), home.view(), context.deadline());
        return InquiryRunner.run(planner, asker)
                .thenCompose(plan -> {
                    var body = header.writeTo(new ByteWriter()).add(plan::writeTo);
                    return shard.propose(Command.of(Command.Kind.EPOCH, tenant.ref(), body));
                })
                .thenCompose(_ -> sender.deliver(home));
    }

    /** Puts back the writes of every draft. None can go alone, since the next may hold the rest of a request. */
    public void dropDrafts() {
        while (!drafts.isEmpty()) {
            drafts.removeLast().giveUp();
        }
    }

    /**
     * An epoch's messages cost the same however few events it has, so a busy node spaces small ones. They overlap only
     * with those of lanes, which would never leave them a turn.
     */
    private boolean mayDraftQueue() {
        boolean isLarge = queue.bytes() >= context.settings().busyEpochBytes();
        if (isBusy() && !(mayOverlap() && (isLarge || !lanes.pulled().isEmpty()))) {
            return false;
        }
        long spacing = Math.max(BEATS_PER_EPOCH * context.beat().periodMillis(), isBusy() ? 2 * LANE_EPOCH_MILLIS : 0);
        long turnAt = context.loop().millis() + (isUrgent ? 0 : linger.millisUntilTurn());
        return isLarge || hasPassed(Math.max(turnAt, lastBegunAt + spacing));
    }

    /** If not, there will be progress to hear of by then. */
    private boolean hasPassed(long time) {
        long waitMillis = time - context.loop().millis();
        if (waitMillis > 0) {
            wakeAfter(waitMillis);
        }
        return waitMillis <= 0;
    }

    private void wakeAfter(long millis) {
        long time = context.loop().millis() + millis;
        if (time < wakeAt) {
            wakeAt = time;
            context.loop().schedule(millis, () -> {
                wakeAt = wakeAt == time ? Long.MAX_VALUE : wakeAt;
                onProgress.accept(null);
            });
        }
    }

    /** Not if a draft is already waiting for its turn: another would only grow stale behind it. */
    private boolean mayOverlap() {
        return failure == null
                && drafts.size() < (lanes.pulled().isEmpty() ? DRAFTS_MAX : LANE_DRAFTS_MAX)
                && drafts.stream().noneMatch(draft -> draft.ready().isDone());
    }

    private void advance(HomeReplica home) {
        while (!drafts.isEmpty()
                && drafts.getFirst().ready().isDone()
                && proposed.size() < PROPOSED_MAX
                && slicesKeepUp(home)) {
            proposeFirst(home);
        }
        Throwable ending = isBusy() ? null : failure;
        if (ending != null) {
            failure = null;
        }
        onProgress.accept(ending);
    }

    /** The home must keep every epoch that a slice lacks. */
    private boolean slicesKeepUp(HomeReplica home) {
        CompletableFuture<Void> room = sender.deliverAllBut(lanes.pulled().isEmpty() ? 1 : LANE_DELIVERIES_MAX, home);
        if (!room.isDone() && !awaitsDelivery) {
            awaitsDelivery = true;
            Futures.whenDone(room, turns, (_, thrown) -> {
                awaitsDelivery = false;
                advanceAfter(home, thrown);
            });
        }
        return room.state() == Future.State.SUCCESS;
    }

    private void advanceAfter(HomeReplica home, @Nullable Throwable thrown) {
        if (thrown != null && isBusy()) {
            fail(thrown);
        }
        advance(home);
    }

    private void fail(Throwable thrown) {
        failure = ServiceException.of(thrown);
        dropDrafts();
    }

    private void proposeFirst(HomeReplica home) {
        Draft draft = drafts.getFirst();
        if (draft.ready().isCompletedExceptionally()) {
            fail(draft.ready().exceptionNow());
            return;
        }
        int events = draft.events();
        if (events == 0) {
            drafts.removeFirst();
            return;
        }
        if (!draft.ready().resultNow()) {
            eventsMax = Math.max(1, events / 4);
            dropDrafts();
            return;
        }
        eventsMax = Math.min(context.settings().epochEventsMax(), eventsMax + eventsMax / 4 + 1);
        drafts.removeFirst();
        EpochHeader header = proposed.isEmpty()
                ? EpochHeader.after(home.view())
                : proposed.getLast().next();
        long endPosition = proposed.isEmpty() ? home.positionAfter(events) : header.afterPosition() + events;
        proposed.add(new Proposed(draft, header.next(endPosition)));
        Command command = draft.command(
                header,
                Math.clamp(header.afterEpoch() - draft.afterEpoch(), 0, Integer.MAX_VALUE),
                drafts.stream()
                        .mapToLong(Draft::afterEpoch)
                        .reduce(Math.min(draft.afterEpoch(), sender.deliveredEpoch()), Math::min));
        var committed = Futures.attempt(() -> shard.propose(command));
        draft.answer(committed);
        Futures.whenDone(committed, turns, (_, thrown) -> {
            proposed.removeFirst();
            if (thrown != null) {
                fail(thrown);
            } else {
                Futures.detach(sender.deliver(home));
            }
            advance(home);
        });
    }

    /** An epoch that has not run, and the state that it will leave. */
    private record Proposed(Draft draft, EpochHeader next) {}
}
