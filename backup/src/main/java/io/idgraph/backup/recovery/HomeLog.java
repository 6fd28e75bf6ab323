package io.idgraph.backup.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.cluster.read.ReadMessages.ReadFormerHistory;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The log of a tenant that is set aside, read from its home and its former ones. */
record HomeLog(LeaderContext context, int tenant, HomeRemains home) implements LogSource {
    @Override
    public CompletableFuture<List<HistoryRecord>> after(long position) {
        return page(position, context.settings().epochEventsMax());
    }

    @Override
    public long repairedBefore() {
        return home.repairedBefore();
    }

    /** The record that follows the position, if all from there to the log's end are still kept. */
    CompletableFuture<Optional<HistoryRecord>> keptAfter(long position) {
        List<CompletableFuture<List<HistoryRecord>>> firsts = Stream.concat(
                        Stream.of(position),
                        home.logParts().stream()
                                .map(FormerHome::throughPosition)
                                .filter(end -> end > position))
                .map(after -> page(after, 1))
                .toList();
        return Futures.all(firsts).handle((_, thrown) -> {
            if (thrown != null && ServiceException.of(thrown).failure() != Failure.GONE) {
                throw ServiceException.of(thrown);
            }
            return thrown != null
                    ? Optional.empty()
                    : firsts.getFirst().resultNow().stream()
                            .findFirst()
                            .map(record -> LogEntry.part(record, position, Long.MAX_VALUE));
        });
    }

    /** The earliest position, from this one on, after which all of the log is kept. */
    CompletableFuture<Long> startFrom(long position) {
        return startWithin(position, position, Math.max(position, home.logEnd()));
    }

    private CompletableFuture<Long> startWithin(long lowest, long guess, long highest) {
        return lowest == highest
                ? CompletableFuture.completedFuture(lowest)
                : keptAfter(guess).thenCompose(next -> {
                    long low = next.isPresent() ? lowest : guess + 1;
                    long high = next.isPresent() ? guess : highest;
                    return startWithin(low, low + (high - low) / 2, high);
                });
    }

    private CompletableFuture<List<HistoryRecord>> page(long after, int events) {
        FormerHome part = home.logParts().stream()
                .filter(candidate -> candidate.throughPosition() > after)
                .findFirst()
                .orElse(null);
        if (part == null) {
            return CompletableFuture.completedFuture(List.of());
        }
        if (context.directory().nodesOf(part.shard()).isEmpty()) {
            return CompletableFuture.failedFuture(gone(after));
        }
        var wanted = new HistoryRequest(HistoryRequest.Feed.LOG, after, events);
        ByteWriter request =
                new ReadFormerHistory(new Address(part.shard(), tenant), wanted, part.throughPosition()).encode();
        return context.groups()
                .toLeader(part.shard(), Method.READ_FORMER_HISTORY, request, context.deadline())
                .thenApply(reply -> {
                    // A tenant that began as a copy has a part without records.
                    if (!reply.hasMore()) {
                        throw gone(after);
                    }
                    return FeedPage.read(FeedPage.End.UNKNOWN, reply).records();
                });
    }

    private static ServiceException gone(long after) {
        return new ServiceException(Failure.GONE, "what follows position " + after + " is no longer kept");
    }
}
