package io.idgraph.control.catalog;

import io.idgraph.control.api.TenantEntry;

/** Replays the changes by which release 0.4.0 passed a name between tenants after a restore. None is made any more. */
record OldSuccessions(Catalog catalog) {
    void recall(Change.TenantRecalled recalled) {
        if (!hasPlaceFor(recalled)) {
            return;
        }
        TenantEntry entry = recalled.tenant().entry();
        if (recalled.inPlaceOf() != 0 && recalled.inPlaceOf() != entry.id()) {
            TenantRecord standIn = catalog.standInFor(recalled.inPlaceOf());
            if (standIn != null && standIn.entry().id() != entry.id()) {
                catalog.end(standIn.entry().id());
            }
            catalog.formerTenants().add(recalled.inPlaceOf(), entry.seed());
        }
        catalog.formerTenants().remove(entry.id());
        catalog.tenantTable().unlist(recalled.inPlaceOf());
        put(recalled.tenant());
    }

    void giveUp(int tenant, long seed) {
        if (!catalog.isUsed(tenant)) {
            catalog.replaced().add(tenant, seed);
            catalog.formerTenants().add(tenant, seed);
        }
    }

    void reinstate(TenantRecord tenant, int inPlaceOf) {
        TenantEntry entry = tenant.entry();
        TenantRecord namesake = catalog.tenant(entry.name());
        if (namesake != null
                && namesake.entry().id() == inPlaceOf
                && catalog.formerTenants().contains(entry.id(), entry.seed())) {
            TenantRecord standIn = catalog.standIn(entry.name());
            if (standIn != null) {
                catalog.end(standIn.entry().id());
            }
            catalog.end(inPlaceOf);
            catalog.formerTenants().add(inPlaceOf, entry.seed());
            catalog.formerTenants().remove(entry.id());
            catalog.replaced().remove(entry.id());
            put(tenant);
        }
    }

    private boolean hasPlaceFor(Change.TenantRecalled recalled) {
        TenantEntry tenant = recalled.tenant().entry();
        TenantRecord namesake = catalog.tenant(tenant.name());
        TenantRecord standIn = catalog.standInFor(recalled.inPlaceOf());
        boolean wasStandIn = standIn != null && standIn.entry().id() == tenant.id();
        return recalled.inPlaceOf() == (namesake == null ? 0 : namesake.entry().id())
                && (tenant.id() == recalled.inPlaceOf() || wasStandIn || !catalog.isUsed(tenant.id()));
    }

    private void put(TenantRecord tenant) {
        catalog.put(tenant.wishingOnlyFor(shard -> catalog.group(shard) != null));
    }
}
