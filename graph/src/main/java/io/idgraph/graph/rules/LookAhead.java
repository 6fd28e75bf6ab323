package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs a few events ahead of the rules and pulls what they will read into the processor's cache, so that many cache
 * misses are waited for at once. It never changes a result.
 *
 * <p>It starts from each event's weakest identifier. If that is known, the event is most likely a repeat, which needs
 * nothing but the profile. If it is new, the rest of what the event needs is fetched too.
 */
final class LookAhead {
    private static final int MOST_EVENTS = 32;
    private static final int ROW = Event.MAX_IDENTIFIERS + 1;

    private final Counters counters;
    private final Slice slice;
    private final Keys keys;
    private final EventCursor scout;
    private final @Nullable BitSet settled;

    /** For each event, a row of the offsets of its identifiers. */
    private final int[] offsets = new int[MOST_EVENTS * ROW];

    private final int[] weakest = new int[MOST_EVENTS];
    private final long[] weakestKeys = new long[MOST_EVENTS];
    private final long[] handles = new long[MOST_EVENTS];
    private final long[] keysToTouch = new long[Slice.TOUCH_KEYS];
    private int gathered;
    private int events;
    private int next;
    private int fullEvents;

    LookAhead(Counters counters, Slice slice, EventCursor scout, @Nullable BitSet settled) {
        this.counters = counters;
        this.slice = slice;
        this.keys = slice.keys();
        this.scout = scout;
        this.settled = settled;
    }

    /**
     * A profile that held the next event's weakest identifier a moment ago, or {@link Slice#NO_HANDLE}. Call it once for
     * each event that is not settled, in order.
     */
    long nextLikelyProfile() {
        if (next == events) {
            scoutMore();
        }
        return handles[next++];
    }

    /** Notes that an event was no repeat. While most are not, everything is fetched for every event. */
    void noteFullEvent() {
        fullEvents++;
    }

    private void scoutMore() {
        boolean everything = fullEvents * 2 > events;
        events = 0;
        next = 0;
        fullEvents = 0;
        while (events < MOST_EVENTS && scout.next()) {
            if (settled == null || !settled.get(scout.index())) {
                noteEvent(events++);
            }
        }
        slice.touch(weakestKeys, events, handles);
        int unknown = 0;
        for (int event = 0; event < events; event++) {
            if (handles[event] == Slice.NO_HANDLE || everything) {
                gatherKeysOf(event);
                unknown += handles[event] == Slice.NO_HANDLE ? 1 : 0;
            }
        }
        touchGathered();
        touchPlacesOfNewProfiles(unknown);
    }

    private void noteEvent(int event) {
        int count = scout.identifierCount();
        for (int i = 0; i <= count; i++) {
            offsets[event * ROW + i] = scout.identifierOffset(i);
        }
        weakest[event] = count - 1;
        weakestKeys[event] = keyOf(event, count - 1);
    }

    private void gatherKeysOf(int event) {
        if (gathered + weakest[event] > keysToTouch.length) {
            touchGathered();
        }
        for (int i = 0; i < weakest[event]; i++) {
            keysToTouch[gathered++] = keyOf(event, i);
        }
    }

    private void touchGathered() {
        slice.touch(keysToTouch, gathered);
        gathered = 0;
    }

    private void touchPlacesOfNewProfiles(int count) {
        for (int i = 0; i < count; i++) {
            keysToTouch[i] = keys.profile(counters.comingHandle(i));
        }
        slice.touch(Table.PROFILES, keysToTouch, count);
        for (int i = 0; i < count; i++) {
            keysToTouch[i] = keys.id(counters.comingId(i));
        }
        slice.touch(Table.IDS, keysToTouch, count);
    }

    private long keyOf(int event, int identifier) {
        int start = offsets[event * ROW + identifier];
        return keys.identifier(scout.array(), start, offsets[event * ROW + identifier + 1] - start);
    }
}
