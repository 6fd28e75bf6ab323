package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds a call's tenant. Once the node knows a tenant, this needs no trip to the loop. */
record Tenants(IdentityService service, Administration administration, MonotonicReads.Room floors, QuotaGate quotas) {

    /** A tenant, with the code of its {@link Normalisation}. */
    record Tenant(TenantEntry entry, String spellingCode) {
        /** By spelling. A new one for each lookup would be nearly half of all that the lookup allocates. */
        private static final ThreadLocal<Map<String, Normaliser>> NORMALISERS = ThreadLocal.withInitial(HashMap::new);

        Normalisation spelling() {
            return Normalisation.of(spellingCode);
        }

        Identifier identifier(Call call, String parameter) {
            byte[] text = call.requiredBytes(parameter);
            return NORMALISERS
                    .get()
                    .computeIfAbsent(spellingCode, _ -> normaliser())
                    .parse(text, 0, text.length);
        }

        /** A new one, for a body: it would keep the body's array alive. */
        Normaliser normaliser() {
            return Normaliser.of(spelling());
        }
    }

    MeantTenant meant() {
        return new MeantTenant(service, administration);
    }

    /** The service, within the call's time. */
    IdentityService serviceFor(Call call) {
        return service.within(call.limit());
    }

    /** Runs the work on the loop, and completes on the request's thread. */
    <T> CompletableFuture<T> onLoop(Call call, BiFunction<IdentityService, TenantEntry, CompletableFuture<T>> work) {
        return onLoop(call, 0, work);
    }

    /** For work that the client has asked to wait this long. */
    <T> CompletableFuture<T> onLoop(
            Call call, long waitMillis, BiFunction<IdentityService, TenantEntry, CompletableFuture<T>> work) {
        return call.inTime(waitMillis, limit -> {
            IdentityService limited = service.within(limit);
            return limited.tenant(call.tenant())
                    .thenCompose(tenant -> work.apply(limited, meant().require(call, tenant)));
        });
    }

    /** Completes on the request's thread. */
    CompletableFuture<TenantEntry> entry(Call call) {
        TenantEntry cached = administration.cachedTenant(call.tenant());
        return cached != null
                ? CompletableFuture.completedFuture(meant().require(call, cached))
                : onLoop(call, (_, found) -> CompletableFuture.completedFuture(found));
    }

    /** For calls that take identifiers. The work runs on the request's thread. */
    CompletableFuture<Response> withSpelling(Call call, Function<Tenant, CompletableFuture<Response>> work) {
        Tenant known = known(call, call.tenant());
        return call.request()
                .within(
                        call.timeoutMillis(),
                        known != null
                                ? work.apply(known)
                                : find(call, call.tenant()).thenCompose(work));
    }

    /** The same for a call that only reads. */
    Route.Handler withSpelling(BiFunction<Call, Tenant, CompletableFuture<Response>> handler) {
        return call -> call.request()
                .within(call.timeoutMillis(), readSpelt(call, call.tenant(), tenant -> handler.apply(call, tenant)));
    }

    /**
     * Runs a read that takes identifiers, on the request's thread. An empty tenant's spelling can change before the read,
     * so it is asked for again afterwards. That is enough: had the read seen any identifier, the later spelling is final.
     */
    <T> CompletableFuture<T> readSpelt(Call call, String name, Function<Tenant, CompletableFuture<T>> read) {
        Tenant known = known(call, name);
        return known != null
                ? readAgainIfRespelt(call, known, read)
                : find(call, name).thenCompose(tenant -> readAndCheck(call, tenant, read));
    }

    /** A read fails if it finds that a loss has undone the final spelling, and the node then knows the new one. */
    private <T> CompletableFuture<T> readAgainIfRespelt(
            Call call, Tenant tenant, Function<Tenant, CompletableFuture<T>> read) {
        CompletableFuture<T> first = read.apply(tenant);
        return first.state() == Future.State.SUCCESS
                ? first
                : first.exceptionallyCompose(_ -> {
                    Tenant later = known(call, tenant.entry.name());
                    return later == null || later.spellingCode.equals(tenant.spellingCode) ? first : read.apply(later);
                });
    }

    private <T> CompletableFuture<T> readAndCheck(
            Call call, Tenant tenant, Function<Tenant, CompletableFuture<T>> read) {
        return read.apply(tenant)
                .thenCompose(result -> find(call, tenant.entry.name())
                        .thenCompose(later -> later.spellingCode.equals(tenant.spellingCode)
                                ? CompletableFuture.completedFuture(result)
                                : readAndCheck(call, later, read)));
    }

    private @Nullable Tenant known(Call call, String name) {
        Tenant known = known(name);
        if (known != null) {
            meant().require(call, known.entry);
        }
        return known;
    }

    /** Null unless this node knows the tenant, and that its spelling can no longer change. Any thread. */
    @Nullable
    Tenant known(String name) {
        TenantEntry entry = administration.cachedTenant(name);
        String fixedSpelling = entry == null ? null : service.fixedSpelling(entry);
        return entry == null || fixedSpelling == null ? null : new Tenant(entry, fixedSpelling);
    }

    /** Completes on the request's thread. */
    CompletableFuture<Tenant> find(Call call, String name) {
        return call.onLoop(() -> service.tenant(name)
                .thenApply(entry -> meant().require(call, entry))
                .thenCompose(entry -> service.spelling(entry).thenApply(spelling -> new Tenant(entry, spelling))));
    }

    /** What a lookup lists, given what it asks for. Throws if its key or the cluster's level does not allow that. */
    MemberFilter allow(Call call, MemberFilter asked) {
        return allow(Objects.requireNonNull(call.caller()), asked);
    }

    MemberFilter allow(Caller caller, MemberFilter asked) {
        MemberFilter allowed = caller.allow(asked);
        if (allowed.listsSome()
                && !Feature.TYPED_LOOKUPS.isOnAt(administration().level())) {
            throw new HttpError(409, "conflict", "types and limit work only after idgraph upgrade finalize");
        }
        return allowed;
    }
}
