package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.RepeatCache;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** An epoch's events, of which {@link KnownRepeats} has settled some. Only the others are drafted. */
public final class ScreenedEvents {
    private static final int BYTES_PER_REPEAT = 8;
    private static final int USUALLY_ASKED_ONE_IN = 3;

    private final Keys keys;
    private final List<EventBatch> batches;
    private final BitSet known = new BitSet();
    private final ByteWriter knownRepeats;
    private final EventBatch.Builder unknown;
    private int events;

    ScreenedEvents(Keys keys, List<EventBatch> batches) {
        this.keys = keys;
        this.batches = batches;
        knownRepeats = new ByteWriter(BYTES_PER_REPEAT * EventBatch.count(batches));
        unknown = new EventBatch.Builder(EventBatch.byteSize(batches) / USUALLY_ASKED_ONE_IN);
    }

    void addKnown(long handle, RepeatCache.Entry entry) {
        known.set(events++);
        SettledRepeats.write(handle, entry, knownRepeats);
    }

    void addUnknown(EventCursor event) {
        events++;
        unknown.add(event);
    }

    public int known() {
        return known.cardinality();
    }

    /** The events to draft. To be called once. */
    public List<EventBatch> toAsk() {
        return known.isEmpty() ? batches : List.of(unknown.finish());
    }

    /** The draft of all the events, from that of those that were asked about. Empty if it is too large. */
    public Optional<EpochDraft> complete(EpochDraft asked) {
        if (known.isEmpty()) {
            return Optional.of(asked);
        }
        // The planner allows a lone event more.
        return EpochPlan.bytesIn(asked.plan().readSet) > EpochPlanner.READ_SET_BYTES_MAX
                ? Optional.empty()
                : Optional.of(new EpochDraft(new Merge(asked).run(), asked.footprint()));
    }

    /** A known repeat stays settled unless another event has brought its profile into the read set. */
    private final class Merge {
        private final EpochDraft asked;
        private final SettledRepeats ofHome = new SettledRepeats(knownRepeats.reader());
        private final SettledRepeats ofSlices;
        private final LongOpenHashSet profilesRead;
        private final KeyFilter mayBeRead;
        private final BitSet settled = new BitSet(events);
        private final ByteWriter repeats;
        private final ByteWriter hints = new ByteWriter();
        private int nextAsked;

        Merge(EpochDraft asked) {
            this.asked = asked;
            EpochPlan plan = asked.plan();
            ofSlices = new SettledRepeats(plan.repeats);
            repeats = new ByteWriter(knownRepeats.size() + plan.repeats.remaining() + Long.BYTES);
            profilesRead = new LongOpenHashSet(plan.unsettledEvents());
            mayBeRead = new KeyFilter(2 * plan.unsettledEvents());
            plan.readSet.forEach(this::noteProfiles);
        }

        EpochPlan run() {
            int first = 0;
            for (EventBatch batch : batches) {
                EventCursor cursor = batch.cursor();
                for (int i = 0; i < batch.count(); i++) {
                    if (known.get(first + i) ? keepsKnown(cursor, i) : keepsAnswer()) {
                        settled.set(first + i);
                    }
                }
                first += batch.count();
            }
            List<ByteReader> readSet = new ArrayList<>(asked.plan().readSet);
            readSet.add(hints.reader());
            return EpochPlan.ofEvents(batches, settled, repeats.reader(), readSet);
        }

        private void noteProfiles(ByteReader part) {
            for (var mutation = new MutationCursor(part); mutation.next(); ) {
                if (mutation.replacesProfile()) {
                    profilesRead.add(mutation.key());
                    mayBeRead.add(mutation.key());
                }
            }
        }

        private boolean keepsKnown(EventCursor cursor, int index) {
            long handle = ofHome.next();
            long key = keys.profile(handle);
            if (mayBeRead.mayContain(key) && profilesRead.contains(key)) {
                cursor.advanceTo(index);
                CatchUp.unsettle(keys, cursor, handle, asked.footprint(), hints);
                return false;
            }
            ofHome.copyTo(repeats);
            return true;
        }

        private boolean keepsAnswer() {
            boolean isSettled = asked.plan().settled.get(nextAsked++);
            if (isSettled) {
                ofSlices.next();
                ofSlices.copyTo(repeats);
            }
            return isSettled;
        }
    }
}
