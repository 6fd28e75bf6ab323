package io.idgraph.control.catalog;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.TenantEntry;
import java.util.List;
import java.util.function.UnaryOperator;

/** The making of a tenant and its keys, and the changes to where it should be. */
record TenantChanges(Catalog catalog) {
    void ask(Change.TenantAsked asked, int tenantsMax) {
        TenantRecord old = catalog.tenant(asked.name());
        if (old != null) {
            widen(old.entry().id(), asked.partitions());
        } else if (catalog.tenants().size() < tenantsMax) {
            int home = asked.home();
            var entry = new TenantEntry(catalog.takeTenantId(), asked.name(), asked.seed(), home, home, List.of(home));
            catalog.put(new TenantRecord(entry, asked.partitions(), 0));
        }
    }

    void addKey(int id, KeyEntry key) {
        TenantRecord holder = catalog.tenant(key.tenant());
        if (holder != null && holder.entry().id() == id) {
            catalog.keys().add(key);
        }
    }

    void widen(int id, int partitions) {
        change(id, old -> new TenantRecord(old.entry(), Math.max(old.partitions(), partitions), old.homeMoves()));
    }

    void change(int id, UnaryOperator<TenantRecord> change) {
        TenantRecord old = catalog.tenant(id);
        if (old != null) {
            catalog.put(change.apply(old));
        }
    }
}
