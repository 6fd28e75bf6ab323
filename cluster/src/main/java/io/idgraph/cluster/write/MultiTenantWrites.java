package io.idgraph.cluster.write;

import io.idgraph.cluster.admission.BatchLine;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.flow.Debt;
import io.idgraph.cluster.home.Sequencer;
import io.idgraph.cluster.home.Sequencers;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.write.request.MultiTenantBatch;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.rpc.Futures;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link MultiTenantBatch} of a call's shared parts. A part goes straight into the log if its tenant has nothing else
 * to do. Any other is declined, and is left to {@link HomeWrites}, which knows how to queue, refuse or redirect it.
 */
final class MultiTenantWrites {
    private static final long PART_WEIGHT_MAX = 1 << 20;

    private final LeaderContext context;
    private final Sequencers sequencers;
    private final Map<Integer, BatchLine> lines = new HashMap<>();

    MultiTenantWrites(LeaderContext context, Sequencers sequencers) {
        this.context = context;
        this.sequencers = sequencers;
    }

    /** Even if every part is declined it is logged, since only the log can rule out that another copy is saved. */
    CompletableFuture<byte[]> propose(Shard shard, WriteCall call) {
        CompletableFuture<byte[]> earlier = shard.resultsIfLogged(call);
        if (earlier != null) {
            return earlier;
        }
        context.capacity().requireDiskFor(shard.id());
        int offeredBytes = 0;
        for (int part = 0; part < call.parts(); part++) {
            offeredBytes += call.isQueued(part) ? 0 : call.byteSize(part);
        }
        sequencers.budget().requireRoomFor(offeredBytes);
        BatchLine line = lines.computeIfAbsent(shard.id(), _ -> new BatchLine(context.loop()));
        line.requireRoom();
        var admitted = new Admitted(shard, call, checkAndWeigh(call));
        return line.add(admitted.bytes, Futures.attempt(() -> shard.propose(call, admitted.parts)))
                .whenCompleteAsync((_, thrown) -> admitted.release(thrown == null), context.loop());
    }

    /** Once committed, a batch that the rules cannot run would stop its tenant on every replica. */
    private static long[] checkAndWeigh(WriteCall call) {
        long[] weights = new long[call.parts()];
        for (int part = 0; part < call.parts(); part++) {
            weights[part] = call.isQueued(part) ? 0 : call.events(part).check();
        }
        return weights;
    }

    /** The parts that go past their queues, and what they have been charged. */
    private final class Admitted {
        private final WriteCall call;
        private final BitSet parts;
        private final Sequencer[] sequencerOfPart;
        private final long proposedAt = context.loop().millis();
        private int bytes;
        private long weight;

        Admitted(Shard shard, WriteCall call, long[] weights) {
            this.call = call;
            parts = new BitSet(call.parts());
            sequencerOfPart = new Sequencer[call.parts()];
            WriteQueue.NodeBudget budget = sequencers.budget();
            IntFunction<@Nullable Sequencer> sequencerOf = sequencers.of(shard);
            boolean hasQuotas = context.directory().hasWriteQuota();
            Debt debt = context.capacity().debtOf(shard.id());
            int level = context.directory().level();
            long leastRoom = context.capacity().leastRoom(shard.id());
            for (int part = 0; part < call.parts(); part++) {
                Sequencer sequencer = call.isQueued(part) ? null : sequencerOf.apply(call.tenant(part));
                long needed = budget.weight() + weight + 2 * PART_WEIGHT_MAX;
                if (sequencer != null
                        && debt.allows(call.byteSize(part), true, level)
                        && weights[part] <= PART_WEIGHT_MAX
                        && (leastRoom > needed || context.capacity().room(shard.id(), call.tenant(part), true) > needed)
                        && (!hasQuotas
                                || sequencers
                                        .quotas()
                                        .hasAmpleRoom(
                                                shard.tenant(call.tenant(part)),
                                                sequencer.bytesInFlight() + call.byteSize(part)))
                        && !sequencer.hasErasedValues(call, part)
                        && sequencer.admitPastQueue(call.byteSize(part), call.spelling(part))) {
                    parts.set(part);
                    sequencerOfPart[part] = sequencer;
                    bytes += call.byteSize(part);
                    weight += weights[part];
                }
            }
            context.capacity().countTowardsCheck(bytes);
            budget.charge(bytes, weight);
        }

        void release(boolean succeeded) {
            sequencers.budget().charge(-bytes, -weight);
            for (int part = parts.nextSetBit(0); part >= 0; part = parts.nextSetBit(part + 1)) {
                sequencerOfPart[part].batchEnded(call.byteSize(part), proposedAt, succeeded);
            }
        }
    }
}
