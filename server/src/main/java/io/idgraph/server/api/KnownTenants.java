package io.idgraph.server.api;

import io.idgraph.server.intake.TenantTable;
import org.jspecify.annotations.Nullable;

/** Tells the parser of the tenants whose events it can normalise without asking another node. */
record KnownTenants(Tenants tenants) implements TenantTable.Source {
    @Override
    public long version() {
        return tenants.service().tenantsVersion();
    }

    @Override
    public TenantTable.@Nullable Known known(String name) {
        Tenants.Tenant tenant = tenants.known(name);
        return tenant == null
                ? null
                : new TenantTable.Known(
                        tenant.entry(), tenant.spellingCode(), tenants.service().upgradesOf(tenant.entry()));
    }
}
