package io.idgraph.cluster.api;

import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * For each of a tenant's histories, the earliest position after which all of it is kept.
 *
 * @param mayBeEarlier whether a former home that may have more did not answer
 */
public record HistoryStarts(List<Long> byFeed, boolean mayBeEarlier) {
    public static HistoryStarts of(ToLongFunction<Feed> start) {
        return new HistoryStarts(
                Stream.of(Feed.values()).map(start::applyAsLong).toList(), false);
    }

    public static HistoryStarts read(ByteReader in) {
        return of(_ -> in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        byFeed.forEach(out::varint);
        return out;
    }

    /** With what a former home has up to its last position. */
    public HistoryStarts behind(HistoryStarts former, long end) {
        return new HistoryStarts(
                of(feed -> after(feed) > end ? after(feed) : Math.min(end, former.after(feed))).byFeed,
                mayBeEarlier || (former.mayBeEarlier && byFeed.stream().anyMatch(start -> start <= end)));
    }

    public long after(Feed feed) {
        return byFeed.get(List.of(Feed.values()).indexOf(feed));
    }
}
