package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.InvalidIdentifierException;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.LookupRequest;
import io.idgraph.server.intake.MultiTenantLookupRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds identifiers' profiles. These are the calls that {@link ConnectionLookups} and {@link LocalBatch} have left. */
record LookupCalls(Tenants tenants, LongParses longParses, TableReads tables) {
    /** Of these calls, and of no others. */
    static final String PATH_END = "/resolve";

    static final String SINGLE_PATH = Route.TENANT + PATH_END;

    private static final int BODY_BYTES_MAX = 4 << 20;

    /** What a single lookup has found, and not yet shown. */
    record Found(TenantEntry tenant, Resolution resolution) {
        Response answer(MonotonicReads floors) {
            floors.raise(tenant, resolution.asOf());
            return LookupResults.ofOne(resolution);
        }
    }

    List<Route> routes() {
        return List.of(
                Route.get(SINGLE_PATH, Access.RESOLVE, this::resolveOne).asQuick(),
                Route.post(Route.TENANT + PATH_END, Access.RESOLVE, tenants.withSpelling(this::resolveMany))
                        .asQuick()
                        .withBodyUpTo(BODY_BYTES_MAX),
                Route.post("/v1" + PATH_END, Access.RESOLVE, this::resolveMixed)
                        .asQuick()
                        .withBodyUpTo(BODY_BYTES_MAX));
    }

    CompletableFuture<Found> findOne(Call call) {
        return call.request()
                .within(call.timeoutMillis(), tenants.readSpelt(call, call.tenant(), tenant -> findOne(call, tenant)));
    }

    private CompletableFuture<Response> resolveOne(Call call) {
        MonotonicReads floors = tenants.floors().of(call);
        return findOne(call).thenApply(found -> found.answer(floors));
    }

    private CompletableFuture<Found> findOne(Call call, Tenant tenant) {
        List<Identifier> wanted = wantedBy(call, tenant);
        MemberFilter members = tenants.allow(call, call.members());
        long atLeast = call.atLeast();
        IdentityService service = tenants.serviceFor(call);
        return tenants.quotas()
                .lookUp(
                        call,
                        tenant.entry(),
                        wanted.size(),
                        () -> tenants.floors()
                                .of(call)
                                .readWithoutRaising(
                                        tenant.entry(),
                                        atLeast,
                                        least -> call.onLoop(
                                                () -> service.resolve(tenant.entry(), wanted, members, least))))
                .thenApply(found -> new Found(tenant.entry(), found));
    }

    private static List<Identifier> wantedBy(Call call, Tenant tenant) {
        try {
            return List.of(tenant.identifier(call, "identifier"));
        } catch (InvalidIdentifierException e) {
            if (e.flaw() != Flaw.PLACEHOLDER) {
                throw e;
            }
            // A placeholder is well formed, and unknown at every position.
            return List.of();
        }
    }

    private CompletableFuture<Response> resolveMany(Call call, Tenant tenant) {
        RequestBody body = call.request().body();
        byte[] bytes = body.array();
        int length = body.length();
        return longParses
                .parse(call, length, () -> LookupRequest.parse(bytes, length, tenant.normaliser()))
                .thenCompose(asked -> {
                    long atLeast = asked.atLeast().orElse(IdentityService.LATEST);
                    List<Identifier> valid = LookupRequest.valid(asked.identifiers());
                    List<String> spellings = asked.spellings();
                    CompletableFuture<Resolution> resolved = resolve(call, tenant, valid, asked.filter(), atLeast);
                    return spellings == null
                            ? resolved.thenApply(found -> LookupResults.of(asked.identifiers(), found, asked.members()))
                            : resolved.thenCompose(found -> policy(call, valid)
                                    .thenApply(policy -> Pick.among(asked.identifiers(), spellings, policy, found)
                                            .toResponse()));
                });
    }

    private CompletableFuture<@Nullable Policy> policy(Call call, List<Identifier> toPickFrom) {
        return Pick.needsPolicy(toPickFrom)
                ? tenants.onLoop(call, IdentityService::describe).thenApply(info -> info.policy())
                : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Response> resolveMixed(Call call) {
        RequestBody body = call.request().body();
        return new MultiTenantLookups(
                        tenants, longParses, tables, call, MultiTenantLookupRequest.parse(body.array(), body.length()))
                .answer();
    }

    private CompletableFuture<Resolution> resolve(
            Call call, Tenant tenant, List<Identifier> identifiers, MemberFilter asked, long atLeast) {
        MemberFilter members = tenants.allow(call, asked);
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
                                        least -> tables.resolve(call, tenant, identifiers, members, least),
                                        Resolution::asOf));
    }
}
