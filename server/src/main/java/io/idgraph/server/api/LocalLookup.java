package io.idgraph.server.api;

import io.idgraph.cluster.api.Allowance;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.rpc.Futures;
import io.idgraph.server.api.Tenants.Tenant;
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
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@link LookupCalls} without members. With a least position it is answered from this node's tables, on whatever thread
 * has read it. Failing that, a single lookup asks the loop, and a batch is left to the usual path.
 */
record LocalLookup(Call call, Route route, Workbench bench) implements Application.Shortcut {
    /** Bounds an answer, which no budget counts. */
    private static final int LOOKUPS_MAX = 256;

    /** Saves searching three maps, at a dozen cache misses. */
    private record Known(
            TenantEntry entry,
            Normaliser normaliser,
            LocalReader reader,
            IntConsumer counter,
            @Nullable Allowance allowance) {}

    /** What one thread uses for call after call. */
    static final class Workbench {
        private final Tenants tenants;
        private final Metrics metrics;
        private final LookupBatch batch = new LookupBatch();
        private final ByteWriter answer = new ByteWriter();
        private final LookupResults.Rows rows = new LookupResults.Rows(LOOKUPS_MAX);
        private final Map<String, Normaliser> normalisers = new HashMap<>();
        private final Map<String, Known> byName = new HashMap<>();
        private final Function<String, @Nullable Known> find = this::find;
        private long tenantsVersion;

        // A call is charged only once all of it is answered, since the usual path would charge it again.
        private final List<Known> readTenants = new ArrayList<>();
        private final IntArrayList readCounts = new IntArrayList();

        Workbench(Tenants tenants, Metrics metrics) {
            this.tenants = tenants;
            this.metrics = metrics;
        }

        private @Nullable Known known(String name) {
            long version = tenants.service().tenantsVersion();
            if (version != tenantsVersion) {
                tenantsVersion = version;
                byName.clear();
            }
            return byName.computeIfAbsent(name, find);
        }

        private @Nullable Known find(String name) {
            Tenant tenant = tenants.known(name);
            LocalReader reader =
                    tenant == null ? null : tenants.service().localReader(tenant.entry(), tenant.spellingCode());
            return tenant == null || reader == null
                    ? null
                    : new Known(
                            tenant.entry(),
                            normalisers.computeIfAbsent(tenant.spellingCode(), _ -> tenant.normaliser()),
                            reader,
                            tenants.quotas().metering().lookupCounter(tenant.entry()),
                            tenants.quotas().metering().lookups(tenant.entry()));
        }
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

    /** See {@link LocalReader#homeLoop}. */
    int homeLoop() {
        Known tenant = bench.known(call.tenant());
        return tenant == null ? LocalReader.UNKNOWN_LOOP : tenant.reader.homeLoop();
    }

    @Override
    public @Nullable Response answer(byte[] body, int length) {
        bench.readTenants.clear();
        bench.readCounts.clear();
        Response response = lookUp(body, length);
        for (int i = 0; response != null && i < bench.readTenants.size(); i++) {
            Known tenant = bench.readTenants.get(i);
            tenant.counter.accept(bench.readCounts.getInt(i));
            if (tenant.allowance != null) {
                tenant.allowance.spend(bench.readCounts.getInt(i));
            }
        }
        return response;
    }

    private @Nullable Response lookUp(byte[] body, int length) {
        bench.answer.resize(0);
        try {
            var _ = call.timeoutMillis();
            if (call.parameters().isEmpty()) {
                return ofTenants(MultiTenantLookupRequest.parse(body, length));
            }
            Known tenant = bench.known(call.tenant());
            if (tenant == null) {
                return null;
            }
            return route.isGet() ? ofOne(tenant) : ofMany(tenant, LookupRequest.parse(body, length, tenant.normaliser));
        } catch (HttpError | MalformedJsonException | RequestTooLargeException refused) {
            return null;
        }
    }

    @Override
    public boolean mayWait() {
        try {
            return route.isGet() && !call.members().listsAny();
        } catch (HttpError | MalformedJsonException refused) {
            return false;
        }
    }

    @Override
    public CompletableFuture<@Nullable Response> answerLater() {
        return Futures.attempt(() -> route.handler().serve(call))
                .handle((response, thrown) -> thrown == null ? response : unlessPutOff(Api.errorOf(thrown)));
    }

    /** The usual path tries such a read again, and paces its refusal. */
    private static @Nullable Response unlessPutOff(HttpError error) {
        return error.status() == 429 ? null : error.toResponse();
    }

    private @Nullable Response ofOne(Known tenant) {
        long atLeast = call.atLeast();
        if (atLeast == IdentityService.LATEST || call.members().listsAny()) {
            return null;
        }
        byte[] text = call.requiredBytes("identifier");
        Normaliser normaliser = tenant.normaliser;
        Flaw flaw = normaliser.normalise(text, 0, text.length);
        bench.batch.clear();
        if (flaw == null) {
            bench.batch.add(normaliser.packed());
        }
        return (flaw == null || flaw == Flaw.PLACEHOLDER) && read(tenant, atLeast)
                ? LookupResults.ofOne(bench.batch, bench.answer)
                : null;
    }

    private @Nullable Response ofMany(Known tenant, LookupRequest asked) {
        List<@Nullable Identifier> identifiers = asked.identifiers();
        if (asked.members() || asked.spellings() != null || identifiers.size() > LOOKUPS_MAX) {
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
        bench.rows.take(bench.batch);
        return bench.rows.ofTenant(bench.batch.asOf(), bench.answer);
    }

    private @Nullable Response ofTenants(MultiTenantLookupRequest asked) {
        List<Lookup> lookups = asked.lookups();
        if (asked.members() || lookups.size() > LOOKUPS_MAX) {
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
            Normaliser normaliser = tenant.normaliser;
            bench.batch.clear();
            for (int i = 0; i < places.size(); i++) {
                if (lookups.get(places.getInt(i)).normaliseIn(normaliser)) {
                    bench.rows.add(places.getInt(i), normaliser.packed(), bench.batch);
                }
            }
            Allowance.Denial denial = tenant.allowance == null || tenant.allowance.has(bench.batch.count())
                    ? null
                    : tenant.allowance.standingDenial();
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

    private boolean read(Known tenant, long atLeast) {
        if (atLeast == IdentityService.LATEST
                || (tenant.allowance != null && !tenant.allowance.has(bench.batch.count()))) {
            return false;
        }
        MonotonicReads floors = bench.tenants.floors().of(call);
        long floor = floors.floorOf(tenant.entry);
        LocalOutcome outcome = tenant.reader.lookUp(bench.batch, Math.max(atLeast, floor));
        bench.metrics.triedLocally(outcome);
        bench.readTenants.add(tenant);
        bench.readCounts.add(bench.batch.count());
        if (outcome == LocalOutcome.ANSWERED && bench.batch.asOf() > floor) {
            floors.raise(tenant.entry, bench.batch.asOf());
        }
        return outcome == LocalOutcome.ANSWERED;
    }
}
