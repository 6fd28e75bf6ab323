package io.idgraph.cluster.archive;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The newest register of each cluster that has written to an archive: what can be restored, and with which keys. */
public final class Registers {
    private final SortedMap<String, List<Source>> sources = new TreeMap<>();
    private final Map<Long, List<KeyEntry>> clusterKeys = new HashMap<>();
    private final Map<Long, List<Long>> ranBeside = new HashMap<>();
    private final Set<KeyHash> revoked = new LinkedHashSet<>();
    private OptionalLong latestWithKeys = OptionalLong.empty();

    /** A tenant of one of the clusters, with those of its keys that none of them has revoked. */
    public record Source(long cluster, String name, TenantLineage lineage, List<KeyEntry> keys, boolean isLone) {}

    private Registers() {}

    /** Fails if any cluster's is damaged, since it may hold a revocation. */
    public static CompletableFuture<Registers> read(Archive archive) {
        var registers = new Registers();
        SortedMap<Long, Register> found = new TreeMap<>();
        return archive.clusters()
                .thenCompose(clusters -> Sweep.over(
                        clusters,
                        cluster -> Register.fetch(archive, cluster)
                                .thenAccept(register -> register.ifPresent(it -> found.put(cluster, it)))
                                .thenCompose(_ -> archive.list(Layout.rivals(cluster)))
                                .thenAccept(rivals -> registers.ranBeside.put(cluster, Layout.numbersAmong(rivals)))))
                .thenApply(_ -> {
                    found.values().forEach(register -> registers.revoked.addAll(register.revoked()));
                    found.forEach(registers::add);
                    return registers;
                });
    }

    public boolean isEmpty() {
        return clusterKeys.isEmpty();
    }

    /** The last cluster to have begun, of those that did more than leave a lone snapshot. */
    OptionalLong latestWithKeys() {
        return latestWithKeys;
    }

    /** Sorted. */
    public List<String> names() {
        return List.copyOf(sources.keySet());
    }

    /**
     * The tenants of this name, that of the latest cluster first. A cluster that has only just begun may have no snapshot
     * yet, so take the first that has one.
     *
     * @param cluster the only one to look at, or 0. Then this throws {@code CONFLICT} if an earlier cluster went on
     *     writing beside a later one, as in a drill, since only the operator knows which is wanted
     */
    public List<Source> find(String name, long cluster) {
        List<Source> all = sources.getOrDefault(name, List.of());
        if (cluster != 0) {
            return all.stream().filter(source -> source.cluster() == cluster).toList();
        }
        for (Source earlier : all) {
            long latest = all.getFirst().cluster();
            if (ranBeside.getOrDefault(earlier.cluster(), List.of()).contains(latest)) {
                throw new ServiceException(
                        Failure.CONFLICT,
                        "the clusters " + Layout.number(earlier.cluster()) + " and " + Layout.number(latest)
                                + " both archived a tenant named " + name + " at the same time; choose with --cluster");
            }
        }
        return Collections.unmodifiableList(all);
    }

    /** Those for every tenant that none has revoked. */
    public List<KeyEntry> clusterKeys(long cluster) {
        return clusterKeys.getOrDefault(cluster, List.of());
    }

    /** A key is one secret wherever it was copied to, so any cluster's revocation counts. */
    public Set<KeyHash> revoked() {
        return Collections.unmodifiableSet(revoked);
    }

    private void add(long cluster, Register register) {
        latestWithKeys = register.isLone() ? latestWithKeys : OptionalLong.of(cluster);
        Map<String, List<KeyEntry>> keys = register.keys().stream()
                .filter(key -> !revoked.contains(key.hash()))
                .collect(Collectors.groupingBy(KeyEntry::tenant));
        clusterKeys.put(cluster, keys.getOrDefault(KeyEntry.EVERY_TENANT, List.of()));
        for (Register.Tenant tenant : register.tenants()) {
            List<KeyEntry> own = keys.getOrDefault(tenant.name(), List.of());
            sources.computeIfAbsent(tenant.name(), _ -> new ArrayList<>())
                    .addFirst(new Source(cluster, tenant.name(), tenant.lineage(), own, register.isLone()));
        }
    }
}
