package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.InvalidIdentifierException;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.LookupRequest;
import io.idgraph.server.intake.MultiTenantLookupRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds identifiers' profiles. These are the calls that a {@link LocalLookup} has left. */
record LookupCalls(Tenants tenants, LongParses longParses) {
    /** Of these calls, and of no others. */
    static final String PATH_END = "/resolve";

    private static final int BODY_BYTES_MAX = 4 << 20;

    List<Route> routes() {
        return List.of(
                Route.get(Route.TENANT + PATH_END, Access.RESOLVE, tenants.withSpelling(this::resolveOne))
                        .asQuick(),
                Route.post(Route.TENANT + PATH_END, Access.RESOLVE, tenants.withSpelling(this::resolveMany))
                        .asQuick()
                        .withBodyUpTo(BODY_BYTES_MAX),
                Route.post("/v1" + PATH_END, Access.RESOLVE, this::resolveMixed)
                        .asQuick()
                        .withBodyUpTo(BODY_BYTES_MAX));
    }

    private CompletableFuture<Response> resolveOne(Call call, Tenant tenant) {
        List<Identifier> wanted;
        try {
            wanted = List.of(tenant.identifier(call, "identifier"));
        } catch (InvalidIdentifierException e) {
            if (e.flaw() != Flaw.PLACEHOLDER) {
                throw e;
            }
            // A placeholder is well formed, and unknown at every position.
            wanted = List.of();
        }
        return resolve(call, tenant, wanted, call.members(), call.atLeast()).thenApply(LookupResults::ofOne);
    }

    private CompletableFuture<Response> resolveMany(Call call, Tenant tenant) {
        RequestBody body = call.request().body();
        byte[] bytes = body.array();
        int length = body.length();
        return longParses
                .parse(call, length, () -> LookupRequest.parse(bytes, length, tenant.normaliser()))
                .thenCompose(asked -> {
                    long atLeast = asked.atLeast().orElse(IdentityService.LATEST);
                    return resolve(call, tenant, LookupRequest.valid(asked.identifiers()), asked.filter(), atLeast)
                            .thenApply(found -> asked.spellings() != null
                                    ? Pick.among(asked.identifiers(), asked.spellings(), found)
                                            .toResponse()
                                    : LookupResults.of(asked.identifiers(), found, asked.members()));
                });
    }

    private CompletableFuture<Response> resolveMixed(Call call) {
        RequestBody body = call.request().body();
        return new MultiTenantLookups(
                        tenants, longParses, call, MultiTenantLookupRequest.parse(body.array(), body.length()))
                .answer();
    }

    private CompletableFuture<Resolution> resolve(
            Call call, Tenant tenant, List<Identifier> identifiers, MemberFilter asked, long atLeast) {
        MemberFilter members = tenants.allow(call, asked);
        IdentityService service = tenants.serviceFor(call);
        return tenants.quotas()
                .lookUp(
                        call,
                        tenant.entry(),
                        identifiers.size(),
                        () -> tenants.floors()
                                .of(call)
                                .read(
                                        tenant.entry(),
                                        atLeast,
                                        least -> call.onLoop(
                                                () -> service.resolve(tenant.entry(), identifiers, members, least)),
                                        Resolution::asOf));
    }
}
