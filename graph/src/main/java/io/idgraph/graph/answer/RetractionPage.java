package io.idgraph.graph.answer;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** The retracted pairs of some identifiers, in one stretch of the pair table. */
public record RetractionPage(List<List<Identifier>> pairs, long nextKey) {
    public static RetractionPage read(ByteReader in) {
        return new RetractionPage(in.list(pair -> pair.list(Identifier::read)), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.list(pairs, (pair, item) -> item.list(pair, Identifier::writeTo)).varint(nextKey);
    }

    public boolean isLast() {
        return nextKey == Keys.END;
    }

    public RetractionPage followedBy(RetractionPage next) {
        return new RetractionPage(
                Stream.concat(pairs.stream(), next.pairs.stream()).toList(), next.nextKey);
    }
}
