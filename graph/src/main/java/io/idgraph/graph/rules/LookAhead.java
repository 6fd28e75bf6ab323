package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Slice;

/**
 * Runs a few events ahead of the rules and pulls what they will read into the processor's cache, so that many cache
 * misses are waited for at once. It never changes a result.
 */
final class LookAhead {
    private static final int MOST_EVENTS = Slice.TOUCH_KEYS / 2;

    private final Slice slice;
    private final EventCursor scout;
    private final long[] keys = new long[Slice.TOUCH_KEYS];
    private final long[] firstKeys = new long[MOST_EVENTS];
    private int events;
    private int next;
    private int fullEvents;

    LookAhead(Slice slice, EventCursor scout) {
        this.slice = slice;
        this.scout = scout;
    }

    /** The key of the next event's first identifier. Call it once for each event, in order. */
    long nextFirstKey() {
        if (next == events) {
            scoutMore();
        }
        return firstKeys[next++];
    }

    /** Notes that an event was no repeat. While many are not, all identifiers are fetched instead of each first one. */
    void noteFullEvent() {
        fullEvents++;
    }

    private void scoutMore() {
        boolean allIdentifiers = fullEvents * 4 > events;
        events = 0;
        next = 0;
        fullEvents = 0;
        int count = 0;
        while (events < MOST_EVENTS && count <= keys.length - Event.MAX_IDENTIFIERS && scout.next()) {
            int first = count;
            for (int i = 0; i < (allIdentifiers ? scout.identifierCount() : 1); i++) {
                keys[count++] =
                        slice.keys().identifier(scout.array(), scout.identifierOffset(i), scout.identifierLength(i));
            }
            firstKeys[events++] = keys[first];
        }
        slice.touch(keys, count);
    }
}
