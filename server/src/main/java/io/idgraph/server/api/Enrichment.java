package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Ranking;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Stamp;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Futures;
import io.idgraph.server.compat.LookedUpStamps;
import io.idgraph.server.intake.Asker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Puts the stamps of one request's saved links into their results. A stamp counts as a lookup, and needs a key that still
 * stands. The links are saved already, so a refusal only leaves their stamps out.
 */
final class Enrichment {
    private static final int LOOKUPS_AT_ONCE = 1_000;

    private final Tenants tenants;
    private final Authenticator authenticator;
    private final Call call;
    private final List<CompletableFuture<?>> steps = new ArrayList<>(0);
    private final List<EventResults.Part> parts = new ArrayList<>(0);
    private boolean hasEnded;

    /** With the link's strongest identifier, as its sender spelled it. */
    record Found(String identifier, Stamp stamp) {
        void writeTo(JsonGenerator json) throws IOException {
            json.writeStringField("profile_id", stamp.profileId());
            if (stamp.profileId() == null) {
                json.writeNullField("version");
            } else {
                json.writeNumberField("version", stamp.version());
            }
            json.writeStringField("profile_of", identifier);
        }
    }

    Enrichment(Tenants tenants, Authenticator authenticator, Call call) {
        this.tenants = tenants;
        this.authenticator = authenticator;
        this.call = call;
    }

    /** Throws if the key may not ask. */
    static boolean isAsked(Call call) {
        boolean asked = call.flag("profiles");
        if (asked) {
            Objects.requireNonNull(call.caller()).require(Access.ENRICH, null);
        }
        return asked;
    }

    /** Begins to fill in the part's profiles. */
    void add(EventResults.Part part, IntFunction<TenantEntry> tenantOfEvent) {
        Map<String, List<Asker>> byTenant = new HashMap<>();
        for (Asker link : part.submission().askers()) {
            if (part.places().applyAsInt(link.indexInBatch()) >= 0) {
                byTenant.computeIfAbsent(tenantOfEvent.apply(link.index()).name(), _ -> new ArrayList<>())
                        .add(link);
            }
        }
        if (!byTenant.isEmpty()) {
            parts.add(part);
        }
        for (List<Asker> links : byTenant.values()) {
            steps.add(new OfTenant(tenantOfEvent.apply(links.getFirst().index()), part).stamp(links));
        }
    }

    /** Completes once all have ended, or the request is this old. It never fails. */
    CompletableFuture<?> endWithin(long millis) {
        if (parts.isEmpty()) {
            return completedFuture(true);
        }
        // The write may have waited, so that its stamps show what was linked after the key's revocation.
        CompletableFuture<?> allowed = call.request()
                .within(millis, Futures.allEnded(steps))
                .handle((_, _) -> hasEnded = true)
                .thenCompose(_ ->
                        call.request().within(millis, authenticator.ifKeyStands(call, () -> completedFuture(true))));
        return allowed.handle((_, thrown) -> {
            if (thrown != null) {
                parts.forEach(part -> part.profiles().clear());
            }
            return true;
        });
    }

    /** A refusal for the quota is an HTTP error, which only the API tells from an internal one. */
    private static <T> CompletableFuture<?> quietly(Supplier<CompletableFuture<T>> step) {
        return Futures.attempt(step).handle((_, thrown) -> thrown == null ? null : Api.errorOf(thrown));
    }

    private final class OfTenant implements LookedUpStamps.Source {
        private final TenantEntry tenant;
        private final EventResults.Part part;
        private final Outcomes outcomes;
        private final LookedUpStamps lookedUp;

        OfTenant(TenantEntry tenant, EventResults.Part part) {
            this.tenant = tenant;
            this.part = part;
            outcomes = Objects.requireNonNull(part.outcomes());
            lookedUp = new LookedUpStamps(this, outcomes);
        }

        CompletableFuture<?> stamp(List<Asker> links) {
            List<CompletableFuture<?>> counted = new ArrayList<>();
            links.stream()
                    .gather(Gatherers.windowFixed(LOOKUPS_AT_ONCE))
                    .forEach(some -> counted.add(
                            quietly(() -> tenants.quotas().lookUp(call, tenant, some.size(), () -> take(some)))));
            return quietly(() -> Futures.allEnded(counted)
                    .thenCompose(_ -> hasEnded
                            ? completedFuture(true)
                            : lookedUp.checkOvertaken().thenApply(_ -> true)));
        }

        private CompletableFuture<Void> take(List<Asker> links) {
            List<Asker> unstamped = new ArrayList<>(0);
            for (Asker link : links) {
                if (!takeFirstNamed(link, outcomes.stamps(outcomeOf(link)))) {
                    unstamped.add(link);
                }
            }
            tenants.floors().of(call).raise(tenant, outcomes.position(outcomeOf(links.getLast())));
            return unstamped.isEmpty()
                    ? completedFuture(null)
                    : rankingFor(unstamped).thenCompose(ranking -> takeUnstamped(unstamped, ranking));
        }

        /** An erased person's link may be logged without its values. Any other is from an earlier edition, and is looked up. */
        private CompletableFuture<Void> takeUnstamped(List<Asker> links, Ranking ranking) {
            List<LookedUpStamps.Link> earlier = new ArrayList<>();
            for (Asker each : links) {
                LookedUpStamps.Link link = withStrongest(each, ranking);
                if (outcomes.status(link.outcome()) == Status.ERASED) {
                    give(link, new Stamp(link.strongest().place(), null, 0));
                } else {
                    earlier.add(link);
                }
            }
            return earlier.isEmpty() ? completedFuture(null) : lookedUp.lookUp(earlier);
        }

        private boolean takeFirstNamed(Asker link, List<Stamp> stamps) {
            for (Asker.Named named : link.named()) {
                for (Stamp stamp : stamps) {
                    if (stamp.place() == named.place()) {
                        give(link, named, stamp);
                        return true;
                    }
                }
            }
            return false;
        }

        private void give(Asker link, Asker.Named strongest, Stamp stamp) {
            if (!hasEnded) {
                part.profiles().put(link.indexInBatch(), new Found(strongest.asSent(), stamp));
            }
        }

        private int outcomeOf(Asker link) {
            return part.places().applyAsInt(link.indexInBatch());
        }

        private CompletableFuture<Ranking> rankingFor(List<Asker> links) {
            boolean needsPolicy = links.stream()
                    .anyMatch(link -> Pick.needsPolicy(
                            link.named().stream().map(Asker.Named::identifier).toList()));
            return needsPolicy
                    ? call.onLoop(() -> tenants.service().describe(tenant)).thenApply(info -> Ranking.of(info.policy()))
                    : completedFuture(Ranking.DEFAULT);
        }

        private LookedUpStamps.Link withStrongest(Asker link, Ranking ranking) {
            Asker.Named strongest =
                    Collections.min(link.named(), Comparator.comparing(Asker.Named::identifier, ranking));
            return new LookedUpStamps.Link(link, strongest, outcomeOf(link));
        }

        @Override
        public void give(LookedUpStamps.Link link, Stamp stamp) {
            give(link.asker(), link.strongest(), stamp);
        }

        @Override
        public CompletableFuture<Resolution> resolve(List<Identifier> identifiers, long atLeast) {
            return tenants.floors()
                    .of(call)
                    .read(
                            tenant,
                            atLeast,
                            least -> read(() -> tenants.service().resolve(tenant, identifiers, false, least)),
                            Resolution::asOf);
        }

        @Override
        public CompletableFuture<HistoryPage<Change>> changes(long after, int limit) {
            return read(() -> tenants.service().changes(tenant, after, limit));
        }

        private <T> CompletableFuture<T> read(Supplier<CompletableFuture<T>> onLoop) {
            return ReadShares.persistently(call, () -> call.onLoop(onLoop));
        }
    }
}
