package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ranges of versions that a catalog's leaps have passed over. They are far longer than the runs of
 * changes between them, so an earlier version that lies in one is from another history.
 */
public final class SkippedVersions {
    public static final SkippedVersions NONE = new SkippedVersions(List.of());

    private final List<Range> ranges;

    private record Range(long after, long before) {}

    private SkippedVersions(List<Range> ranges) {
        this.ranges = ranges;
    }

    public static SkippedVersions read(ByteReader in) {
        return new SkippedVersions(in.list(item -> new Range(item.varint(), item.varint())));
    }

    public SkippedVersions withLeap(long after, long before) {
        return before <= after + 1
                ? this
                : new SkippedVersions(Stream.concat(ranges.stream(), Stream.of(new Range(after, before)))
                        .toList());
    }

    /** The version at which the last leap arrived, or 0. */
    public long lastLanding() {
        return ranges.isEmpty() ? 0 : ranges.getLast().before();
    }

    public boolean contains(long version) {
        return ranges.reversed().stream()
                .takeWhile(range -> version < range.before())
                .anyMatch(range -> range.after() < version);
    }

    public void writeTo(ByteWriter out) {
        out.list(ranges, (range, item) -> item.varint(range.after()).varint(range.before()));
    }
}
