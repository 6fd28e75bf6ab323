package io.idgraph.cluster.state;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The positions that a tenant's log has leapt over. Clients may have seen some of them before the loss, but not the
 * one just before the next entry, which is how a reader asks for that entry.
 */
final class LostPositions {
    private final List<Range> ranges = new ArrayList<>();

    void add(long lastKept, long leapEnd) {
        ranges.add(new Range(lastKept, leapEnd));
    }

    /** The position before the last leap. */
    long lastKept() {
        return ranges.isEmpty() ? 0 : ranges.getLast().lastKept();
    }

    boolean contains(long position) {
        return !ranges.isEmpty() && lastKeptBefore(position).isPresent();
    }

    /** Empty unless the position is lost. */
    OptionalLong lastKeptBefore(long position) {
        return ranges.stream()
                .filter(range -> range.lastKept() < position && position < range.leapEnd())
                .mapToLong(Range::lastKept)
                .findFirst();
    }

    /** Whoever has followed the log to a lost position holds changes that the tenant no longer has. */
    static ServiceException gone(long position) {
        return new ServiceException(
                Failure.GONE,
                "position " + position + " was lost when the tenant went back to an earlier state; "
                        + "start again from an export");
    }

    void writeTo(ByteWriter out) {
        out.list(ranges, (range, item) -> item.varint(range.lastKept()).varint(range.leapEnd()));
    }

    void restore(ByteReader in) {
        ranges.addAll(in.list(item -> new Range(item.varint(), item.varint())));
    }

    private record Range(long lastKept, long leapEnd) {}
}
