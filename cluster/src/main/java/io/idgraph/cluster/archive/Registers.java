package io.idgraph.cluster.archive;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The newest register of each cluster that has written to an archive: what can be restored, and with which keys. */
public final class Registers {
    private final SortedMap<String, List<Source>> sources = new TreeMap<>();
    private final Map<Long, List<KeyEntry>> clusterKeys = new HashMap<>();
    private final Map<Long, List<Long>> ranBeside = new HashMap<>();
    private final SortedMap<Long, Register> byCluster = new TreeMap<>();
    private final Set<Long> closed = new HashSet<>();
    private OptionalLong latestWithKeys = OptionalLong.empty();

    /** A tenant of one of the clusters, with those of its keys that are not {@link #revokedFor revoked}. */
    public record Source(
            long cluster, String name, TenantLineage lineage, Quota quota, List<KeyEntry> keys, boolean isLone) {}

    private Registers() {}

    /** Fails if any cluster's is damaged, since it may hold a revocation. */
    public static CompletableFuture<Registers> read(Archive archive) {
        var registers = new Registers();
        return archive.clusters()
                .thenCompose(clusters -> Sweep.over(clusters, cluster -> registers.fetch(archive, cluster)))
                .thenApply(_ -> {
                    registers.byCluster.forEach(registers::add);
                    return registers;
                });
    }

    public boolean isEmpty() {
        return clusterKeys.isEmpty();
    }

    /** The last cluster to have begun, of those that did more than leave a lone snapshot. */
    public OptionalLong latestWithKeys() {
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
        all.forEach(earlier -> requireNoRivals(earlier.cluster(), all.getFirst().cluster(), "a tenant named " + name));
        return Collections.unmodifiableList(all);
    }

    /** For a restore of everything, which must not give one cluster's tenants the keys of another that ran beside it. */
    public void requireNoRivals() {
        latestWithKeys.ifPresent(
                latest -> byCluster.keySet().forEach(earlier -> requireNoRivals(earlier, latest, "tenants")));
    }

    /** Those for every tenant that are not revoked. */
    public List<KeyEntry> clusterKeys(long cluster) {
        return clusterKeys.getOrDefault(cluster, List.of());
    }

    /** Whether the cluster went on without this archive, which may then lack revocations. */
    public boolean isClosed(long cluster) {
        return closed.contains(cluster);
    }

    /** Those of every cluster. */
    public Set<KeyHash> revoked() {
        return revokedBy(_ -> true);
    }

    /**
     * A key is one secret wherever it was copied to, so other clusters' revocations count too. Those of a drill do not: it
     * began beside a running cluster, and this one did not.
     */
    public Set<KeyHash> revokedFor(long cluster) {
        return revokedBy(countsFor(cluster));
    }

    /** The same for deletions. */
    public List<Deletion> deletedFor(long cluster) {
        LongPredicate counts = countsFor(cluster);
        return byCluster.entrySet().stream()
                .filter(entry -> counts.test(entry.getKey()))
                .flatMap(entry -> entry.getValue().deleted().stream())
                .toList();
    }

    /** The same for a tenant's removals, oldest first. Those of whatever was restored under its name count too. */
    public List<ArchivedBars> barsFor(Archive archive, long cluster, String name, TenantLineage lineage) {
        LongPredicate counts = countsFor(cluster).or(other -> other == cluster);
        Stream<ArchivedBars> own =
                byCluster.keySet().stream().map(other -> new ArchivedBars(archive, other, lineage.id()));
        Stream<ArchivedBars> namesakes = sources.getOrDefault(name, List.of()).stream()
                .filter(source -> source.lineage().root() == lineage.root())
                .map(source -> new ArchivedBars(
                        archive, source.cluster(), source.lineage().id()));
        return Stream.concat(own, namesakes)
                .filter(folder -> counts.test(folder.cluster()))
                .distinct()
                .sorted(Comparator.comparingLong(ArchivedBars::cluster))
                .toList();
    }

    /** Whether any cluster has deleted a tenant of this name. */
    public boolean hasDeleted(String name) {
        return byCluster.values().stream()
                .flatMap(register -> register.deleted().stream())
                .anyMatch(deletion -> deletion.name().equals(name));
    }

    private LongPredicate countsFor(long cluster) {
        Set<Long> drills = ranBeside.values().stream()
                .filter(rivals -> !rivals.contains(cluster))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        return other -> !drills.contains(other);
    }

    private Set<KeyHash> revokedBy(LongPredicate counts) {
        return byCluster.entrySet().stream()
                .filter(entry -> counts.test(entry.getKey()))
                .flatMap(entry -> entry.getValue().revoked().stream())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private void requireNoRivals(long earlier, long latest, String what) {
        if (ranBeside.getOrDefault(earlier, List.of()).contains(latest)) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "the clusters " + ArchivePaths.number(earlier) + " and " + ArchivePaths.number(latest)
                            + " both archived " + what + " at the same time; choose with --cluster");
        }
    }

    private CompletableFuture<Void> fetch(Archive archive, long cluster) {
        return Register.fetch(archive, cluster)
                .thenAccept(register -> register.ifPresent(it -> byCluster.put(cluster, it)))
                .thenCompose(_ -> archive.list(ArchivePaths.rivals(cluster)))
                .thenAccept(rivals -> ranBeside.put(cluster, ArchivePaths.numbersAmong(rivals)))
                .thenCompose(_ -> archive.has(ArchivePaths.closed(cluster)))
                .thenAccept(isClosed -> {
                    if (isClosed) {
                        closed.add(cluster);
                    }
                });
    }

    private void add(long cluster, Register register) {
        latestWithKeys = register.isLone() ? latestWithKeys : OptionalLong.of(cluster);
        Set<KeyHash> revoked = revokedFor(cluster);
        Map<String, List<KeyEntry>> keys = register.keys().stream()
                .filter(key -> !revoked.contains(key.hash()))
                .collect(Collectors.groupingBy(KeyEntry::tenant));
        clusterKeys.put(cluster, keys.getOrDefault(KeyEntry.EVERY_TENANT, List.of()));
        Map<Long, List<Deletion>> deleted = deletedFor(cluster).stream()
                .collect(Collectors.groupingBy(one -> one.lineage().root()));
        for (Register.Tenant tenant : register.tenants()) {
            if (deleted.getOrDefault(tenant.lineage().root(), List.of()).stream()
                    .anyMatch(deletion -> deletion.ends(tenant.name(), tenant.lineage()))) {
                continue;
            }
            List<KeyEntry> own = keys.getOrDefault(tenant.name(), List.of());
            sources.computeIfAbsent(tenant.name(), _ -> new ArrayList<>())
                    .addFirst(new Source(
                            cluster, tenant.name(), tenant.lineage(), tenant.quota(), own, register.isLone()));
        }
    }
}
