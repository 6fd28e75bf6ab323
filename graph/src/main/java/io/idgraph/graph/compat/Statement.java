package io.idgraph.graph.compat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.wire.ByteReader;
import java.util.HexFormat;
import java.util.Objects;

/**
 * What an event that is {@link Flags#STATED} says. A salvage of release 0.4.0 wrote such events, for what the rules had
 * decided in a history that was gone. It is kept in the event's ID.
 */
final class Statement {
    private static final String ID_PREFIX = "salvage-stated:";

    /** @param pieceIsAsLeft whether the profile that a block has cut from a login or an email has not changed since */
    record OfHold(PairRecord record, boolean pieceIsAsLeft) {
        static OfHold in(Event event) {
            ByteReader content = contentOf(event);
            return new OfHold(PairRecord.of(content.blob()), content.bool());
        }
    }

    /** The position is where the block began in the old log, since its pairs' records name that. */
    record OfBlock(long position, boolean mayBeACustomers) {
        static OfBlock in(Event event) {
            ByteReader content = contentOf(event);
            return new OfBlock(content.varint(), content.bool());
        }
    }

    private Statement() {}

    private static ByteReader contentOf(Event event) {
        return new ByteReader(
                HexFormat.of().parseHex(Objects.requireNonNull(event.id()).substring(ID_PREFIX.length())));
    }
}
