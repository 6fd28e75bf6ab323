package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The times of one identifier's links that were too far ahead to count, since the sixth edition. They are no part of a
 * floor's {@link Times}, where one date in the next century would keep her out until then. This is a stored format.
 *
 * @param spans in order, and apart
 */
public record IgnoredSpans(List<Span> spans) {
    public static final IgnoredSpans NONE = new IgnoredSpans(List.of());

    /** Beyond these, the two that are closest become one. */
    private static final int SPANS_MAX = 16;

    public record Span(long first, long last) {}

    public boolean isEmpty() {
        return spans.isEmpty();
    }

    public boolean include(long first, long last) {
        return spans.stream().anyMatch(span -> span.first <= first && last <= span.last);
    }

    IgnoredSpans and(IgnoredSpans other) {
        List<Span> all = new ArrayList<>(spans);
        all.addAll(other.spans);
        all.sort(Comparator.comparingLong(Span::first));
        while (all.size() > 1) {
            int closest = IntStream.range(1, all.size())
                    .reduce((best, next) -> gapBefore(all, next) < gapBefore(all, best) ? next : best)
                    .orElseThrow();
            if (all.size() <= SPANS_MAX && gapBefore(all, closest) > 0) {
                break;
            }
            Span later = all.remove(closest);
            Span earlier = all.get(closest - 1);
            all.set(closest - 1, new Span(earlier.first, Math.max(earlier.last, later.last)));
        }
        return new IgnoredSpans(List.copyOf(all));
    }

    static IgnoredSpans read(ByteReader in) {
        return new IgnoredSpans(in.list(from -> {
            long first = from.zigzag();
            return new Span(first, first + from.varint());
        }));
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.list(spans, (span, to) -> to.zigzag(span.first).varint(span.last - span.first));
    }

    private static long gapBefore(List<Span> spans, int index) {
        return spans.get(index).first - spans.get(index - 1).last;
    }
}
