package io.idgraph.control.catalog;

import io.idgraph.control.api.TenantEntry;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The catalog's tenants and stand-ins. Only {@link #named} and {@link #hasWriteQuota} may be called off the loop. */
final class TenantTable {
    final PackedList<TenantRecord> records = new PackedList<>(TenantRecord::read, TenantRecord::writeTo);

    private final SlotIndex<Integer, TenantRecord> byId =
            new SlotIndex<>(records, tenant -> tenant.entry().id());
    private final SlotIndex<String, TenantRecord> byName =
            new SlotIndex<>(records, tenant -> tenant.entry().name());
    private final SlotIndex<Long, TenantRecord> byLineage =
            new SlotIndex<>(records, tenant -> tenant.entry().lineage().id());
    private final Map<String, TenantRecord> standInsByName = new TreeMap<>();

    /** Unlisted tenants whose names are about to pass to others. */
    private final Map<String, TenantRecord> outgoing = new ConcurrentHashMap<>();

    private final Map<Integer, Integer> countsByShard = new HashMap<>();
    private final AtomicInteger writeQuotas = new AtomicInteger();
    private int spreadCount;

    @Nullable
    TenantRecord withId(int id) {
        return byId.find(id);
    }

    /** A name goes from the index to {@link #outgoing} and back, and enters each before it leaves the other. */
    @Nullable
    TenantRecord named(String name) {
        TenantRecord found = byName.find(name);
        found = found == null ? outgoing.get(name) : found;
        return found == null ? byName.find(name) : found;
    }

    List<TenantRecord> withLineage(long id) {
        return byLineage.findAll(id);
    }

    Map<String, TenantRecord> standInsByName() {
        return Collections.unmodifiableMap(standInsByName);
    }

    int countOn(int shard) {
        return countsByShard.getOrDefault(shard, 0);
    }

    boolean hasSpread() {
        return spreadCount > 0;
    }

    boolean hasWriteQuota() {
        return writeQuotas.get() > 0;
    }

    void put(TenantRecord tenant) {
        TenantEntry entry = tenant.entry();
        count(entry, 1);
        int slot = byId.slotOf(entry.id());
        TenantRecord before = slot == SlotIndex.ABSENT ? null : records.get(slot);
        if (before == null) {
            slot = records.append(tenant);
            byId.add(entry.id(), slot);
        } else {
            records.set(slot, tenant);
            count(before.entry(), -1);
            byLineage.remove(before.entry().lineage().id(), slot);
        }
        byLineage.add(entry.lineage().id(), slot);

        boolean keepsName = before != null && before.entry().name().equals(entry.name());
        if (before != null && !keepsName) {
            dropName(before.entry(), slot);
        }
        if (entry.isStandIn()) {
            standInsByName.put(entry.name(), tenant);
        } else if (!keepsName) {
            byName.add(entry.name(), slot);
            freeName(entry.name());
        }
    }

    /** Other threads find it by its name until another has that, or it is {@linkplain #freeName freed}. */
    @Nullable
    TenantRecord unlist(int id) {
        int slot = byId.slotOf(id);
        TenantRecord tenant = slot == SlotIndex.ABSENT ? null : records.get(slot);
        if (tenant != null) {
            if (!tenant.entry().isStandIn()) {
                outgoing.put(tenant.entry().name(), tenant);
            }
            dropName(tenant.entry(), slot);
            byId.remove(id, slot);
            byLineage.remove(tenant.entry().lineage().id(), slot);
            records.removeAt(slot);
            count(tenant.entry(), -1);
        }
        return tenant;
    }

    void freeName(String name) {
        outgoing.remove(name);
    }

    void count(TenantEntry tenant, int change) {
        tenant.wantedShards().forEach(shard -> countsByShard.merge(shard, change, Integer::sum));
        writeQuotas.addAndGet(tenant.quota().limitsWrites() ? change : 0);
        spreadCount += tenant.wantedShards().size() > 1 && !tenant.isStandIn() ? change : 0;
    }

    private void dropName(TenantEntry tenant, int slot) {
        if (tenant.isStandIn()) {
            standInsByName.remove(tenant.name());
        } else {
            byName.remove(tenant.name(), slot);
        }
    }
}
