package io.idgraph.control.catalog;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges of versions that a catalog's {@link Leaps} have passed over. They are far longer than the runs of
 * changes between them, so an earlier version that lies in one is from another history.
 */
public final class SkippedVersions {

    private final List<Range> ranges = new ArrayList<>();

    private record Range(long after, long before) {}

    public static SkippedVersions read(ByteReader in) {
        var skipped = new SkippedVersions();
        skipped.restore(in);
        return skipped;
    }

    SkippedVersions copy() {
        var copy = new SkippedVersions();
        copy.ranges.addAll(ranges);
        return copy;
    }

    void add(long after, long before) {
        if (before > after + 1) {
            ranges.add(new Range(after, before));
        }
    }

    public boolean contains(long version) {
        return ranges.reversed().stream()
                .takeWhile(range -> version < range.before())
                .anyMatch(range -> range.after() < version);
    }

    void clear() {
        ranges.clear();
    }

    void restore(ByteReader in) {
        ranges.addAll(in.list(item -> new Range(item.varint(), item.varint())));
    }

    public void writeTo(ByteWriter out) {
        out.list(ranges, (range, item) -> item.varint(range.after()).varint(range.before()));
    }
}
