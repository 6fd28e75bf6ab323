package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Futures;
import io.idgraph.server.intake.Submission.Lead;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks up the profiles of one request's saved links. They are saved already, so a lookup that fails only leaves its profile out. */
final class Enrichment {
    private static final int LOOKUPS_PER_READ = 1_000;

    private final Tenants tenants;
    private final Call call;
    private final List<CompletableFuture<?>> reads = new ArrayList<>(0);
    private boolean hasEnded;

    /** A link's profile, which is null if its strongest identifier has none, or may be somebody else's by now. */
    record Found(String identifier, @Nullable ProfileView profile) {
        void writeTo(JsonGenerator json) throws IOException {
            json.writeStringField("profile_id", profile == null ? null : profile.id());
            json.writeObjectField("version", profile == null ? null : profile.version());
            json.writeStringField("profile_of", identifier);
        }
    }

    /** A link whose identifier was found in a profile that has changed since the link's position. */
    private record Overtaken(Lead lead, long position, ProfileView profile) {}

    Enrichment(Tenants tenants, Call call) {
        this.tenants = tenants;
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
        Map<String, List<Lead>> byTenant = new HashMap<>();
        for (Lead lead : part.submission().leads()) {
            if (part.places().applyAsInt(lead.indexInBatch()) >= 0) {
                byTenant.computeIfAbsent(tenantOfEvent.apply(lead.index()).name(), _ -> new ArrayList<>())
                        .add(lead);
            }
        }
        for (List<Lead> leads : byTenant.values()) {
            TenantEntry tenant = tenantOfEvent.apply(leads.getFirst().index());
            List<Overtaken> overtaken = new ArrayList<>(0);
            List<CompletableFuture<?>> lookups = new ArrayList<>();
            for (int from = 0; from < leads.size(); from += LOOKUPS_PER_READ) {
                List<Lead> some = leads.subList(from, Math.min(leads.size(), from + LOOKUPS_PER_READ));
                lookups.add(quietly(() ->
                        withoutAliases(tenant, some).thenCompose(chosen -> read(tenant, chosen, part, overtaken))));
            }
            reads.add(quietly(() -> Futures.allEnded(lookups).thenCompose(_ -> check(tenant, overtaken, part))));
        }
    }

    /** Completes once all have ended, or the request is this old. It never fails. */
    CompletableFuture<?> endWithin(long millis) {
        return call.request().within(millis, Futures.allEnded(reads)).handle((_, _) -> hasEnded = true);
    }

    /** A refusal for the quota is an HTTP error, which only the API tells from an internal one. */
    private static <T> CompletableFuture<?> quietly(Supplier<CompletableFuture<T>> read) {
        return Futures.attempt(read).handle((_, thrown) -> thrown == null ? null : Api.errorOf(thrown));
    }

    /** An alias may be taken by somebody else. Only the home knows the policy, so it is asked only where that can matter. */
    private CompletableFuture<List<Lead>> withoutAliases(TenantEntry tenant, List<Lead> leads) {
        if (leads.stream().allMatch(lead -> lead.next() == null)) {
            return CompletableFuture.completedFuture(leads);
        }
        return call.onLoop(() -> tenants.service().describe(tenant))
                .thenApply(info -> leads.stream()
                        .map(lead -> lead.skipping(info.policy().aliasTypes()))
                        .toList());
    }

    private CompletableFuture<Void> read(
            TenantEntry tenant, List<Lead> leads, EventResults.Part part, List<Overtaken> overtaken) {
        Outcomes outcomes = Objects.requireNonNull(part.outcomes());
        long position =
                outcomes.position(part.places().applyAsInt(leads.getLast().indexInBatch()));
        List<Identifier> identifiers = leads.stream().map(Lead::identifier).toList();
        return tenants.quotas()
                .lookUp(call, tenant, leads.size(), () -> resolve(tenant, identifiers, position))
                .thenAccept(found -> {
                    EventCursor links = part.submission().batch().cursor();
                    for (int i = 0; !hasEnded && i < leads.size(); i++) {
                        Lead lead = leads.get(i);
                        ProfileView profile = mayHavePassedOn(lead, outcomes, part, links)
                                ? null
                                : found.profiles().get(i);
                        long linked = outcomes.position(part.places().applyAsInt(lead.indexInBatch()));
                        if (profile != null && profile.version() > linked) {
                            overtaken.add(new Overtaken(lead, linked, profile));
                        } else {
                            give(part, lead, profile);
                        }
                    }
                });
    }

    /** An identifier that may have changed hands gets null. Sent again, its link might get the new holder. */
    private CompletableFuture<?> check(TenantEntry tenant, List<Overtaken> links, EventResults.Part part) {
        if (links.isEmpty() || hasEnded) {
            return CompletableFuture.completedFuture(true);
        }
        var handovers = new Handovers(
                links.stream().map(link -> link.lead.identifier()).toList(),
                links.stream().mapToLong(Overtaken::position).min().orElseThrow());
        long through =
                links.stream().mapToLong(link -> link.profile.version()).max().orElseThrow();
        Handovers.Feed feed = (after, limit) -> ReadShares.persistently(
                call, () -> call.onLoop(() -> tenants.service().changes(tenant, after, limit)));
        return handovers.read(feed, through).whenComplete((_, _) -> {
            for (Overtaken link : links) {
                long version = link.profile.version();
                if (!hasEnded && handovers.reaches(version)) {
                    boolean isHandedOver = handovers.includes(link.lead.identifier(), link.position, version);
                    give(part, link.lead, isHandedOver ? null : link.profile);
                }
            }
        });
    }

    private static void give(EventResults.Part part, Lead lead, @Nullable ProfileView profile) {
        part.profiles().put(lead.indexInBatch(), new Found(lead.asSent(), profile));
    }

    /** A phone number or a tablet that was erased, expired or retracted before the link came may be its next holder's. */
    private static boolean mayHavePassedOn(Lead lead, Outcomes outcomes, EventResults.Part part, EventCursor links) {
        int place = part.places().applyAsInt(lead.indexInBatch());
        return outcomes.status(place) == Status.ERASED
                || (outcomes.metRetraction(place) && lead.identifier().kind() != Kind.LOGIN)
                || isAmong(outcomes.erasedPlaces(place), lead, links)
                || (outcomes.hasLeftOut() && outcomes.leftOut(place).contains(lead.identifier()));
    }

    /** The places are those of the batch, which sorts a link's identifiers. The cursor only moves on, as the leads do. */
    private static boolean isAmong(int places, Lead lead, EventCursor links) {
        if (places == 0) {
            return false;
        }
        links.advanceTo(lead.indexInBatch());
        return IntStream.range(0, links.identifierCount())
                .anyMatch(i -> (places & 1 << i) != 0 && links.identifier(i).equals(lead.identifier()));
    }

    private CompletableFuture<Resolution> resolve(TenantEntry tenant, List<Identifier> identifiers, long atLeast) {
        IdentityService service = tenants.service();
        return tenants.floors()
                .of(call)
                .read(
                        tenant,
                        atLeast,
                        least -> ReadShares.persistently(
                                call, () -> call.onLoop(() -> service.resolve(tenant, identifiers, false, least))),
                        Resolution::asOf);
    }
}
