package io.idgraph.graph.state;

import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;

/** Tells which entries the horizons have made needless, for tables whose entries are known only as bytes. */
public final class Lapses {
    private Lapses() {}

    public static boolean hasLapsed(Table table, byte[] name, byte[] value, Horizons horizons) {
        return switch (table) {
            case PAIRS -> {
                long mark = PairRecord.of(value).mark();
                yield mark < horizons.highest()
                        && PairRecord.endsOf(name).stream().anyMatch(end -> horizons.areAbove(mark, end));
            }
            case OPS -> EventRecord.of(value).hasLapsed(horizons);
            case FLOORS ->
                Floor.of(value)
                        .hasLapsed(
                                horizons, Fingerprint.read(new ByteReader(name)).type());
            default -> false;
        };
    }
}
