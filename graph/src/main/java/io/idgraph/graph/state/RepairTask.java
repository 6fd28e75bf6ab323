package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        /** The member's profile has members that were in the split. */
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

    /** For each member that these name for a split, in its canonical spelling, the lowest position. */
    public static Map<Identifier, Long> earliestSplits(List<RepairTask> tasks) {
        Map<Identifier, Long> splits = new LinkedHashMap<>();
        tasks.forEach(task -> task.addSplitTo(splits));
        return splits;
    }

    void addSplitTo(Map<Identifier, Long> splits) {
        if (cause == Cause.SPLIT) {
            splits.merge(Objects.requireNonNull(member).canonical(), position, Math::min);
        }
    }

    int bytes() {
        return OBJECT_BYTES + (member == null ? 0 : member.packed().length);
    }
}
