package io.idgraph.backup.replay;

import io.idgraph.cluster.history.LogSource;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The horizons and floors that a tenant got after the position to which it goes back.
 *
 * @param sources oldest first
 * @param log may go on past that position
 * @param wentOnPastLog then only a witness can show that a sweep stayed called off. Without one, every horizon counts in full
 * @param nowMillis by the cluster's clock
 */
public record LaterBars(
        long after,
        List<Source> sources,
        LogSource log,
        boolean wentOnPastLog,
        long nowMillis,
        List<Witness> witnesses) {
    public static final LaterBars NONE = new LaterBars(0, List.of(), LogSource.NONE, false, 0);

    public LaterBars(long after, List<Source> sources, LogSource log, boolean wentOnPastLog, long nowMillis) {
        this(after, sources, log, wentOnPastLog, nowMillis, List.of());
    }

    /** Hands over its pages one at a time, oldest first. */
    public interface Source {
        CompletableFuture<Void> forEach(long after, Function<Tombstones, CompletableFuture<?>> taker);

        /** They are run before the pages. */
        default CompletableFuture<List<EventBatch>> eventsFor(Profiles standIn) {
            return CompletableFuture.completedFuture(List.of());
        }
    }

    public interface Profiles {
        /** The members of its profile, if it has one. Fails with {@code TOO_LARGE} if they are too many to list. */
        CompletableFuture<List<Identifier>> membersWith(Identifier identifier);
    }

    /** The erasures of a history that has gone on beside the one which is kept. Its horizons are of another policy. */
    public record OtherHistory(Function<Profiles, CompletableFuture<List<EventBatch>>> events, Source source)
            implements Source {
        public OtherHistory(Source source) {
            this(source::eventsFor, source);
        }

        @Override
        public CompletableFuture<List<EventBatch>> eventsFor(Profiles standIn) {
            return events.apply(standIn);
        }

        @Override
        public CompletableFuture<Void> forEach(long after, Function<Tombstones, CompletableFuture<?>> taker) {
            return source.forEach(0, bars -> taker.apply(new Tombstones(Horizons.NONE, bars.floors())));
        }
    }

    long keptThroughFor(Source source) {
        return source instanceof OtherHistory ? Tombstones.OTHER_HISTORY : after;
    }
}
