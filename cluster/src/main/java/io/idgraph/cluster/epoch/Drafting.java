package io.idgraph.cluster.epoch;

import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.epoch.EpochDraft;
import io.idgraph.graph.epoch.EpochPlanner;
import io.idgraph.graph.epoch.ErasurePlanner;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Asks the slices about an epoch's events, here or through a helper. Empty if their answers would be too large. */
public record Drafting(LeaderContext context) {
    private static final int HELPERS_MAX = 6;

    /** A node has several copies of each epoch, from each leader. A heap of 1 GiB allows about the largest read set. */
    private static final int READ_SET_ONE_IN = 32;

    private static final int READ_SET_BYTES_MIN = 1 << 20;

    public void serve(Calls calls) {
        calls.serve(Method.DRAFT_EPOCH, (_, in) -> {
            var tenant = TenantRef.read(in);
            View view = View.read(in, null);
            List<EventBatch> batches = in.list(from -> EventBatch.of(from));
            batches.forEach(EventBatch::check);
            return draftHere(tenant, view, batches, true)
                    .thenApply(draft -> new ByteWriter().optional(draft.orElse(null), EpochDraft::writeFindings));
        });
    }

    /**
     * Each slice answers once it has what the view says it must. A helper adds two hops, which pays only if the home is
     * so busy that the epoch overlaps another, or there are many slices to ask. The turn picks the helper.
     */
    CompletableFuture<Optional<EpochDraft>> draft(
            int home, TenantRef tenant, View view, List<EventBatch> batches, boolean overlaps, long turn) {
        int bytes = EventBatch.byteSize(batches);
        int events = EventBatch.count(batches);
        List<Integer> slices = view.placement().shards();
        List<String> helpers =
                context.helpers().choose(home, slices, overlaps ? bytes : 0, Math.min(events, slices.size()));
        if (helpers.isEmpty()) {
            return Futures.attempt(() -> draftHere(tenant, view, batches, !overlaps));
        }
        ByteWriter request = tenant.writeTo(new ByteWriter());
        view.writeTo(request, View.NO_PLACEMENT_KNOWN);
        request.reserve(bytes + Long.BYTES * (batches.size() + 1));
        int first = Math.floorMod(turn, Math.min(HELPERS_MAX, helpers.size()));
        return context.helpers()
                .delegate(
                        Stream.of(first, (first + 1) % helpers.size())
                                .distinct()
                                .map(helpers::get)
                                .toList(),
                        Method.DRAFT_EPOCH,
                        request.list(batches, EventBatch::writeTo),
                        reply -> readDraft(reply, batches),
                        () -> draftHere(tenant, view, batches, false));
    }

    boolean hasHelperFor(int home, View view, List<EventBatch> batches) {
        return !context.helpers()
                .choose(home, view.placement().shards(), EventBatch.byteSize(batches), 0)
                .isEmpty();
    }

    /** A search for unlisted pairs can take many rounds, so each has its own deadline. */
    CompletableFuture<Optional<EpochDraft>> draft(TenantRef tenant, View view, ErasurePlanner planner) {
        return Futures.attempt(() -> InquiryRunner.run(
                planner,
                (shard, question) -> context.questions()
                        .forPlanner(tenant.id(), view, context.deadline())
                        .ask(shard, question)));
    }

    private int readSetBytesMax() {
        return Math.clamp(
                context.settings().heapBytesMax() / READ_SET_ONE_IN,
                READ_SET_BYTES_MIN,
                EpochPlanner.READ_SET_BYTES_MAX);
    }

    private static Optional<EpochDraft> readDraft(ByteReader reply, List<EventBatch> batches) {
        return Optional.ofNullable(reply.optional(in -> EpochDraft.readFindings(in, batches)));
    }

    private CompletableFuture<Optional<EpochDraft>> draftHere(
            TenantRef tenant, View view, List<EventBatch> batches, boolean hasTime) {
        return InquiryRunner.run(
                new EpochPlanner(new Keys(tenant.seed()), view.placement(), batches, readSetBytesMax()),
                hasTime
                        ? context.questions().forPlannerWithTime(tenant.id(), view, context.deadline(), context.loop())
                        : context.questions().forPlanner(tenant.id(), view, context.deadline()));
    }
}
