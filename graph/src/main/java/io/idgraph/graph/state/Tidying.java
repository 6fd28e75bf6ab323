package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.slice.Owner;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A step that reclaims records which no longer count. It takes no position. The chores are only hints: each is checked
 * when it is done.
 *
 * @param sweep how far the sweep has got once they are done
 */
public record Tidying(List<Chore> chores, Sweep sweep) {
    /**
     * One record to look at.
     *
     * @param name its name among the entries with its key; for an ID, its record
     */
    public record Chore(Table table, long key, ByteBuffer name) {
        public Chore(Table table, long key, byte[] name) {
            this(table, key, ByteBuffer.wrap(name));
        }

        public static Chore ofPair(Keys keys, byte[] name) {
            List<Identifier> ends = PairRecord.endsOf(name);
            long key = keys.pair(Fingerprint.keyOf(keys, ends.getFirst()), Fingerprint.keyOf(keys, ends.getLast()));
            return new Chore(Table.PAIRS, key, name);
        }

        public static Chore read(ByteReader in) {
            return new Chore(in.constant(Table.values()), in.varint(), in.blob());
        }

        public void writeTo(ByteWriter out) {
            out.constant(table).varint(key).blob(nameBytes());
        }

        @SuppressWarnings("ByteBufferBackingArray") // It wraps the whole array, and is a buffer only to be comparable.
        public byte[] nameBytes() {
            return name.array();
        }

        /** The keys of the identifiers whose profiles it may change. */
        public List<Long> identifierKeys(Keys keys) {
            return switch (table) {
                case PAIRS ->
                    PairRecord.endsOf(nameBytes()).stream()
                            .map(end -> Fingerprint.keyOf(keys, end))
                            .toList();
                case IDS -> List.of(Owner.read(new ByteReader(nameBytes())).key());
                default -> List.of();
            };
        }
    }

    public static Tidying read(ByteReader in) {
        return new Tidying(in.list(Chore::read), Sweep.read(in));
    }

    public void writeTo(ByteWriter out) {
        sweep.writeTo(out.list(chores, Chore::writeTo));
    }
}
