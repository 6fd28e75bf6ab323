package io.idgraph.graph.event;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * The most memory that events can take beyond what ordinary ones do. An event of 16 identifiers has 120 pairs, and a
 * pair that is held or retracted stores both ends twice, so its size says little. An ordinary event weighs nothing.
 */
public final class EventWeight {
    /** A second or two of work. */
    public static final long REQUEST_MAX = 64 << 20;

    private static final int ORDINARY_BYTES = 1024;
    private static final int BYTES_PER_PAIR = 64;
    private static final int COPIES_OF_AN_END = 2;

    private EventWeight() {}

    /** Of one event that has this many identifiers, which pack to this many bytes. */
    public static long of(int identifiers, int bytes) {
        long partners = Math.max(0, identifiers - 1L);
        return Math.max(
                0, partners * bytes * COPIES_OF_AN_END + partners * identifiers / 2 * BYTES_PER_PAIR - ORDINARY_BYTES);
    }

    public static long of(EventCursor event) {
        int count = event.identifierCount();
        return of(count, event.identifierOffset(count) - event.identifierOffset(0));
    }

    /** The batch must have been checked. */
    public static long of(EventBatch batch) {
        long weight = 0;
        for (EventCursor event = batch.cursor(); event.next(); ) {
            weight += of(event);
        }
        return weight;
    }

    /** The same, without the events that repeat an earlier one's identifiers, since those store no new pair. */
    public static long withoutRepeats(EventBatch batch) {
        Set<ByteBuffer> seen = new HashSet<>();
        long weight = 0;
        for (EventCursor event = batch.cursor(); event.next(); ) {
            long own = of(event);
            weight += own > 0 && seen.add(identifiersOf(event)) ? own : 0;
        }
        return weight;
    }

    private static ByteBuffer identifiersOf(EventCursor event) {
        int start = event.identifierOffset(0);
        return ByteBuffer.wrap(event.array(), start, event.identifierOffset(event.identifierCount()) - start);
    }
}
