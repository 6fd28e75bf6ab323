package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.LookupRequest;
import io.idgraph.server.intake.MixedLookupRequest;
import io.idgraph.server.intake.MixedLookupRequest.Lookup;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call that looks up identifiers of many tenants. Each tenant is read at one position, and fails by itself. */
final class MixedLookups {
    private static final String LATE = "no answer in time; send the lookup again";

    private final Tenants tenants;
    private final IdentityService service;
    private final Call call;
    private final RequestBody body;
    private final List<Lookup> lookups;
    private final boolean members;
    private final long timeoutMillis;
    private final Map<String, Normaliser> normalisers = new HashMap<>();

    // Filled in on the request's thread, as tenants answer.
    private final LookupResults.Result[] results;
    private final Map<String, Long> positions = new LinkedHashMap<>();

    private long heldBytes;

    MixedLookups(Tenants tenants, Call call, MixedLookupRequest request) {
        this.tenants = tenants;
        this.call = call;
        service = tenants.serviceFor(call);
        body = call.request().body();
        lookups = request.lookups();
        members = call.members(request.members());
        timeoutMillis = call.timeoutMillis();
        results = new LookupResults.Result[lookups.size()];
        Arrays.fill(results, new LookupResults.Failed(HttpError.unavailable(LATE)));
    }

    CompletableFuture<Response> answer() {
        Map<String, IntArrayList> placesByTenant = new LinkedHashMap<>();
        for (int place = 0; place < lookups.size(); place++) {
            placesByTenant
                    .computeIfAbsent(lookups.get(place).tenant(), _ -> new IntArrayList(2))
                    .add(place);
        }
        List<CompletableFuture<Void>> reads = new ArrayList<>(placesByTenant.size());
        placesByTenant.forEach((name, places) ->
                reads.add(Futures.attempt(() -> read(name, places)).exceptionally(thrown -> {
                    places.forEach((int place) -> results[place] = new LookupResults.Failed(Api.errorOf(thrown)));
                    return null;
                })));
        return call.request()
                .within(timeoutMillis, Futures.all(reads))
                // Copies, since late tenants go on writing while a long answer is sent.
                .handle((_, _) -> LookupResults.ofTenants(List.of(results), new LinkedHashMap<>(positions), members));
    }

    private CompletableFuture<Void> read(String name, IntArrayList places) {
        if (!Objects.requireNonNull(call.caller()).mayUse(name)) {
            throw new HttpError(404, "unknown_tenant", "this key has no tenant of that name");
        }
        Tenant known = tenants.known(name);
        return known != null
                ? read(known, places)
                : tenants.find(call, name).thenCompose(tenant -> read(tenant, places));
    }

    private CompletableFuture<Void> read(Tenant tenant, IntArrayList places) {
        Normaliser normaliser = normalisers.computeIfAbsent(tenant.spellingCode(), _ -> tenant.normaliser());
        List<@Nullable Identifier> asked = new ArrayList<>(places.size());
        long atLeast = 0;
        for (int i = 0; i < places.size(); i++) {
            Lookup lookup = lookups.get(places.getInt(i));
            asked.add(lookup.normalised(normaliser));
            atLeast = atLeast == IdentityService.LATEST || lookup.atLeast().isEmpty()
                    ? IdentityService.LATEST
                    : Math.max(atLeast, lookup.atLeast().getAsLong());
        }
        List<Identifier> valid = LookupRequest.valid(asked);
        return resolve(tenant, valid, atLeast)
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.POSITION_AHEAD
                        ? resolve(tenant, valid, IdentityService.LATEST)
                        : CompletableFuture.failedFuture(thrown))
                .thenAccept(found -> take(tenant.entry().name(), places, asked, found));
    }

    private CompletableFuture<Resolution> resolve(Tenant tenant, List<Identifier> identifiers, long atLeast) {
        return call.onLoop(() -> service.resolve(tenant.entry(), identifiers, members, atLeast));
    }

    /** A default read is at the end of the log, so it shows which of the least positions lie beyond that. */
    private void take(String tenant, IntArrayList places, List<@Nullable Identifier> asked, Resolution found) {
        if (members) {
            long bytes = heldBytes + JsonParts.heldBytes(found.profiles());
            body.reserve(bytes);
            heldBytes = bytes;
        }
        positions.put(tenant, found.asOf());
        Iterator<@Nullable ProfileView> profiles = found.profiles().iterator();
        for (int i = 0; i < places.size(); i++) {
            ProfileView profile = asked.get(i) == null ? null : profiles.next();
            long atLeast = lookups.get(places.getInt(i)).atLeast().orElse(0);
            results[places.getInt(i)] = atLeast <= found.asOf()
                    ? new LookupResults.Found(profile, found.asOf())
                    : new LookupResults.Failed(new HttpError(
                            409, "position_ahead", "position " + atLeast + " is beyond the end of the tenant's log"));
        }
    }
}
