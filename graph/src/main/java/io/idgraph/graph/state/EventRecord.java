package io.idgraph.graph.state;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What is kept under the hash of an event that is not a link.
 *
 * @param ts the highest time that it has come with
 * @param types of its identifiers. An event that is remembered for ever has none, and is stored as no bytes
 */
public record EventRecord(long ts, List<String> types) {
    public static final EventRecord FOR_EVER = new EventRecord(Long.MAX_VALUE, List.of());

    private static final Kind[] KINDS = Kind.values();

    public static EventRecord of(EventCursor event) {
        Op op = event.op();
        if ((op != Op.UNLINK && op != Op.RELEASE && op != Op.RETRY) || event.is(Flags.RECEIVED)) {
            return FOR_EVER;
        }
        List<String> types = IntStream.range(0, event.identifierCount())
                .mapToObj(i -> Fingerprint.typeOf(event.array(), event.identifierOffset(i)))
                .toList();
        boolean hasPersonalPair =
                types.stream().filter(type -> Kind.of(type).isPersonal()).count() > 1;
        return hasPersonalPair ? FOR_EVER : new EventRecord(event.ts(), types);
    }

    public static EventRecord of(byte[] value) {
        ByteReader in = new ByteReader(value);
        return in.hasMore() ? new EventRecord(in.zigzag(), in.list(EventRecord::readType)) : FOR_EVER;
    }

    /** Whether it is below the horizon of all its pairs, so that a redelivery would do nothing anyway. */
    public boolean hasLapsed(Horizons horizons) {
        return ts < horizons.highest()
                && types.stream().filter(type -> ts >= horizons.of(type)).count() <= 1;
    }

    public byte[] toBytes() {
        return types.isEmpty()
                ? new byte[0]
                : new ByteWriter(16)
                        .zigzag(ts)
                        .list(types, EventRecord::writeType)
                        .toBytes();
    }

    private static String readType(ByteReader in) {
        Kind kind = in.constant(KINDS);
        return kind == Kind.OTHER ? in.string() : kind.type();
    }

    private static void writeType(String type, ByteWriter out) {
        out.constant(Kind.of(type));
        if (Kind.of(type) == Kind.OTHER) {
            out.string(type);
        }
    }
}
