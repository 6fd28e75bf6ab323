package io.idgraph.backup.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spares those of a stand-in's due identifiers that a {@link Witness} has had all along. One that expired there and came
 * back has neither its profile nor an old pair, and may now be a stranger's.
 */
final class SweepSurvivors {
    private static final int READS_AT_ONCE = 16;

    private final IdentityService service;
    private final TenantEntry witness;
    private final Set<Identifier> found = new HashSet<>();
    private final Map<String, CompletableFuture<ProfileLinks>> linksByProfile = new HashMap<>();

    SweepSurvivors(IdentityService service, TenantEntry witness) {
        this.service = service;
        this.witness = witness;
    }

    /** Held partners of other types stay named. */
    CompletableFuture<EventBatch> dropFrom(
            EventBatch expiries, Function<List<Identifier>, CompletableFuture<Resolution>> inStandIn) {
        List<Event> events = new ArrayList<>();
        Map<Identifier, Long> horizons = new LinkedHashMap<>();
        for (EventCursor cursor = expiries.cursor(); cursor.next(); ) {
            Event event = cursor.event();
            events.add(event);
            event.identifiers().stream()
                    .filter(named -> expires(event, named))
                    .forEach(named -> horizons.put(named, event.ts()));
        }
        List<Identifier> due = List.copyOf(horizons.keySet());
        if (due.isEmpty()) {
            return completedFuture(expiries);
        }
        return inStandIn
                .apply(due)
                .thenCompose(earlier -> read(Query.resolve(due, false))
                        .thenCompose(later -> Sweep.over(
                                IntStream.range(0, due.size()).boxed().toList(),
                                READS_AT_ONCE,
                                i -> hasSurvived(
                                                due.get(i),
                                                horizons.getOrDefault(due.get(i), Marks.NONE),
                                                earlier.profiles().get(i),
                                                later.profiles().get(i))
                                        .thenAccept(has -> {
                                            if (has) {
                                                found.add(due.get(i));
                                            }
                                        }))))
                .thenApply(_ -> withoutFound(events));
    }

    private CompletableFuture<Boolean> hasSurvived(
            Identifier due, long horizon, @Nullable ProfileView earlier, @Nullable ProfileView later) {
        if (later == null || earlier == null || earlier.id().equals(later.id())) {
            return completedFuture(later != null);
        }
        return linksByProfile
                .computeIfAbsent(later.id(), _ -> read(Query.links(due)))
                .thenCompose(pairs -> pairs.truncated()
                                || pairs.links().stream()
                                        .anyMatch(pair -> (pair.ts() == null || pair.ts() < horizon)
                                                && (pair.a().equals(due)
                                                        || pair.b().equals(due)))
                        ? completedFuture(true)
                        : read(Query.profile(earlier.id(), false))
                                .thenApply(merged -> merged.profile() != null
                                        && merged.profile().id().equals(later.id())));
    }

    private EventBatch withoutFound(List<Event> events) {
        var left = new EventBatch.Builder();
        for (Event event : events) {
            List<Identifier> named = event.identifiers().stream()
                    .filter(one -> !expires(event, one) || !found.contains(one))
                    .toList();
            if (named.stream().anyMatch(one -> expires(event, one))) {
                left.add(Op.EXPIRE, event.id(), event.ts(), named);
            }
        }
        return left.build();
    }

    private <R> CompletableFuture<R> read(Query<R> query) {
        return service.read(witness, query, IdentityService.LATEST);
    }

    private static boolean expires(Event expiry, Identifier named) {
        return PackedIdentifier.typeCountedAs(named.packed(), 0).equals(expiry.id());
    }
}
