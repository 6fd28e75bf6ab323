package io.idgraph.server.api;

import io.idgraph.cluster.api.Allowance;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.server.api.LookupWorkbench.Known;
import io.idgraph.server.http.Application;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Rank;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.LookupRequest;
import io.idgraph.server.intake.MalformedJsonException;
import io.idgraph.server.intake.MultiTenantLookupRequest;
import io.idgraph.server.intake.MultiTenantLookupRequest.Lookup;
import io.idgraph.server.intake.RequestTooLargeException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A small batch of lookups that do not list all members. If each has a least position and this node's tables have them all, it is answered
 * from those, on whatever thread has read it. Otherwise it is left to the usual path, and to {@link TableReads}.
 */
final class LocalBatch implements Application.Shortcut {
    private final Call call;
    private final LookupWorkbench bench;

    // A call is charged only once all of it is answered, since the usual path would charge it again.
    private final List<Known> readTenants = new ArrayList<>();
    private final IntArrayList readCounts = new IntArrayList();

    private MemberFilter members = MemberFilter.NONE;
    private boolean mustWait;

    LocalBatch(Call call, LookupWorkbench bench) {
        this.call = call;
        this.bench = bench;
    }

    @Override
    public Request request() {
        return call.request();
    }

    @Override
    public String account() {
        return call.account();
    }

    @Override
    public Rank rank() {
        return call.rank();
    }

    @Override
    public @Nullable Response answer(byte[] body, int length) {
        Response response = lookUp(body, length);
        for (int i = 0; response != null && i < readTenants.size(); i++) {
            readTenants.get(i).charge(readCounts.getInt(i));
        }
        return response;
    }

    @Override
    public boolean mustWait() {
        return mustWait;
    }

    private @Nullable Response lookUp(byte[] body, int length) {
        bench.answer.resize(0);
        try {
            var _ = call.timeoutMillis();
            if (call.parameters().isEmpty()) {
                return ofTenants(MultiTenantLookupRequest.parse(body, length));
            }
            Known tenant = bench.known(call.tenant());
            return tenant == null ? null : ofMany(tenant, LookupRequest.parse(body, length, tenant.normaliser()));
        } catch (HttpError | MalformedJsonException | RequestTooLargeException refused) {
            return null;
        }
    }

    private @Nullable Response ofMany(Known tenant, LookupRequest asked) {
        List<@Nullable Identifier> identifiers = asked.identifiers();
        if (!isSmall(identifiers.size(), asked.filter())
                || (asked.spellings() != null && Pick.needsPolicy(LookupRequest.valid(identifiers)))) {
            return null;
        }
        bench.rows.begin(identifiers.size());
        bench.batch.clear();
        for (int place = 0; place < identifiers.size(); place++) {
            Identifier identifier = identifiers.get(place);
            if (identifier != null) {
                bench.rows.add(place, identifier.packed(), bench.batch);
            }
        }
        if (!read(tenant, asked.atLeast().orElse(IdentityService.LATEST))) {
            return null;
        }
        if (asked.spellings() != null) {
            return Pick.among(identifiers, asked.spellings(), null, bench.batch.toResolution())
                    .toResponse();
        }
        bench.rows.take(bench.batch);
        return bench.rows.ofTenant(bench.batch.asOf(), bench.answer);
    }

    private @Nullable Response ofTenants(MultiTenantLookupRequest asked) {
        List<Lookup> lookups = asked.lookups();
        if (!isSmall(lookups.size(), asked.filter())) {
            return null;
        }
        bench.rows.begin(lookups.size());
        for (Map.Entry<String, IntArrayList> group : asked.placesByTenant().entrySet()) {
            String name = group.getKey();
            IntArrayList places = group.getValue();
            Known tenant = Objects.requireNonNull(call.caller()).mayName(name) ? bench.known(name) : null;
            if (tenant == null) {
                return null;
            }
            Normaliser normaliser = tenant.normaliser();
            bench.batch.clear();
            for (int i = 0; i < places.size(); i++) {
                if (lookups.get(places.getInt(i)).normaliseIn(normaliser)) {
                    bench.rows.add(places.getInt(i), normaliser.packed(), bench.batch);
                } else {
                    bench.rows.addInvalid(places.getInt(i));
                }
            }
            Allowance allowance = tenant.allowance();
            Allowance.Denial denial =
                    allowance == null || allowance.has(bench.batch.count()) ? null : allowance.standingDenial();
            if (denial != null) {
                bench.rows.fail(places, HttpError.overQuota(denial.message(), denial.retrySeconds()));
                continue;
            }
            if (!read(tenant, asked.leastPosition(places).orElse(IdentityService.LATEST))) {
                return null;
            }
            bench.rows.take(name, bench.batch);
        }
        return bench.rows.ofTenants(bench.answer);
    }

    /** It also notes which members to list. */
    private boolean isSmall(int lookups, MemberFilter asked) {
        members = bench.tenants.allow(call, asked);
        return LookupWorkbench.takes(lookups, members);
    }

    private boolean read(Known tenant, long atLeast) {
        bench.batch.listing(members);
        readTenants.add(tenant);
        readCounts.add(bench.batch.count());
        boolean isRead = atLeast != IdentityService.LATEST
                && bench.read(
                        tenant, tenant.reader(), atLeast, bench.tenants.floors().of(call.request()));
        mustWait = !isRead && tenant.mayLookUp(bench.batch.count());
        return isRead;
    }
}
