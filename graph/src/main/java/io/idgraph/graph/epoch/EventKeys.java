package io.idgraph.graph.epoch;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import java.util.function.ObjLongConsumer;

/** The keys that the rules may look up for an event, before they come to its profiles. */
final class EventKeys {
    private final Keys keys;
    private final long[] identifiers = new long[Event.IDENTIFIERS_MAX];

    EventKeys(Keys keys) {
        this.keys = keys;
    }

    /** The identifiers' keys come in the event's order. */
    void forEach(EventCursor event, ObjLongConsumer<Table> action) {
        for (int i = 0; i < event.identifierCount(); i++) {
            identifiers[i] = keys.identifier(event.array(), event.identifierOffset(i), event.identifierLength(i));
            action.accept(Table.INDEX, identifiers[i]);
            for (int other = 0; other < i; other++) {
                action.accept(Table.PAIRS, keys.pair(identifiers[other], identifiers[i]));
            }
        }
        if (event.op().isRemembered()) {
            action.accept(Table.OPS, Rules.opHash(keys, event).key());
        }
    }
}
