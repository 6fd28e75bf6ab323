package io.idgraph.cluster.lane;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.epoch.Drafting;
import io.idgraph.cluster.epoch.LaneCalls;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.request.RequestPart;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.SavedBatches;
import io.idgraph.graph.epoch.EpochDraft;
import io.idgraph.graph.epoch.LaneDraft;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's writes at one lane. They wait until the home pulls a draft, and are answered when it has run. A lane is
 * only a fast way: whatever goes wrong, it sends the write's gateway to the home, whose receipts know if it is saved.
 */
final class Lane {
    /** With some 45 bytes an event, about three full lanes make an epoch of the usual size. */
    private static final int BYTES_PER_EPOCH_EVENT = 16;
    /** All lanes' read sets share one entry. */
    private static final int READ_SET_BYTES_MAX = 2 << 20;

    private static final long UNPULLED_MILLIS_MAX = 1_500;
    /** While the home still pulls it is only slow, and getting the writes again would not help it. */
    private static final long UNANSWERED_MILLIS_MAX = 5_000;

    private final LeaderContext context;
    private final Address address;
    private final WriteQueue queue;
    private final Map<Long, Open> drafts = new LinkedHashMap<>();
    private List<Integer> lanes = List.of();
    private long pulledAt;

    Lane(LeaderContext context, Address address, WriteQueue.NodeBudget budget) {
        this.context = context;
        this.address = address;
        queue = new WriteQueue(context.loop(), budget);
        pulledAt = context.loop().millis();
    }

    void requireRoomFor(EventBatch batch) {
        queue.requireRoomFor(batch, 0, Long.MAX_VALUE);
    }

    CompletableFuture<ByteWriter> write(Write write) {
        queue.add(write);
        return write.result().thenApply(outcomes -> LaneCalls.reply(outcomes, lanes));
    }

    /** The batches are saved while the slices are asked, and offered only once they are. Empty if there is no offer. */
    CompletableFuture<ByteWriter> draft(Shard shard, LaneCalls.Pull pull) {
        pulledAt = context.loop().millis();
        lanes = pull.lanes();
        giveUp(earlier -> earlier.puller != pull.puller());
        // With no limit on events, no request is cut in two.
        List<Write.Part> parts = queue.take(
                Integer.MAX_VALUE,
                context.settings().epochEventsMax() * BYTES_PER_EPOCH_EVENT,
                Long.MAX_VALUE,
                pull.spelling());
        if (parts.isEmpty()) {
            return CompletableFuture.completedFuture(new ByteWriter());
        }
        long ticket = context.loop().random().nextLong();
        var open = new Open(parts, pull.puller(), pulledAt);
        drafts.put(ticket, open);
        return Futures.attempt(() -> saveAndDraft(shard, pull, ticket, parts))
                .exceptionally(Futures.fallingBackTo(Optional::empty))
                .thenApply(found -> offer(pull, ticket, open, found.orElse(null)));
    }

    ByteWriter recall(LaneCalls.Recall recall) {
        Open open = drafts.get(recall.ticket());
        if (open == null || open.draft == null) {
            throw new ServiceException(Failure.OVERTAKEN, "the lane has given its draft up");
        }
        return new ByteWriter().add(open.draft.recall(new LongOpenHashSet(recall.profileKeys()))::writeTo);
    }

    void answer(LaneCalls.Verdict verdict) {
        Open open = drafts.remove(verdict.ticket());
        if (open != null && verdict.outcomes().size() == open.parts.size()) {
            Write.answer(open.parts, CompletableFuture.completedFuture(verdict.outcomes()));
        } else if (open != null) {
            sendToHome(open.parts);
        }
    }

    void expire(boolean leads) {
        long now = context.loop().millis();
        giveUp(open -> now - open.begunAt > UNANSWERED_MILLIS_MAX || now - pulledAt > 2 * UNPULLED_MILLIS_MAX);
        if (!leads) {
            queue.close();
        } else if (now - pulledAt > UNPULLED_MILLIS_MAX) {
            queue.refuseAll(tryHome());
        }
    }

    boolean isIdle() {
        return queue.isEmpty() && drafts.isEmpty();
    }

    private CompletableFuture<Optional<EpochDraft>> saveAndDraft(
            Shard shard, LaneCalls.Pull pull, long ticket, List<Write.Part> parts) {
        List<EventBatch> batches = parts.stream().map(Write.Part::events).toList();
        var entry = new SavedBatches.Entry(ticket, pull.view().epoch(), batches);
        var saved =
                shard.propose(Command.of(Command.Kind.LANE_SAVE, pull.tenant(), new ByteWriter().add(entry::writeTo)));
        return new Drafting(context)
                .draftHere(pull.tenant(), pull.view(), batches, READ_SET_BYTES_MAX)
                .thenCombine(saved, (found, _) -> found);
    }

    private ByteWriter offer(LaneCalls.Pull pull, long ticket, Open open, @Nullable EpochDraft found) {
        if (found == null || !drafts.containsKey(ticket)) {
            drafts.remove(ticket);
            sendToHome(open.parts);
            return new ByteWriter();
        }
        var draft =
                new LaneDraft(new Keys(pull.tenant().seed()), pull.view().placement(), found, address.shard(), ticket);
        open.draft = draft;
        return new ByteWriter()
                .list(Write.requests(open.parts), RequestPart::writeTo)
                .add(draft.offer()::writeTo);
    }

    private void giveUp(Predicate<Open> which) {
        List<Open> given = drafts.values().stream().filter(which).toList();
        drafts.values().removeAll(given);
        given.forEach(open -> sendToHome(open.parts));
    }

    private static void sendToHome(List<Write.Part> parts) {
        parts.forEach(part -> part.write().result().completeExceptionally(tryHome()));
    }

    private static ServiceException tryHome() {
        return new ServiceException(Failure.OVERTAKEN, "the lane cannot say whether the events are saved");
    }

    /** A draft that the home has not answered. */
    private static final class Open {
        final List<Write.Part> parts;
        final long puller;
        final long begunAt;

        @Nullable
        LaneDraft draft;

        Open(List<Write.Part> parts, long puller, long begunAt) {
            this.parts = parts;
            this.puller = puller;
            this.begunAt = begunAt;
        }
    }
}
