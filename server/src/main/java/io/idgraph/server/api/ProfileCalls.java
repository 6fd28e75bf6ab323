package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.InvalidIdentifierException;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.LookupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Reads of a tenant's graph as it stands. */
record ProfileCalls(Tenants tenants) {
    private static final int LOOKUP_BODY_BYTES_MAX = 4 << 20;
    private static final int DEFAULT_PAGE = 100;
    private static final int PAGE_MAX = 1000;

    List<Route> routes() {
        return List.of(
                Route.get(Route.TENANT + "/resolve", Access.RESOLVE, withRegion(this::resolveOne))
                        .asQuick(),
                Route.post(Route.TENANT + "/resolve", Access.RESOLVE, withRegion(this::resolveMany))
                        .asQuick()
                        .withBodyUpTo(LOOKUP_BODY_BYTES_MAX),
                Route.get(Route.TENANT + "/profiles/{id}", Access.RESOLVE, this::profile)
                        .asQuick(),
                Route.get(Route.TENANT + "/explain", Access.READ, withRegion(this::explain)),
                Route.get(Route.TENANT + "/links", Access.READ, withRegion(this::links)),
                Route.get(Route.TENANT + "/held", Access.READ, withRegion(this::held)),
                Route.get(Route.TENANT + "/blocked", Access.READ, this::blocked),
                Route.get(Route.TENANT + "/hotspots", Access.READ, this::hotspots));
    }

    private CompletableFuture<Response> resolveOne(Call call, Tenant tenant) {
        List<Identifier> wanted;
        try {
            wanted = List.of(identifier(call, tenant, "identifier"));
        } catch (InvalidIdentifierException e) {
            if (e.flaw() != Flaw.PLACEHOLDER) {
                throw e;
            }
            // A placeholder is well formed, and unknown at every position.
            wanted = List.of();
        }
        return read(call, Query.resolve(wanted, call.members(call.flag("members"))))
                .thenApply(found -> {
                    ProfileView profile =
                            found.profiles().isEmpty() ? null : found.profiles().getFirst();
                    return profile == null
                            ? unknownIdentifier(found.asOf())
                            : Response.json(
                                    profile.heldBytes(), json -> JsonParts.profile(json, profile, found.asOf()));
                });
    }

    private CompletableFuture<Response> resolveMany(Call call, Tenant tenant) {
        RequestBody body = call.request().body();
        LookupRequest asked = LookupRequest.parse(body.array(), body.length(), tenant.normaliser());
        List<Identifier> valid = new ArrayList<>(asked.identifiers().size());
        for (Identifier identifier : asked.identifiers()) {
            if (identifier != null) {
                valid.add(identifier);
            }
        }
        Query<Resolution> query = Query.resolve(valid, call.members(asked.members()));
        long atLeast = asked.atLeast().orElse(IdentityService.LATEST);
        return call.onLoop(() -> tenants.service().read(tenant.entry(), query, atLeast))
                .thenApply(found -> LookupResults.of(asked.identifiers(), found, asked.members()));
    }

    private CompletableFuture<Response> profile(Call call) {
        return read(call, Query.profile(call.parameters().getLast(), call.members(call.flag("members"))))
                .thenApply(found -> {
                    ProfileView profile = found.profile();
                    if (profile == null) {
                        return unknown("unknown_profile", "no profile has, or ever had, this ID", found.asOf());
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
        return read(call, Query.explain(identifier(call, tenant, "from"), identifier(call, tenant, "to")))
                .thenApply(found -> Response.json(JsonParts.linkBytes(found.links()), json -> {
                    json.writeNumberField("as_of", found.asOf());
                    JsonParts.texts(json, "path", found.path());
                    JsonParts.links(json, found.links());
                }));
    }

    private CompletableFuture<Response> links(Call call, Tenant tenant) {
        return read(call, Query.links(identifier(call, tenant, "identifier"))).thenApply(found -> {
            ProfileView profile = found.profile();
            if (profile == null) {
                return unknownIdentifier(found.asOf());
            }
            return Response.json(json -> {
                JsonParts.profile(json, profile, found.asOf());
                JsonParts.links(json, found.links());
                json.writeBooleanField("truncated", found.truncated());
            });
        });
    }

    private CompletableFuture<Response> held(Call call, Tenant tenant) {
        Identifier only = call.text("identifier") == null ? null : identifier(call, tenant, "identifier");
        boolean details = call.flag("details");
        return read(call, Query.held(only, call.text("cursor"), call.limit(DEFAULT_PAGE, PAGE_MAX)))
                .thenApply(page -> Response.json(json -> {
                    JsonParts.holds(json, page.held(), details);
                    json.writeStringField("cursor", page.cursor());
                }));
    }

    private CompletableFuture<Response> blocked(Call call) {
        return read(call, Query.blocked(call.text("cursor"), call.limit(DEFAULT_PAGE, PAGE_MAX)))
                .thenApply(page -> Response.json(json -> {
                    JsonParts.texts(json, "blocked", page.blocked());
                    json.writeStringField("cursor", page.cursor());
                }));
    }

    private CompletableFuture<Response> hotspots(Call call) {
        return read(call, Query.hotspots())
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

    private <R> CompletableFuture<R> read(Call call, Query<R> query) {
        long atLeast = call.number("at_least", 0, IdentityService.LATEST);
        return tenants.onLoop(call, tenant -> tenants.service().read(tenant, query, atLeast));
    }

    private Route.Handler withRegion(BiFunction<Call, Tenant, CompletableFuture<Response>> handler) {
        return call -> tenants.withRegion(call, tenant -> handler.apply(call, tenant));
    }

    private static Identifier identifier(Call call, Tenant tenant, String parameter) {
        byte[] text = call.requiredBytes(parameter);
        return tenant.normaliser().parse(text, 0, text.length);
    }

    private static Response unknownIdentifier(long asOf) {
        return unknown("unknown_identifier", "no saved event has created this identifier", asOf);
    }

    private static Response unknown(String code, String message, long asOf) {
        return new HttpError(404, code, message).toResponse(json -> json.writeNumberField("as_of", asOf));
    }
}
