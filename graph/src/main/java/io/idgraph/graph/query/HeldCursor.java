package io.idgraph.graph.query;

import io.idgraph.graph.table.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Where a listing of held pairs goes on.
 *
 * @param part {@link #TABLE} in a walk of the pair table, and else one more than the page of an identifier's partners
 * @param key the lowest key of a pair in that part that is still to come
 */
record HeldCursor(long part, long key) {
    static final long TABLE = 0;
    static final HeldCursor START = new HeldCursor(TABLE, 0);

    static HeldCursor parse(@Nullable String cursor) {
        int dash = cursor == null ? -1 : cursor.indexOf('-');
        return cursor == null || dash < 1
                ? new HeldCursor(TABLE, Cursors.parse(cursor, Keys.END))
                : new HeldCursor(
                        Cursors.parse(cursor.substring(0, dash), Keys.END),
                        Cursors.parse(cursor.substring(dash + 1), Keys.END));
    }

    String text() {
        return part == TABLE ? Cursors.text(key) : Cursors.text(part) + "-" + Cursors.text(key);
    }
}
