package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Stubs;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A draft as a lane holds it. The home is offered a stub and a ready mutation for each settled repeat, and can recall
 * the few whose profiles other events may have changed.
 */
public final class LaneDraft {
    private final EpochPlan plan;
    /** For each settled repeat, in order. */
    private final long[] profileKeys;

    private final LaneOffer offer;

    /** The ticket is what the lane has saved the batches under. */
    public LaneDraft(Keys keys, Placement placement, EpochDraft draft, int lane, long ticket) {
        plan = draft.plan();
        profileKeys = new long[plan.settledRepeats()];
        List<EventBatch> thin = new ArrayList<>();
        int first = 0;
        for (EventBatch batch : plan.batches()) {
            int before = first;
            thin.add(Stubs.thin(batch, event -> plan.settled.get(before + event), lane));
            first += batch.count();
        }
        var share = new LaneShare(lane, ticket, first);
        var offered = EpochPlan.ofLanes(thin, plan.settled, marks(keys, placement), plan.readSet, List.of(share));
        offer = new LaneOffer(new EpochDraft(offered, draft.footprint()), keysLookedUp(keys));
    }

    public LaneOffer offer() {
        return offer;
    }

    /** Every settled repeat of these profiles. */
    public RecalledRepeats recall(LongSet wantedKeys) {
        var recalled = new RecalledRepeats.Builder();
        int first = 0;
        int repeat = 0;
        for (EventBatch batch : plan.batches()) {
            for (EventCursor event = batch.cursor(); event.next(); ) {
                if (plan.settled.get(first + event.index()) && wantedKeys.contains(profileKeys[repeat++])) {
                    recalled.add(first + event.index(), profileKeys[repeat - 1], event);
                }
            }
            first += batch.count();
        }
        return recalled.build();
    }

    private ByteReader keysLookedUp(Keys keys) {
        var out = new ByteWriter();
        plan.forEachKeyLookedUp(keys, key -> Mutations.writeKey(out, key));
        return out.reader();
    }

    /** A repeat that raises nothing gets a mutation too, since the home must know which profile it counts on. */
    private List<EpochPlan.ShardMarks> marks(Keys keys, Placement placement) {
        ByteWriter[] streams = new ByteWriter[placement.shards().size()];
        Arrays.setAll(
                streams, _ -> new ByteWriter(profileKeys.length * SettledRepeats.BYTES_PER_RAISE / streams.length));
        var repeats = new SettledRepeats(plan.repeats);
        int number = 0;
        int repeat = 0;
        for (EventBatch batch : plan.batches()) {
            for (EventCursor event = batch.cursor(); event.next(); number++) {
                if (plan.settled.get(number)) {
                    long key = keys.profile(repeats.next());
                    profileKeys[repeat++] = key;
                    repeats.writeMutation(key, event.ts(), streams[placement.shardIndexOfKey(key)]);
                }
            }
        }
        List<EpochPlan.ShardMarks> marks = new ArrayList<>();
        for (int i = 0; i < streams.length; i++) {
            if (streams[i].size() > 0) {
                marks.add(new EpochPlan.ShardMarks(placement.shards().get(i), streams[i].reader()));
            }
        }
        return marks;
    }
}
