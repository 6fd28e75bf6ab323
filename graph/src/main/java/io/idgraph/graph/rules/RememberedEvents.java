package io.idgraph.graph.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.EventRecord;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.OpHash;
import io.idgraph.wire.ByteWriter;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells a redelivery of an event that has an ID, by its op, ID and identifiers, but not its time or spelling. */
public final class RememberedEvents {
    private RememberedEvents() {}

    public static boolean includes(Op op) {
        return op != Op.LINK && op != Op.EXPIRE;
    }

    /** It goes by fingerprints, so that it is the same where a log has stand-ins. */
    public static OpHash hash(Keys keys, EventCursor event) {
        ByteWriter name = opAndId(event);
        IntStream.range(0, event.identifierCount())
                .mapToObj(i -> Fingerprint.of(keys, event.array(), event.identifierOffset(i)))
                .sorted()
                .forEach(fingerprint -> fingerprint.writeTo(name));
        return keys.op(name.array(), 0, name.size());
    }

    public static OpHash hashInFirstEdition(Keys keys, EventCursor event) {
        ByteWriter name = opAndId(event);
        IntStream.range(0, event.identifierCount())
                .mapToObj(i -> event.identifier(i).canonical())
                .sorted()
                .forEach(identifier -> identifier.writeTo(name));
        return keys.op(name.array(), 0, name.size());
    }

    /** Notes the event. Returns its status if it is to do nothing, and otherwise null. */
    static @Nullable Status remember(Home home, Slice slice, EventCursor event) {
        boolean isFirst = home.edition() == Edition.FIRST;
        if ((isFirst || home.policy().upgradedAt() != 0) && slice.op(hashInFirstEdition(slice.keys(), event)) != null) {
            return Status.DUPLICATE;
        }
        OpHash hash = isFirst ? hashInFirstEdition(slice.keys(), event) : hash(slice.keys(), event);
        EventRecord record = isFirst ? EventRecord.FOR_EVER : EventRecord.of(event);
        byte[] stored = slice.op(hash);
        EventRecord earlier = stored == null ? null : EventRecord.of(stored);
        if (earlier != null && !earlier.hasLapsed(home.horizons())) {
            if (record.ts() > earlier.ts()) {
                slice.putOp(hash, record.toBytes()); // A duplicate with a later time can be redelivered too.
            }
            return Status.DUPLICATE;
        }
        if (record.hasLapsed(home.horizons())) {
            return Status.EXPIRED;
        }
        slice.putOp(hash, record.toBytes());
        return null;
    }

    private static ByteWriter opAndId(EventCursor event) {
        return new ByteWriter()
                .constant(event.op())
                .blob(Objects.requireNonNull(event.id()).getBytes(UTF_8));
    }
}
