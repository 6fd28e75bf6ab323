package io.idgraph.graph.event;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event as objects, for reading the log and for tests. Hot paths use {@link EventCursor}. */
public record Event(Op op, @Nullable String id, long ts, List<Identifier> identifiers) {
    public static final int MAX_IDENTIFIERS = 16;

    public static Event read(ByteReader in) {
        EventCursor cursor = EventBatch.of(in).cursor();
        cursor.next();
        return cursor.event();
    }

    public void writeTo(ByteWriter out) {
        EventBatch.of(List.of(this)).writeTo(out);
    }
}
