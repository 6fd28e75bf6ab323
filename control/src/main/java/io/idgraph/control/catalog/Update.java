package io.idgraph.control.catalog;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** What brings a copy of the catalog up to date: the changes it lacks, or the whole if it is too far behind. */
public sealed interface Update {
    record Delta(long after, List<Change> changes) implements Update {}

    record Whole(Catalog catalog) implements Update {}

    static ByteWriter write(Catalog catalog, long knownVersion) {
        List<Change> changes = catalog.changesAfter(knownVersion);
        var out = new ByteWriter().bool(changes != null);
        return changes == null ? catalog.writeTo(out) : out.varint(knownVersion).list(changes, Change::writeTo);
    }

    static Update read(ByteReader in) {
        return in.bool() ? new Delta(in.varint(), in.list(Change::read)) : new Whole(Catalog.read(in));
    }
}
