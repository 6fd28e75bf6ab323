package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Something that automatic repair has yet to look at.
 *
 * @param member null only for a sweep, or once it is withdrawn
 * @param position of the event that caused it
 */
public record RepairTask(Cause cause, @Nullable Identifier member, long position) {
    /** The ordinals are stored. */
    public enum Cause {
        /** The member is contested, and has provisional links. */
        CONTEST,
        UNBLOCK,
        /** The member's profile is a piece of a split. */
        SPLIT,
        /** An earlier edition had no room to name the pieces of the splits since the position. */
        SWEEP,
        /** Nothing is left to do, since its member has been removed. It only keeps the tasks' numbers. */
        WITHDRAWN
    }

    private static final int OBJECT_BYTES = 80;

    public static RepairTask read(ByteReader in) {
        return new RepairTask(in.constant(Cause.values()), in.optional(Identifier::read), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.constant(cause).optional(member, Identifier::writeTo).varint(position);
    }

    int bytes() {
        return OBJECT_BYTES + (member == null ? 0 : member.packed().length);
    }
}
