package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.request.MixedBatch;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventWeight;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link MixedBatch}es. A part goes straight into the log if its tenant has nothing else to do. Any other is
 * declined, and comes again by itself to {@link HomeWrites}, which knows how to queue, refuse or redirect it.
 */
public final class MixedWrites {
    private static final long PART_WEIGHT_MAX = 1 << 20;

    private final LeaderContext context;
    private final Shards shards;
    private final Sequencers sequencers;

    public MixedWrites(LeaderContext context, Shards shards, Sequencers sequencers) {
        this.context = context;
        this.shards = shards;
        this.sequencers = sequencers;
    }

    public void serve(Calls calls) {
        calls.serve(Method.WRITE_MIXED, (from, in) -> write(in, !from.equals(calls.localNode())));
    }

    /** Even if every part is declined it is logged, since only the log can rule out that another copy is saved. */
    private CompletableFuture<ByteWriter> write(ByteReader in, boolean fromPeer) {
        Shard shard = shards.leader(in.smallVarint());
        var offered = MixedBatch.read(in);
        List<String> spellings = in.list(ByteReader::string);
        boolean mayLinger = in.bool();
        if (spellings.size() != offered.parts().size()) {
            throw new MalformedException("a part lacks its spelling");
        }
        if (fromPeer) {
            offered.parts().forEach(MixedWrites::check);
        }
        context.capacity().requireDiskFor(shard.id());
        WriteQueue.NodeBudget budget = sequencers.budget();
        budget.requireRoomFor(offered.byteSize());

        IntFunction<@Nullable Sequencer> sequencerOf = sequencers.of(shard);
        List<MixedBatch.Part> parts = new ArrayList<>(spellings.size());
        List<Admitted> admitted = new ArrayList<>(spellings.size());
        for (MixedBatch.Part part : offered.parts()) {
            Admitted taken = admit(shard, sequencerOf.apply(part.tenant()), part, spellings.get(parts.size()));
            if (taken != null) {
                budget.charge(taken.bytes, taken.weight);
                admitted.add(taken);
            }
            parts.add(taken != null ? part : new MixedBatch.Part(part.tenant(), null));
        }
        return Futures.attempt(() -> shard.propose(new MixedBatch(offered.id(), parts), mayLinger))
                .whenCompleteAsync(
                        (_, thrown) -> admitted.forEach(part -> {
                            budget.charge(-part.bytes, -part.weight);
                            part.sequencer.batchEnded(part.bytes, thrown == null);
                        }),
                        context.loop())
                .thenApply(results -> new ByteWriter(results.length).raw(results));
    }

    private @Nullable Admitted admit(
            Shard shard, @Nullable Sequencer sequencer, MixedBatch.Part part, String spelling) {
        EventBatch events = part.events();
        if (events == null || sequencer == null) {
            return null;
        }
        long weight = EventWeight.of(events);
        long room = context.capacity().room(shard.id(), part.tenant(), true)
                - sequencers.budget().weight();
        return weight <= PART_WEIGHT_MAX
                        && room > 2 * PART_WEIGHT_MAX
                        && sequencer.admitPastQueue(events.byteSize(), spelling)
                ? new Admitted(sequencer, events.byteSize(), weight)
                : null;
    }

    /** Once committed, a batch that the rules cannot run would stop its tenant on every replica. */
    private static void check(MixedBatch.Part part) {
        if (part.events() != null) {
            part.events().check();
        }
    }

    private record Admitted(Sequencer sequencer, int bytes, long weight) {}
}
