package io.idgraph.graph.state;

import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** A pass over all profiles, which brings back those that were pushed off the list of the largest. */
public final class TopListRefill {
    /** The largest profiles in a range of keys, as they were at a position. */
    public record Page(long position, long fromKey, long nextKey, List<TopList.Entry> largest) {
        public static Page read(ByteReader in) {
            return new Page(in.varint(), in.varint(), in.varint(), in.list(TopList.Entry::read));
        }

        public void writeTo(ByteWriter out) {
            out.varint(position).varint(fromKey).varint(nextKey).list(largest, TopList.Entry::writeTo);
        }
    }

    private final TopList list;
    /** 0 between passes. */
    private long nextKey;

    TopListRefill(TopList list) {
        this.list = list;
    }

    public boolean isDue() {
        return nextKey != 0 || list.mayLackAny();
    }

    public long nextKey() {
        return nextKey;
    }

    /** A page from another position is ignored, since its sizes may be out of date. */
    public void take(Page page, long position) {
        if (page.position != position || page.fromKey != nextKey) {
            return;
        }
        if (nextKey == 0) {
            list.setHighestUnlisted(0);
        }
        page.largest.stream().filter(entry -> list.admits(entry.count())).forEach(list::put);
        nextKey = page.nextKey < Keys.END ? page.nextKey : 0;
    }

    boolean isBlank() {
        return nextKey == 0 && list.highestUnlisted() == 0;
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(nextKey).varint(list.highestUnlisted());
    }

    void restore(ByteReader in) {
        nextKey = in.varint();
        list.setHighestUnlisted(in.varint());
    }
}
