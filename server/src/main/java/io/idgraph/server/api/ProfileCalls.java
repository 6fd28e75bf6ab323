package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.TenantStats;
import io.idgraph.graph.answer.BlockedPage;
import io.idgraph.graph.answer.Explanation;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.answer.Hotspots;
import io.idgraph.graph.answer.ProfileAnswer;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Reads of a tenant's graph as it stands. */
record ProfileCalls(Tenants tenants) {

    private static final int DEFAULT_PAGE = 100;
    private static final int PAGE_MAX = 1000;

    List<Route> routes() {
        return List.of(
                Route.get(Route.TENANT + "/profiles/{id}", Access.RESOLVE, this::profile)
                        .asQuick(),
                Route.get(Route.TENANT + "/explain", Access.READ, tenants.withSpelling(this::explain)),
                Route.get(Route.TENANT + "/links", Access.READ, tenants.withSpelling(this::links)),
                Route.get(Route.TENANT + "/held", Access.READ, tenants.withSpelling(this::held)),
                Route.get(Route.TENANT + "/blocked", Access.READ, this::blocked),
                Route.get(Route.TENANT + "/hotspots", Access.READ, this::hotspots),
                Route.get(Route.TENANT + "/stats", Access.READ, this::stats));
    }

    private CompletableFuture<Response> profile(Call call) {
        var query = Query.profile(call.parameters().getLast(), tenants.allow(call, call.members()));
        return tenants.entry(call)
                .thenCompose(tenant ->
                        tenants.quotas().lookUp(call, tenant, 1, () -> read(call, query, ProfileAnswer::asOf)))
                .thenApply(found -> {
                    ProfileView profile = found.profile();
                    if (profile == null) {
                        HttpError error = found.ended()
                                ? new HttpError(410, "profile_ended", "this ID ended when its owner was removed")
                                : new HttpError(404, "unknown_profile", "no profile has, or ever had, this ID");
                        return error.toResponse(json -> json.writeNumberField("as_of", found.asOf()));
                    }
                    return Response.json(profile.heldBytes(), json -> {
                        JsonParts.profile(json, profile, found.asOf());
                        if (found.redirectedFrom() != null) {
                            json.writeStringField("redirected_from", found.redirectedFrom());
                        }
                    });
                });
    }

    private CompletableFuture<Response> explain(Call call, Tenant tenant) {
        return read(
                        call,
                        Query.explain(tenant.identifier(call, "from"), tenant.identifier(call, "to")),
                        Explanation::asOf)
                .thenApply(found -> Response.json(JsonParts.linkBytes(found.links()), json -> {
                    json.writeNumberField("as_of", found.asOf());
                    JsonParts.texts(json, "path", found.path());
                    JsonParts.links(json, found.links());
                }));
    }

    private CompletableFuture<Response> links(Call call, Tenant tenant) {
        return read(call, Query.links(tenant.identifier(call, "identifier")), ProfileLinks::asOf)
                .thenApply(found -> {
                    ProfileView profile = found.profile();
                    if (profile == null) {
                        return LookupResults.unknownIdentifier(found.asOf());
                    }
                    return Response.json(json -> {
                        JsonParts.profile(json, profile, found.asOf());
                        JsonParts.links(json, found.links());
                        json.writeBooleanField("truncated", found.truncated());
                    });
                });
    }

    private CompletableFuture<Response> held(Call call, Tenant tenant) {
        Identifier only = call.text("identifier") == null ? null : tenant.identifier(call, "identifier");
        boolean details = call.flag("details");
        return read(call, Query.held(only, call.text("cursor"), call.limit(DEFAULT_PAGE, PAGE_MAX)), HeldPage::asOf)
                .thenApply(page -> Response.json(json -> {
                    json.writeNumberField("as_of", page.asOf());
                    JsonParts.holds(json, page.held(), page.lastBlock(), details);
                    if (details && only != null) {
                        json.writeBooleanField("blocked", page.blocked());
                    }
                    json.writeStringField("cursor", page.cursor());
                }));
    }

    private CompletableFuture<Response> blocked(Call call) {
        return read(call, Query.blocked(call.text("cursor"), call.limit(DEFAULT_PAGE, PAGE_MAX)), BlockedPage::asOf)
                .thenApply(page -> Response.json(json -> {
                    json.writeNumberField("as_of", page.asOf());
                    JsonParts.texts(json, "blocked", page.blocked());
                    json.writeStringField("cursor", page.cursor());
                }));
    }

    private CompletableFuture<Response> hotspots(Call call) {
        return read(call, Query.hotspots(), Hotspots::asOf)
                .thenApply(found -> Response.json(json -> {
                    json.writeNumberField("as_of", found.asOf());
                    JsonParts.objects(json, "largest_profiles", found.largestProfiles(), profile -> {
                        json.writeStringField("profile_id", profile.id());
                        json.writeNumberField("size", profile.size());
                    });
                    JsonParts.objects(json, "busiest_hubs", found.busiestHubs(), hub -> {
                        json.writeStringField("identifier", hub.identifier().toString());
                        json.writeNumberField("partners", hub.partners());
                        json.writeBooleanField("blocked", hub.blocked());
                    });
                }));
    }

    private CompletableFuture<Response> stats(Call call) {
        long atLeast = call.atLeast();
        MonotonicReads floors = tenants.floors().of(call);
        return tenants.onLoop(
                        call,
                        (service, tenant) ->
                                floors.read(tenant, atLeast, least -> service.stats(tenant, least), TenantStats::asOf))
                .thenApply(found -> Response.json(json -> {
                    json.writeNumberField("as_of", found.asOf());
                    counts(json, "identifiers_by_type", found.counts().identifiersByType(), type -> type);
                    counts(json, "profiles_by_size", found.counts().profilesBySize(), String::valueOf);
                    counts(json, "held_by_reason", found.counts().heldByReason(), HoldReason::text);
                }));
    }

    private static <K> void counts(JsonGenerator json, String field, Map<K, Long> counts, Function<K, String> name)
            throws IOException {
        json.writeObjectFieldStart(field);
        for (var count : counts.entrySet()) {
            json.writeNumberField(name.apply(count.getKey()), count.getValue());
        }
        json.writeEndObject();
    }

    private <R> CompletableFuture<R> read(Call call, Query<R> query, ToLongFunction<R> asOf) {
        long atLeast = call.atLeast();
        MonotonicReads floors = tenants.floors().of(call);
        return tenants.onLoop(
                call,
                (service, tenant) -> floors.read(tenant, atLeast, least -> service.read(tenant, query, least), asOf));
    }
}
