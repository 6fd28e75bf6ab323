package io.idgraph.cluster.api;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of the events that would make one shard's records of a tenant again.
 *
 * @param position the tenant's, when those records last changed
 * @param next null after the last page
 */
public record RemainsPage(
        long position, List<Event> events, @Nullable Cursor next) {
    /** A page may end within a profile, and even among the pairs of one member. */
    public record Cursor(int table, long key, int member, int pair) {
        public static final Cursor START = new Cursor(0, 0, 0, 0);

        public static Cursor read(ByteReader in) {
            return new Cursor(in.smallVarint(), in.varint(), in.smallVarint(), in.smallVarint());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.varint(table).varint(key).varint(member).varint(pair);
        }
    }

    public static RemainsPage read(ByteReader in) {
        return new RemainsPage(in.varint(), EventBatch.of(in).events(), in.optional(Cursor::read));
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(position).add(EventBatch.of(events)::writeTo).optional(next, Cursor::writeTo);
    }
}
