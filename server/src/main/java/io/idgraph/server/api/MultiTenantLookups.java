package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.LookupRequest;
import io.idgraph.server.intake.MultiTenantLookupRequest;
import io.idgraph.server.intake.MultiTenantLookupRequest.Lookup;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One call that looks up identifiers of many tenants. Each tenant is read at one position, and fails by itself. */
final class MultiTenantLookups {
    private static final String LATE = "no answer in time; send the lookup again";

    private final Tenants tenants;
    private final TableReads tables;
    private final Call call;
    private final RequestBody body;
    private final MultiTenantLookupRequest request;
    private final List<Lookup> lookups;
    private final MemberFilter members;
    private final long timeoutMillis;
    private final LongParses longParses;
    private final MonotonicReads floors;

    /** By spelling. A tenant's long lookups are normalised on another thread, so each use takes its normaliser out. */
    private final Map<String, Normaliser> normalisers = new ConcurrentHashMap<>();

    // Filled in on the request's thread, as tenants answer.
    private final LookupResults.Result[] results;
    private final Map<String, Long> positions = new LinkedHashMap<>();

    private long heldBytes;

    /** A tenant's lookups, with null for each invalid one, and the profiles of the others. */
    private record Reading(List<@Nullable Identifier> asked, Resolution found) {}

    MultiTenantLookups(
            Tenants tenants, LongParses longParses, TableReads tables, Call call, MultiTenantLookupRequest request) {
        this.longParses = longParses;
        floors = tenants.floors().of(call);
        this.tenants = tenants;
        this.call = call;
        this.tables = tables;
        body = call.request().body();
        this.request = request;
        lookups = request.lookups();
        members = tenants.allow(call, request.filter());
        timeoutMillis = call.timeoutMillis();
        results = new LookupResults.Result[lookups.size()];
        Arrays.fill(results, new LookupResults.Failed(HttpError.unavailable(LATE)));
    }

    CompletableFuture<Response> answer() {
        Map<String, IntArrayList> placesByTenant = request.placesByTenant();
        List<CompletableFuture<Void>> reads = new ArrayList<>(placesByTenant.size());
        placesByTenant.forEach((name, places) ->
                reads.add(Futures.attempt(() -> read(name, places)).exceptionally(thrown -> {
                    places.forEach((int place) -> results[place] = new LookupResults.Failed(Api.errorOf(thrown)));
                    return null;
                })));
        return call.request()
                .within(timeoutMillis, Futures.all(reads))
                // Copies, since late tenants go on writing while a long answer is sent.
                .handle((_, _) ->
                        LookupResults.ofTenants(List.of(results), new LinkedHashMap<>(positions), members.listsAny()));
    }

    private CompletableFuture<Void> read(String name, IntArrayList places) {
        if (!Objects.requireNonNull(call.caller()).mayName(name)) {
            throw new HttpError(404, "unknown_tenant", "this key has no tenant of that name");
        }
        return tenants.readSpelt(call, name, tenant -> read(tenant, places))
                .thenAccept(reading -> take(name, places, reading.asked, reading.found));
    }

    private CompletableFuture<Reading> read(Tenant tenant, IntArrayList places) {
        int bytes = 0;
        for (int i = 0; i < places.size(); i++) {
            bytes += lookups.get(places.getInt(i)).identifier().remaining();
        }
        return longParses.parse(call, bytes, () -> normalised(tenant, places)).thenCompose(asked -> {
            List<Identifier> valid = LookupRequest.valid(asked);
            return tenants.quotas()
                    .lookUp(
                            call,
                            tenant.entry(),
                            valid.size(),
                            () -> resolve(
                                            tenant,
                                            valid,
                                            request.leastPosition(places).orElse(IdentityService.LATEST))
                                    .exceptionallyCompose(thrown ->
                                            ServiceException.of(thrown).failure() == Failure.POSITION_AHEAD
                                                    ? resolve(tenant, valid, IdentityService.LATEST)
                                                    : CompletableFuture.failedFuture(thrown)))
                    .thenApply(found -> new Reading(asked, found));
        });
    }

    private List<@Nullable Identifier> normalised(Tenant tenant, IntArrayList places) {
        Normaliser normaliser =
                Objects.requireNonNullElseGet(normalisers.remove(tenant.spellingCode()), tenant::normaliser);
        List<@Nullable Identifier> asked = new ArrayList<>(places.size());
        places.forEach((int place) -> asked.add(lookups.get(place).normalised(normaliser)));
        normalisers.put(tenant.spellingCode(), normaliser);
        return asked;
    }

    private CompletableFuture<Resolution> resolve(Tenant tenant, List<Identifier> identifiers, long atLeast) {
        return floors.read(
                tenant.entry(),
                atLeast,
                // A tenant's failure does not fail the call, so nothing further out would ask again.
                least -> ReadShares.persistently(call, () -> tables.resolve(call, tenant, identifiers, members, least)),
                Resolution::asOf);
    }

    /** A default read is at the end of the log, so it shows which of the least positions lie beyond that. */
    private void take(String tenant, IntArrayList places, List<@Nullable Identifier> asked, Resolution found) {
        if (members.listsAny()) {
            long bytes = heldBytes + JsonParts.heldBytes(found.profiles());
            body.reserve(bytes);
            heldBytes = bytes;
        }
        positions.put(tenant, found.asOf());
        Iterator<@Nullable ProfileView> profiles = found.profiles().iterator();
        for (int i = 0; i < places.size(); i++) {
            LookupResults.Result result = asked.get(i) == null
                    ? new LookupResults.Invalid()
                    : new LookupResults.Found(profiles.next(), found.asOf());
            long atLeast = lookups.get(places.getInt(i)).atLeast().orElse(0);
            results[places.getInt(i)] = atLeast <= found.asOf()
                    ? result
                    : new LookupResults.Failed(new HttpError(
                            409, "position_ahead", "position " + atLeast + " is beyond the end of the tenant's log"));
        }
    }
}
