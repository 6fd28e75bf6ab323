package io.idgraph.graph.legacy;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * What an event that is {@link Flags#STATED} says. The rules decided it once, from a history that is gone, so they take it
 * as it is. It is kept in the event's ID.
 */
public sealed interface Statement {
    String ID_PREFIX = "salvage-stated:";

    /**
     * Its event is an unlink, so whoever knows nothing of statements leaves the ends apart too.
     *
     * @param pieceIsAsLeft whether the profile that a block has cut from a login or an email has not changed since
     */
    record OfHold(PairRecord record, boolean pieceIsAsLeft) implements Statement {
        public OfHold(PairRecord record) {
            this(record, false);
        }

        public Event about(List<Identifier> pair) {
            var content = new ByteWriter().blob(record.toBytes()).bool(pieceIsAsLeft);
            return event(Op.UNLINK, record.mark(), pair, content.toBytes());
        }

        public static OfHold in(Event event) {
            var content = new ByteReader(contentOf(event));
            return new OfHold(PairRecord.of(content.blob()), content.bool());
        }
    }

    /** The position is where the block began in the old log, since its pairs' records name that. */
    record OfBlock(long position, boolean mayBeACustomers) implements Statement {
        public Event about(Identifier blocked, long ts) {
            var content = new ByteWriter().varint(position).bool(mayBeACustomers);
            return event(Op.BLOCK, ts, List.of(blocked), content.toBytes());
        }

        public static OfBlock in(Event event) {
            var content = new ByteReader(contentOf(event));
            return new OfBlock(content.varint(), content.bool());
        }
    }

    private static Event event(Op op, long ts, List<Identifier> identifiers, byte[] content) {
        return new Event(op, ID_PREFIX + HexFormat.of().formatHex(content), ts, identifiers, Flags.STATED);
    }

    private static byte[] contentOf(Event event) {
        return HexFormat.of().parseHex(Objects.requireNonNull(event.id()).substring(ID_PREFIX.length()));
    }
}
