package io.idgraph.graph.epoch;

import io.idgraph.graph.slice.Mutations;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * What the home gets of one lane's draft.
 *
 * @param keysLookedUp by its unsettled events. The footprint has them too, but those of many lanes are slow to ask
 */
public record LaneOffer(EpochDraft draft, ByteReader keysLookedUp) {
    public static LaneOffer read(ByteReader in) {
        var plan = EpochPlan.read(in);
        if (plan.shares().size() != 1 || plan.shares().getFirst().events() != plan.events()) {
            throw new MalformedException("an offer is not of one lane");
        }
        return new LaneOffer(new EpochDraft(plan, Footprint.read(in)), in.nested());
    }

    public LaneShare share() {
        return draft.plan().shares().getFirst();
    }

    /** The keys of the contested profiles that its settled repeats count on. */
    public LongList profilesToRecall(ContestedProfiles contested) {
        var keys = new LongArrayList();
        for (EpochPlan.ShardMarks marks : draft.plan().marks) {
            for (ByteReader in = marks.mutations().fork(); in.hasMore(); ) {
                long key = Mutations.skipRaise(in);
                if (contested.contains(key)) {
                    keys.add(key);
                }
            }
        }
        return keys;
    }

    public int byteSize() {
        return draft.plan().byteSize() + draft.footprint().byteSize() + keysLookedUp.remaining() + Long.BYTES;
    }

    public void writeTo(ByteWriter out) {
        out.reserve(byteSize());
        draft.plan().writeTo(out);
        draft.footprint().writeTo(out);
        out.nested(keysLookedUp);
    }
}
