package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import java.util.Arrays;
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

    private final Counters counters;
    private final Slice slice;
    private final Keys keys;
    private final @Nullable BitSet settled;

    /** The events scouted last, parsed once for both this class and the rules. */
    private final EventCursor[] events;

    /** For those that are not settled. */
    private final long[] weakestKeys;

    private final long[] handles;
    private final long[] keysToTouch;

    private int gathered;
    private int scouted;
    private int next;
    private int unsettled;
    private int nextUnsettled;
    private int fullEvents;

    LookAhead(Counters counters, Slice slice, EventBatch batch, int firstEvent, @Nullable BitSet settled) {
        this.counters = counters;
        this.slice = slice;
        this.keys = slice.keys();
        this.settled = settled;
        EventCursor first = batch.cursor(firstEvent);
        events = new EventCursor[Math.clamp(batch.count() - firstEvent, 1, MOST_EVENTS)];
        Arrays.setAll(events, i -> i == 0 ? first : first.sibling());
        weakestKeys = new long[events.length];
        handles = new long[events.length];
        keysToTouch = new long[Math.min(Slice.TOUCH_KEYS, events.length * Event.MAX_IDENTIFIERS)];
    }

    /** Null after the last event. */
    @Nullable
    EventCursor nextEvent() {
        if (next == scouted) {
            scoutMore();
        }
        return next < scouted ? events[next++] : null;
    }

    boolean isSettled(EventCursor event) {
        return settled != null && settled.get(event.index());
    }

    /**
     * A profile that held the event's weakest identifier a moment ago, or {@link Slice#NO_HANDLE}. Call it once for
     * each event that is not settled.
     */
    long likelyProfile() {
        return handles[nextUnsettled++];
    }

    /** Notes that an event was no repeat. While most are not, everything is fetched for every event. */
    void noteFullEvent() {
        fullEvents++;
    }

    private void scoutMore() {
        boolean everything = fullEvents * 2 > unsettled;
        next = 0;
        nextUnsettled = 0;
        unsettled = 0;
        fullEvents = 0;
        for (scouted = 0; scouted < events.length && events[scouted].next(); scouted++) {
            EventCursor event = events[scouted];
            if (!isSettled(event)) {
                weakestKeys[unsettled++] = keyOf(event, event.identifierCount() - 1);
            }
        }
        if (unsettled > 0) {
            slice.touch(weakestKeys, unsettled, handles);
            touchTheRest(everything);
        }
    }

    private void touchTheRest(boolean ofEveryEvent) {
        int unknown = 0;
        for (int i = 0, place = 0; i < scouted; i++) {
            if (!isSettled(events[i])) {
                boolean isNew = handles[place++] == Slice.NO_HANDLE;
                if (isNew || ofEveryEvent) {
                    gatherKeysOf(events[i]);
                    unknown += isNew ? 1 : 0;
                }
            }
        }
        touchGathered();
        touchPlacesOfNewProfiles(unknown);
    }

    private void gatherKeysOf(EventCursor event) {
        int stronger = event.identifierCount() - 1;
        if (gathered + stronger > keysToTouch.length) {
            touchGathered();
        }
        for (int i = 0; i < stronger; i++) {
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

    private long keyOf(EventCursor event, int identifier) {
        return keys.identifier(event.array(), event.identifierOffset(identifier), event.identifierLength(identifier));
    }
}
