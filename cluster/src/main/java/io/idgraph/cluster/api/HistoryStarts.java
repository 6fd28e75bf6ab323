package io.idgraph.cluster.api;

import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** For each of a tenant's histories, the earliest position after which all of it is kept. */
public record HistoryStarts(List<Long> byFeed) {
    public static HistoryStarts of(ToLongFunction<Feed> start) {
        return new HistoryStarts(
                Stream.of(Feed.values()).map(start::applyAsLong).toList());
    }

    public static HistoryStarts read(ByteReader in) {
        return of(_ -> in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        byFeed.forEach(out::varint);
        return out;
    }

    public long after(Feed feed) {
        return byFeed.get(List.of(Feed.values()).indexOf(feed));
    }
}
