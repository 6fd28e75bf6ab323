package io.idgraph.graph.event;

import io.idgraph.wire.ByteWriter;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A stub holds the place of a repeated link whose bytes another shard keeps. It is a header and that shard's number.
 * Clients' batches never have one.
 */
public final class Stubs {
    /** The long header of an op that does not exist. */
    static final byte HEADER = (byte) (EventBatch.HAS_ID | EventBatch.ORIGIN);

    private Stubs() {}

    /** The batch with a stub for each event whose index is chosen. */
    public static EventBatch thin(EventBatch batch, IntPredicate chosen, int keeper) {
        var splice = new Splice(batch, batch.byteSize() / 2);
        for (EventCursor event = splice.cursor; event.next(); ) {
            if (chosen.test(event.index())) {
                splice.replaceEvent().u8(HEADER).varint(keeper);
            }
        }
        return splice.finish();
    }

    /** The batch with the event that each stub's index leads to, if any. The indexes are asked in rising order. */
    public static EventBatch fill(EventBatch batch, IntFunction<@Nullable EventCursor> events) {
        var splice = new Splice(batch, batch.byteSize() * 5 / 4);
        for (EventCursor event = splice.cursor; event.next(); ) {
            EventCursor kept = event.isStub() ? events.apply(event.index()) : null;
            if (kept != null) {
                splice.replaceEvent().raw(kept.array(), kept.startOffset(), kept.nextOffset() - kept.startOffset());
            }
        }
        return splice.finish();
    }

    /** Copies a batch but for the events that are replaced. */
    private static final class Splice {
        final EventCursor cursor;
        private final ByteWriter out;
        private final int end;
        private int copiedTo;

        Splice(EventBatch batch, int expectedBytes) {
            cursor = batch.cursor();
            out = new ByteWriter(expectedBytes);
            copiedTo = batch.offset();
            end = batch.offset() + batch.byteSize();
        }

        ByteWriter replaceEvent() {
            if (cursor.startOffset() > copiedTo) {
                out.raw(cursor.array(), copiedTo, cursor.startOffset() - copiedTo);
            }
            copiedTo = cursor.nextOffset();
            return out;
        }

        EventBatch finish() {
            return EventBatch.of(
                    out.raw(cursor.array(), copiedTo, end - copiedTo).toBytes());
        }
    }
}
