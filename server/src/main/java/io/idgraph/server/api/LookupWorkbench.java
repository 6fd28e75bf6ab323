package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.idgraph.cluster.api.Allowance;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What one thread uses for lookup after lookup in this node's tables. */
final class LookupWorkbench {
    /** Bounds an answer, which no budget counts. */
    static final int LOOKUPS_MAX = 256;

    private static final int TYPED_LOOKUPS_MAX = 64;
    private static final int RECENT_TENANTS = 1 << 13;

    final Tenants tenants;
    final Metrics.RouteTimers singleTimers;
    final LookupTarget target = new LookupTarget();
    final LookupBatch batch = new LookupBatch();
    final ByteWriter answer = new ByteWriter();
    final LookupResults.Single single = new LookupResults.Single(answer);
    final LookupResults.Rows rows = new LookupResults.Rows(LOOKUPS_MAX);

    private final Metrics metrics;
    private final Map<String, Normaliser> normalisers = new HashMap<>();
    private final Map<String, Known> byName = new HashMap<>();

    /** By the hash of the name's bytes, which then need not become a string. */
    private final @Nullable Known[] recent = new Known[RECENT_TENANTS];

    private final Function<String, @Nullable Known> find = this::find;
    private long tenantsVersion;

    /** Saves searching three maps, at a dozen cache misses. */
    @SuppressWarnings("ArrayRecordComponent")
    record Known(
            String name,
            byte[] nameBytes,
            TenantEntry entry,
            String spellingCode,
            Normaliser normaliser,
            LocalReader reader,
            IntConsumer counter,
            @Nullable Allowance allowance) {
        boolean mayLookUp(int lookups) {
            return allowance == null || allowance.has(lookups);
        }

        void charge(int lookups) {
            counter.accept(lookups);
            if (allowance != null) {
                allowance.spend(lookups);
            }
        }

        /** Whether the same text is the same identifier of the same tenant. */
        boolean readsLike(TenantEntry tenant, String spelling) {
            return entry.id() == tenant.id() && spellingCode.equals(spelling);
        }
    }

    LookupWorkbench(Tenants tenants, Metrics metrics) {
        this.tenants = tenants;
        this.metrics = metrics;
        singleTimers = metrics.timersOf(LookupCalls.SINGLE_PATH);
    }

    static boolean takes(int lookups, MemberFilter members) {
        return !members.listsAll() && lookups <= (members.listsAny() ? TYPED_LOOKUPS_MAX : LOOKUPS_MAX);
    }

    /** Null until the tenant has been read through the loop. */
    @Nullable
    Known known(String name) {
        forgetIfChanged();
        return byName.computeIfAbsent(name, find);
    }

    @Nullable
    Known known(byte[] bytes, int start, int end) {
        forgetIfChanged();
        int hash = 0;
        for (int at = start; at < end; at++) {
            hash = 31 * hash + bytes[at];
        }
        int slot = (hash ^ hash >>> 13) & (RECENT_TENANTS - 1);
        Known tenant = recent[slot];
        if (tenant == null || !Arrays.equals(tenant.nameBytes, 0, tenant.nameBytes.length, bytes, start, end)) {
            tenant = known(new String(bytes, start, end - start, ISO_8859_1));
            recent[slot] = tenant;
        }
        return tenant;
    }

    /** Tries the {@link #batch} for an answer that is given at once. */
    boolean read(Known tenant, LocalReader reader, long atLeast, MonotonicReads floors) {
        if (!tenant.mayLookUp(batch.count())) {
            return false;
        }
        long floor = floors.floorOf(tenant.entry);
        LocalOutcome outcome = reader.lookUp(batch, Math.max(atLeast, floor));
        if (outcome == LocalOutcome.ANSWERED && batch.asOf() > floor) {
            floors.raise(tenant.entry, batch.asOf());
        }
        metrics.triedLocally(outcome);
        return outcome == LocalOutcome.ANSWERED;
    }

    private void forgetIfChanged() {
        long version = tenants.service().tenantsVersion();
        if (version != tenantsVersion) {
            tenantsVersion = version;
            byName.clear();
            Arrays.fill(recent, null);
        }
    }

    private @Nullable Known find(String name) {
        Tenant tenant = Api.isTenantName(name) ? tenants.known(name) : null;
        LocalReader reader =
                tenant == null ? null : tenants.service().localReader(tenant.entry(), tenant.spellingCode());
        return tenant == null || reader == null
                ? null
                : new Known(
                        name,
                        name.getBytes(ISO_8859_1),
                        tenant.entry(),
                        tenant.spellingCode(),
                        normalisers.computeIfAbsent(tenant.spellingCode(), _ -> tenant.normaliser()),
                        reader,
                        tenants.quotas().metering().lookupCounter(tenant.entry()),
                        tenants.quotas().metering().lookups(tenant.entry()));
    }
}
