package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Stubs;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes one plan of lanes' offers. Each lane drafted alone, so a repeat stays settled only if no other lane has read its
 * profile, and no epoch that the drafts missed has reshaped it. Any other takes the place of its stub.
 */
final class OfferMerge {
    /** Three identifiers and their pairs. */
    private static final int KEYS_PER_LINK = 6;

    private final Keys keys;
    private final List<LaneEpoch.Part> parts;
    private final List<ByteReader> readSet = new ArrayList<>();
    private final Footprint footprint;
    private final ContestedProfiles contested;
    private final CatchUp catchUp;
    private final List<EventBatch> batches = new ArrayList<>();
    private final BitSet settled = new BitSet();
    private final List<EpochPlan.ShardMarks> marks = new ArrayList<>();
    private int events;

    OfferMerge(Keys keys, List<LaneEpoch.Part> parts, List<WriteSetIndex> since) {
        this.keys = keys;
        this.parts = parts;
        List<EpochDraft> drafts =
                parts.stream().map(part -> part.offer().draft()).toList();
        drafts.forEach(draft -> readSet.addAll(draft.plan().readSet));
        footprint = Footprint.union(drafts.stream().map(EpochDraft::footprint).toList());
        LongSet read =
                EpochPlan.profilesRead(drafts.stream().map(EpochDraft::plan).toList());
        contested = new ContestedProfiles(since, List.of(read));
        catchUp = new CatchUp(keys, footprint, read, since);
        catchUp.useFilter(keysLookedUp());
    }

    private KeyFilter keysLookedUp() {
        var filter = new KeyFilter(parts.stream()
                .mapToInt(part -> part.offer().keysLookedUp().remaining() / Mutations.KEY_BYTES
                        + KEYS_PER_LINK * part.recalled().links().count())
                .sum());
        for (LaneEpoch.Part part : parts) {
            for (ByteReader in = part.offer().keysLookedUp().fork(); in.hasMore(); ) {
                filter.add(Mutations.readKey(in));
            }
        }
        return filter;
    }

    Optional<EpochDraft> run() {
        for (LaneEpoch.Part part : parts) {
            EpochPlan plan = part.offer().draft().plan();
            LongSet unsettledProfiles = addEvents(plan, part.recalled());
            if (!plan.marks.stream().allMatch(ofShard -> addMarks(ofShard, unsettledProfiles))) {
                return Optional.empty();
            }
        }
        readSet.add(catchUp.news());
        List<LaneShare> shares =
                parts.stream().map(part -> part.offer().share()).toList();
        return Optional.of(new EpochDraft(EpochPlan.ofLanes(batches, settled, marks, readSet, shares), footprint));
    }

    /** Returns the profiles whose repeats are no longer settled. */
    private LongSet addEvents(EpochPlan plan, RecalledRepeats recalled) {
        int first = events;
        int count = plan.events();
        settled.set(first, first + count);
        for (int i = plan.settled.nextClearBit(0); i < count; i = plan.settled.nextClearBit(i + 1)) {
            settled.clear(first + i);
        }
        var unsettling = new Unsettling(recalled, first);
        for (EventBatch batch : plan.batches()) {
            int before = events;
            events += batch.count();
            batches.add(unsettling.number < events ? Stubs.fill(batch, i -> unsettling.takeIfAt(before + i)) : batch);
        }
        return unsettling.profiles;
    }

    /** Leaves out the mutations of contested profiles, without copying the rest. False if one was not recalled. */
    private boolean addMarks(EpochPlan.ShardMarks offered, LongSet unsettledProfiles) {
        ByteReader in = offered.mutations().fork();
        int keptFrom = in.position();
        while (in.hasMore()) {
            int start = in.position();
            long key = Mutations.skipRaise(in);
            if (contested.contains(key)) {
                if (!unsettledProfiles.contains(key)) {
                    return false;
                }
                keep(offered, keptFrom, start);
                keptFrom = in.position();
            }
        }
        keep(offered, keptFrom, in.position());
        return true;
    }

    private void keep(EpochPlan.ShardMarks offered, int from, int to) {
        if (to > from) {
            marks.add(new EpochPlan.ShardMarks(
                    offered.shard(), new ByteReader(offered.mutations().array(), from, to - from)));
        }
    }

    /** Walks the recalled repeats whose profiles are indeed contested. The leader recalls more, to be sure. */
    private final class Unsettling {
        final LongSet profiles = new LongOpenHashSet();
        /** In the epoch, of the next such repeat. */
        int number;

        private final ByteReader places;
        private final EventCursor ahead;
        private final EventCursor taken = new EventCursor();
        private final int firstNumber;
        private long key;

        Unsettling(RecalledRepeats recalled, int firstNumber) {
            this.firstNumber = firstNumber;
            places = recalled.places().fork();
            ahead = recalled.links().cursor();
            findNext();
        }

        @Nullable
        EventCursor takeIfAt(int wanted) {
            if (wanted != number) {
                return null;
            }
            taken.nextAfter(ahead);
            ahead.next();
            settled.clear(number);
            profiles.add(key);
            catchUp.unsettle(taken, keys.handleOf(key));
            findNext();
            return taken;
        }

        private void findNext() {
            while (places.hasMore()) {
                number = firstNumber + places.smallVarint();
                key = Mutations.readKey(places);
                if (contested.contains(key)) {
                    return;
                }
                ahead.next();
            }
            number = Integer.MAX_VALUE;
        }
    }
}
