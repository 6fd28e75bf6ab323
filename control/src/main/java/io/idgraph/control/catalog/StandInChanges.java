package io.idgraph.control.catalog;

import io.idgraph.control.api.Quota;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The life of a stand-in in the catalog: it is made, and then takes a name or is given up. */
record StandInChanges(Catalog catalog) {
    void make(TenantRecord standIn, int replaces) {
        String name = standIn.entry().clientName();
        TenantRecord earlier = catalog.standIn(name);
        if (holder(name) == replaces
                && !catalog.isUsed(standIn.entry().id())
                && (replaces != StandIns.NO_TENANT || catalog.tenants().size() < Catalog.TENANTS_MAX)) {
            catalog.end(idOf(earlier));
            catalog.put(standIn);
        }
    }

    void open(Change.StandInOpened opened) {
        TenantRecord standIn = catalog.tenant(opened.standIn());
        if (standIn != null
                && standIn.entry().isStandIn()
                && holder(standIn.entry().clientName()) == opened.replaces()) {
            TenantRecord replaced = catalog.tenant(opened.replaces());
            takeName(standIn.entry(), opened.partitions());
            if (replaced != null && opened.keepsReplaced()) {
                new LossChanges(catalog).listAsLost(replaced);
            }
            opened.keys().forEach(catalog.keys()::add);
        }
    }

    void giveUp(int id) {
        TenantRecord standIn = catalog.tenant(id);
        if (standIn != null && standIn.entry().isStandIn()) {
            catalog.end(id);
        }
    }

    /** As logged up to release 0.4.0, with one shard. */
    void makeFor(int tenantId, int inPlaceOf) {
        TenantRecord tenant = catalog.tenant(tenantId);
        if (tenant != null && inPlaceOf == idOf(catalog.standInFor(tenantId))) {
            TenantEntry old = tenant.entry();
            int home = old.wantedHome();
            String name = old.name() + TenantEntry.STAND_IN_SUFFIX;
            var entry =
                    new TenantEntry(catalog.takeTenantId(), name, old.seed(), old.lineage(), home, home, List.of(home));
            catalog.end(inPlaceOf);
            catalog.put(new TenantRecord(entry, 1, 0));
        }
    }

    /** As logged up to release 0.4.0. */
    void replace(int tenantId, int standInId) {
        TenantRecord tenant = catalog.tenant(tenantId);
        TenantRecord standIn = catalog.standInFor(tenantId);
        if (tenant != null && standIn != null && standIn.entry().id() == standInId) {
            int home = standIn.entry().home();
            takeName(standIn.withWish(home, List.of(home)).entry(), tenant.partitions());
        }
    }

    private void takeName(TenantEntry standIn, int partitions) {
        TenantRecord holder = catalog.tenant(standIn.clientName());
        Quota quota = (holder == null ? standIn : holder.entry()).quota();
        int replaced = idOf(holder);
        if (replaced != StandIns.NO_TENANT) {
            catalog.losses().handOn(replaced, standIn.id());
            catalog.end(replaced);
            catalog.formerTenants().add(replaced, standIn.seed());
        }
        catalog.put(new TenantRecord(standIn.opened().withQuota(quota), partitions, 0));
        catalog.losses().restartCensus();
    }

    private int holder(String name) {
        return idOf(catalog.tenant(name));
    }

    private static int idOf(@Nullable TenantRecord tenant) {
        return tenant == null ? StandIns.NO_TENANT : tenant.entry().id();
    }
}
