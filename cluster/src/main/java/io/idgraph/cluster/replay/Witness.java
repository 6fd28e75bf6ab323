package io.idgraph.cluster.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.sweep.SweepSearch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A later state of a tenant that goes back. No log need lead there. What it still has below a horizon that its policy has
 * withdrawn never expired.
 */
public record Witness(int tenant, Horizons horizons, Policy policy) {
    /** Those that the policy no longer stands by. */
    public Horizons withdrawnAt(long nowMillis) {
        Map<String, Long> ofPolicy = SweepSearch.horizonsAt(policy, nowMillis).byType();
        Horizons withdrawn = Horizons.NONE;
        for (Map.Entry<String, Long> horizon : horizons.byType().entrySet()) {
            if (horizon.getValue() > ofPolicy.getOrDefault(horizon.getKey(), Marks.NONE)) {
                withdrawn = withdrawn.raised(horizon.getKey(), horizon.getValue());
            }
        }
        return withdrawn;
    }

    /** The expiries without the identifiers that a witness still has. Held partners of other types stay named. */
    static CompletableFuture<EventBatch> withoutSurvivors(
            EventBatch expiries, IdentityService service, TenantEntry witness) {
        List<Event> events = new ArrayList<>();
        for (EventCursor event = expiries.cursor(); event.next(); ) {
            events.add(event.event());
        }
        List<Identifier> due = events.stream()
                .flatMap(event -> event.identifiers().stream().filter(named -> expires(event, named)))
                .distinct()
                .toList();
        if (due.isEmpty()) {
            return completedFuture(expiries);
        }
        return service.read(witness, Query.resolve(due, false), IdentityService.LATEST)
                .thenApply(found -> {
                    Set<Identifier> survivors = IntStream.range(0, due.size())
                            .filter(i -> found.profiles().get(i) != null)
                            .mapToObj(due::get)
                            .collect(Collectors.toSet());
                    var left = new EventBatch.Builder();
                    for (Event event : events) {
                        List<Identifier> named = event.identifiers().stream()
                                .filter(one -> !expires(event, one) || !survivors.contains(one))
                                .toList();
                        if (named.stream().anyMatch(one -> expires(event, one))) {
                            left.add(Op.EXPIRE, event.id(), event.ts(), named);
                        }
                    }
                    return left.build();
                });
    }

    private static boolean expires(Event expiry, Identifier named) {
        return PackedIdentifier.typeCountedAs(named.packed(), 0).equals(expiry.id());
    }
}
