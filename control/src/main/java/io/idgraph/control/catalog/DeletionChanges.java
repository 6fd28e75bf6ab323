package io.idgraph.control.catalog;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.control.api.Verdict;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a deletion takes out of the catalog. */
public record DeletionChanges(Catalog catalog) {
    /** A deleted tenant that this cluster has listed. */
    public record FormerHolder(String name, int tenant, long seed) {}

    /** The last to have had a name that no tenant has now. */
    public @Nullable FormerHolder formerHolderOf(String name) {
        if (catalog.tenant(name) != null) {
            return null;
        }
        for (int tenant : catalog.deleted().numbersOf(name).reversed()) {
            Long seed = catalog.replaced().seedOf(tenant);
            if (seed != null && catalog.isDeleted(tenant, seed)) {
                return new FormerHolder(name, tenant, seed);
            }
        }
        return null;
    }

    public List<TenantEntry> keptCopiesOf(TenantLineage lineage) {
        return catalog.losses().listedAsLost().stream()
                .flatMap(id -> Stream.ofNullable(catalog.tenant(id)))
                .map(TenantRecord::entry)
                .filter(entry -> entry.lineage().ancestors().indexOf(lineage.id()) == 0)
                .filter(entry -> !serves(entry))
                .toList();
    }

    /** False for a tenant that has only lost its name, since no other goes on in its place. */
    public boolean isKeptCopy(TenantEntry entry) {
        return catalog.losses().listedAsLost().contains(entry.id())
                && catalog.formerTenants().contains(entry.id(), entry.seed())
                && !serves(entry);
    }

    /** One that a census has found sound serves, and is a tenant like any other. */
    private boolean serves(TenantEntry lost) {
        Verdict verdict = catalog.losses().verdictOn(lost.id());
        return verdict != null && verdict.isSound();
    }

    /** A stand-in for a recovery has the lineage too. */
    void apply(Deletion deletion) {
        catalog.deleted().add(deletion);
        List<TenantEntry> copies = keptCopiesOf(deletion.lineage());
        List<TenantEntry> ended = Stream.concat(
                        catalog.tenantTable().withLineage(deletion.lineage().id()).stream()
                                .map(TenantRecord::entry),
                        copies.stream())
                .sorted(Comparator.comparingInt(TenantEntry::id))
                .toList();
        for (TenantEntry entry : ended) {
            if (Feature.NUMBERED_DELETIONS.isOnAt(catalog.level()) && !entry.isStandIn()) {
                catalog.deleted().number(entry.name(), catalog.version() + 1);
            }
            catalog.keys().of(entry.name()).forEach(key -> catalog.keys().revoke(key.hash()));
            catalog.endWithName(entry);
            catalog.losses().restartCensus();
        }
    }
}
