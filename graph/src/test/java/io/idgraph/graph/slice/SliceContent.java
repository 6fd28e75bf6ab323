package io.idgraph.graph.slice;

import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.TreeMap;

/** A slice's records as a plain map, so that tests can compare slices. */
public final class SliceContent {
    private SliceContent() {}

    public record Place(Table table, long key) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return table == other.table ? Long.compare(key, other.key) : table.compareTo(other.table);
        }
    }

    public static SortedMap<Place, String> of(Slice slice) {
        SortedMap<Place, String> content = new TreeMap<>();
        for (Table table : Table.values()) {
            for (long cursor = 0; cursor < Keys.END; ) {
                cursor = slice.walk(
                        table, cursor, 2000, key -> content.put(new Place(table, key), text(slice, table, key)));
            }
        }
        return content;
    }

    private static String text(Slice slice, Table table, long key) {
        if (table == Table.INDEX) {
            LongArrayList handles = new LongArrayList();
            slice.indexEntries(key, handles);
            handles.sort(null);
            return handles.toString();
        }
        ByteWriter out = new ByteWriter();
        slice.copyTo(out, table, key);
        return HexFormat.of().formatHex(out.toBytes());
    }
}
