package io.idgraph.graph.query;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text by which a page says where the next one starts. */
final class Cursors {
    private static final Pattern TEXT = Pattern.compile("[0-9a-f]{1,13}");

    private Cursors() {}

    static String text(long place) {
        return Long.toHexString(place);
    }

    /** No cursor, or an empty one, is the start. */
    static long parse(@Nullable String cursor, long end) {
        if (cursor == null || cursor.isEmpty()) {
            return 0;
        }
        long place = TEXT.matcher(cursor).matches() ? Long.parseLong(cursor, 16) : end;
        if (place >= end) {
            throw new IllegalArgumentException("cursor must be one that an earlier page gave");
        }
        return place;
    }
}
