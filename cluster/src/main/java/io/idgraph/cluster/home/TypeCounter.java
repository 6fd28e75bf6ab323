package io.idgraph.cluster.home;

import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.sweep.TypeCount;
import io.idgraph.graph.sweep.UndatedSearch;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Counts a tenant's identifiers of some types. A large tenant takes longer than one call, so the count goes on between calls. */
public final class TypeCounter {
    private static final long WAIT_MILLIS = 500;

    /** A count stops, or its result is dropped, when nobody has asked for this long. */
    private static final long ABANDONED_MILLIS = 60_000;

    private final Loop loop;
    private final TenantReplica tenant;
    private final Sequencer sequencer;
    private final SweepPace pace;

    private @Nullable Count count;

    TypeCounter(Loop loop, TenantReplica tenant, Sequencer sequencer, SweepPace pace) {
        this.loop = loop;
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.pace = pace;
    }

    /**
     * What to count.
     *
     * @param forExpiry whether to count the undated ones too, and keep more from coming if there are none
     */
    public record Question(Set<String> types, boolean forExpiry) {}

    /** Empty if the caller must ask again. Each result is given once. */
    public CompletableFuture<Optional<List<TypeCount>>> ask(Question question) {
        if (count == null || count.isAbandoned() || (count.ended.isDone() && !count.question.equals(question))) {
            count = new Count(question);
            count.step();
        }
        Count asked = count;
        boolean isOwn = asked.question.equals(question);
        if (isOwn) {
            asked.askedAt = loop.millis();
        }
        CompletableFuture<Void> waited = Futures.sleep(loop, WAIT_MILLIS);
        Futures.forward(asked.ended, waited);
        return waited.thenApply(_ -> {
            if (!isOwn || !asked.ended.isDone()) {
                return Optional.empty();
            }
            count = asked.equals(count) ? null : count;
            return Optional.of(asked.found);
        });
    }

    void close() {
        count = null;
    }

    private final class Count {
        private static final long RETRY_MILLIS = 100;

        private final Question question;
        private UndatedSearch search;
        private final CompletableFuture<Void> ended = new CompletableFuture<>();

        /** What was still needed to keep undated links out when the search began. */
        private EventBatch bar = EventBatch.of(List.of());

        private List<TypeCount> found = List.of();
        private long askedAt = loop.millis();

        Count(Question question) {
            this.question = question;
            search = newSearch();
        }

        private UndatedSearch newSearch() {
            Home rules = tenant.ownership().require().rules();
            bar = SweepSearch.barUndated(question.forExpiry ? question.types : Set.of(), rules.horizons());
            return new UndatedSearch(rules.policy(), question.types, question.forExpiry);
        }

        /** A count of none holds only if no more could come in behind it. */
        private void endOrCountAgain() {
            if (bar.count() == 0 || found.stream().anyMatch(each -> each.undated() > 0)) {
                ended.complete(null);
                return;
            }
            var barred = Futures.attempt(() ->
                            sequencer.append(tenant.ownership().require(), bar).result())
                    .thenCompose(_ -> tenant.homeAtLeast(0))
                    .thenRun(() -> search = newSearch());
            Futures.whenDone(barred, (_, thrown) -> {
                if (thrown == null) {
                    step();
                } else if (equals(count)) {
                    count = null;
                }
            });
        }

        boolean isAbandoned() {
            return loop.millis() - askedAt > ABANDONED_MILLIS;
        }

        void step() {
            if (!equals(count) || isAbandoned()) {
                return;
            }
            var next = pace.nextTurn()
                    .thenCompose(_ -> tenant.homeAtLeast(0))
                    .thenCompose(home -> sequencer.inquire(home, search::nextStep));
            Futures.whenDone(next, (soFar, thrown) -> {
                if (soFar != null && search.isDone()) {
                    found = soFar;
                    endOrCountAgain();
                } else {
                    loop.schedule(thrown == null ? 0 : RETRY_MILLIS, this::step);
                }
            });
        }
    }
}
