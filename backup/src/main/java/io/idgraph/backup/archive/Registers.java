package io.idgraph.backup.archive;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest register of each cluster that has written to an archive: what can be restored, and with which keys. */
public final class Registers {
    private final SortedMap<String, List<Source>> sources = new TreeMap<>();
    private final Map<Long, List<KeyEntry>> clusterKeys = new HashMap<>();
    private final Map<Long, List<Long>> ranBeside = new HashMap<>();
    private final SortedMap<Long, Register> byCluster = new TreeMap<>();
    private final Map<Long, RegisterHeads> headsByCluster = new TreeMap<>();
    private final Map<Long, RegisterHeads.Head> chosenHeads = new HashMap<>();
    private final Map<Long, RegisterHeads> disputed = new TreeMap<>();
    private final Set<TenantFolder> folders = new HashSet<>();
    private final Set<TenantFolder> unborn = new HashSet<>();
    private final Set<Long> closed = new HashSet<>();
    private final Map<Long, List<String>> heirsMarks = new HashMap<>();
    private final SortedSet<Long> withLog = new TreeSet<>();

    /** By the root of their lineage. */
    private final Map<Long, List<Listed>> listed = new HashMap<>();

    private final Map<Long, List<Deleted>> deleted = new HashMap<>();
    private OptionalLong latestWithKeys = OptionalLong.empty();

    /** A tenant of one of the clusters, with those of its keys that are not {@link #revokedFor revoked}. */
    public record Source(
            long cluster,
            String name,
            TenantLineage lineage,
            Quota quota,
            List<KeyEntry> keys,
            boolean isLone,
            @Nullable Long seed) {
        public TenantFolder folder() {
            return new TenantFolder(cluster, lineage.id());
        }
    }

    record Listed(long cluster, String name, TenantLineage lineage) {}

    /** Heirs copy a deletion, so it is also in registers later than that of the cluster which made it. */
    private record Deleted(long cluster, long firstCluster, Deletion deletion) {}

    private Registers() {}

    /** Fails if any cluster's is damaged, since it may hold a revocation. */
    public static CompletableFuture<Registers> read(Archive archive) {
        var registers = new Registers();
        return archive.clusters()
                .thenCompose(clusters -> Sweep.over(clusters, cluster -> registers.fetch(archive, cluster)))
                .thenApply(_ -> {
                    registers.index();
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

    /** As {@link #find} among all clusters, whether or not they were rivals. */
    public List<Source> named(String name) {
        return Collections.unmodifiableList(sources.getOrDefault(name, List.of()));
    }

    /** As if these lineages had not been deleted. */
    public Registers withoutDeletionsOf(Set<Long> lineages) {
        if (!lineages.isEmpty()) {
            byCluster.replaceAll((_, register) -> new Register(
                    register.isLone(),
                    register.tenants(),
                    register.keys(),
                    register.revoked(),
                    register.deleted().stream()
                            .filter(one -> !lineages.contains(one.lineage().id()))
                            .toList(),
                    register.coldEras()));
            indexAgain();
        }
        return this;
    }

    /** Takes the history with this ID for its folder's only one, and gives that folder. Any other ID is a folder's own. */
    public long choose(long id) {
        for (Map.Entry<Long, RegisterHeads> folder : headsByCluster.entrySet()) {
            Optional<RegisterHeads.Head> chosen = id == 0 || byCluster.containsKey(id)
                    ? Optional.empty()
                    : folder.getValue().ofHistory(id);
            if (chosen.isPresent()) {
                long cluster = folder.getKey();
                byCluster.put(cluster, chosen.get().register());
                chosenHeads.put(cluster, chosen.get());
                disputed.remove(cluster);
                indexAgain();
                return cluster;
            }
        }
        return id;
    }

    /** Throws {@code CONFLICT} if the folder has registers of two histories that differ in more than their revocations. */
    public void requireOneHistory(long cluster) {
        if (disputed.containsKey(cluster)) {
            throw new ServiceException(
                    Failure.CONFLICT, historiesOf(cluster).describe() + "; choose one with --cluster");
        }
    }

    public FolderHistories historiesOf(long cluster) {
        RegisterHeads heads = headsByCluster.get(cluster);
        return heads == null
                ? FolderHistories.ANY
                : new FolderHistories(cluster, heads.heads(), chosenHeads.get(cluster));
    }

    /** Whether only some of a folder's histories have deleted the tenant, and no later folder has it. */
    public boolean isDeletionDisputed(TenantLineage lineage) {
        return disputed.entrySet().stream()
                .anyMatch(folder -> folder.getValue().anyHasDeleted(lineage.id())
                        && byCluster.tailMap(folder.getKey() + 1).keySet().stream()
                                .noneMatch(later -> lists(new TenantFolder(later, lineage.id()))));
    }

    private void indexAgain() {
        Stream.of(sources, listed, deleted).forEach(Map::clear);
        Stream.of(folders, unborn).forEach(Set::clear);
        index();
        byCluster.forEach(this::add);
    }

    public List<Long> clustersWithLineOf(String name, TenantLineage lineage) {
        return lineOf(lineage).stream()
                .filter(one -> one.name().equals(name))
                .map(Listed::cluster)
                .toList();
    }

    /** For one heir. It knows what it has done since it left this one. */
    public Registers asSeenByHeir(long heir) {
        heirsMarks.forEach((cluster, marks) -> marks.remove(ArchivePaths.succeeded(cluster, heir)));
        return this;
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

    /** Whether the cluster, or one that was restored from it, went on without this archive. */
    public boolean wasLeft(long cluster) {
        return closed.contains(cluster)
                || !heirsMarks.getOrDefault(cluster, List.of()).isEmpty();
    }

    /** Whether this cluster, the latest one, or one that was restored from either went on without this archive. */
    public boolean mayLackRevocations(long cluster) {
        long latest = byCluster.keySet().stream()
                .mapToLong(Long::longValue)
                .filter(countsFor(cluster))
                .max()
                .orElse(cluster);
        return Stream.of(cluster, latest).anyMatch(this::wasLeft);
    }

    /** Those that had one of the keys, or a forebear of one of the tenants under its name. */
    public List<Long> clustersWithAnyOf(Set<KeyHash> keys, List<TenantEntry> tenants) {
        Set<Long> withTenants = tenants.stream()
                .flatMap(tenant -> lineOf(tenant.lineage()).stream()
                        .filter(one -> one.name().equals(tenant.name())))
                .map(Listed::cluster)
                .collect(Collectors.toSet());
        return byCluster.entrySet().stream()
                .filter(entry -> withTenants.contains(entry.getKey())
                        || entry.getValue().keys().stream().anyMatch(key -> keys.contains(key.hash())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether any folder has the log or the deletion of one of the tenants. */
    public boolean hasHistoryOfAny(List<TenantEntry> tenants) {
        return clustersWithAnyOf(Set.of(), tenants).stream()
                        .anyMatch(cluster ->
                                !Objects.requireNonNull(byCluster.get(cluster)).isLone())
                || !OwnFolders.deletedAmong(this, 0, tenants).isEmpty();
    }

    /** Whether any cluster here came from the cold restore with this era. */
    public boolean hasFolderSince(long coldEra) {
        return byCluster.values().stream()
                .anyMatch(register -> register.coldEras().contains(coldEra));
    }

    /** A later cluster that has archived some log, but no register to say whose it is. */
    public Optional<Long> unregisteredAfter(long cluster) {
        return withLog.tailSet(cluster + 1).stream()
                .filter(later ->
                        !byCluster.containsKey(later) && countsFor(cluster).test(later))
                .findFirst();
    }

    /** Those of the cold restores that the cluster came from, oldest first. */
    public List<Long> coldErasOf(long cluster) {
        return Objects.requireNonNull(byCluster.get(cluster)).coldEras();
    }

    /** The first cluster to have the deletion. */
    public long deleterOf(Deletion deletion) {
        return deleted.getOrDefault(deletion.lineage().root(), List.of()).stream()
                .filter(one ->
                        one.deletion().lineage().id() == deletion.lineage().id())
                .findFirst()
                .orElseThrow()
                .firstCluster();
    }

    public boolean isUnborn(TenantFolder folder) {
        return unborn.contains(folder);
    }

    /** Whether the cluster's register has the tenant. */
    public boolean lists(TenantFolder folder) {
        return folders.contains(folder);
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

    /** For a cluster that has gone back: those, after one for each of its tenants that a namesake's has ended. */
    public List<Deletion> deletionsFor(long cluster, List<TenantEntry> tenants) {
        return Stream.concat(
                        tenants.stream()
                                .flatMap(tenant -> endOf(cluster, tenant.name(), tenant.lineage()).stream()
                                        .filter(end -> end.lineage().id()
                                                != tenant.lineage().id())
                                        .map(end ->
                                                new Deletion(tenant.id(), tenant.name(), tenant.lineage(), end.era()))),
                        deletedFor(cluster).stream())
                .toList();
    }

    /** The folders that count for a tenant, latest first. Those of whatever was restored under its name count too. */
    public List<TenantFolder> foldersFor(long cluster, String name, TenantLineage lineage) {
        LongPredicate counts = countsFor(cluster).or(other -> other == cluster);
        Stream<TenantFolder> own = byCluster.keySet().stream().map(other -> new TenantFolder(other, lineage.id()));
        Stream<TenantFolder> namesakes = listed.getOrDefault(lineage.root(), List.of()).stream()
                .filter(other -> other.name().equals(name) && sharesName(other.lineage(), name, lineage))
                .map(other -> new TenantFolder(other.cluster(), other.lineage().id()));
        return Stream.concat(own, namesakes)
                .filter(folder -> counts.test(folder.cluster()))
                .distinct()
                .sorted(Comparator.comparingLong(TenantFolder::cluster))
                .toList()
                .reversed();
    }

    /** The names under which any cluster had a tenant of this lineage, or one of its forebears. */
    List<Listed> lineOf(TenantLineage lineage) {
        return listed.getOrDefault(lineage.root(), List.of()).stream()
                .filter(other -> lineage.descendsFrom(other.lineage().id()))
                .toList();
    }

    /** The removals in a tenant's folders, oldest first. */
    public List<ArchivedBars> barsFor(Archive archive, long cluster, String name, TenantLineage lineage) {
        return foldersFor(cluster, name, lineage).reversed().stream()
                .map(folder -> new ArchivedBars(archive, folder.cluster(), folder.lineage()))
                .toList();
    }

    /** Whether the archive has the deletion, so that those of the cluster's tenants which it offers have outlived it. */
    public boolean hasJudged(Deletion deletion, long cluster) {
        return deleted.getOrDefault(deletion.lineage().root(), List.of()).stream()
                .anyMatch(one ->
                        one.deletion().lineage().id() == deletion.lineage().id()
                                && countsFor(cluster).test(one.cluster()));
    }

    /** Whether any cluster has deleted a tenant of this name. */
    public boolean hasDeleted(String name) {
        return byCluster.values().stream()
                .flatMap(register -> register.deleted().stream())
                .anyMatch(deletion -> deletion.name().equals(name));
    }

    /**
     * Whether the deleted tenant and this one both have their name from a common forebear. Two copies that were merely
     * given the same name are strangers. If that forebear's folder is gone, the deleted one's later forebears tell.
     */
    public boolean isOfSibling(Deletion deletion, String name, TenantLineage lineage) {
        return deletion.isOfNamesake(name, lineage) && sharesName(deletion.lineage(), name, lineage);
    }

    /** The same for a living namesake. */
    public boolean sharesName(TenantLineage namesake, String name, TenantLineage lineage) {
        if (lineage.descendsFrom(namesake.id())) {
            return true;
        }
        String inherited = name;
        for (long forebear : namesake.ancestors()) {
            inherited = nameOf(lineage.root(), forebear).orElse(inherited);
            if (lineage.descendsFrom(forebear)) {
                break;
            }
        }
        return inherited.equals(name);
    }

    private Optional<String> nameOf(long root, long lineage) {
        return Stream.concat(
                        listed.getOrDefault(root, List.of()).stream()
                                .filter(one -> one.lineage().id() == lineage)
                                .map(Listed::name),
                        deleted.getOrDefault(root, List.of()).stream()
                                .map(Deleted::deletion)
                                .filter(one -> one.lineage().id() == lineage)
                                .map(Deletion::name))
                .findFirst();
    }

    /** The deletion that ends a tenant of this cluster. A cluster without a folder, which is 0, has no place in the order. */
    private Optional<Deletion> endOf(long cluster, String name, TenantLineage lineage) {
        return deleted.getOrDefault(lineage.root(), List.of()).stream()
                .filter(one -> countsFor(cluster).test(one.cluster()))
                .filter(one -> one.deletion().ends(name, lineage)
                        || (isOfSibling(one.deletion(), name, lineage)
                                && cluster != 0
                                && cluster < one.firstCluster()
                                && !hasSuccessor(one)))
                .map(Deleted::deletion)
                .findFirst();
    }

    private boolean hasSuccessor(Deleted one) {
        return listed.getOrDefault(one.deletion().lineage().root(), List.of()).stream()
                .anyMatch(other -> other.cluster() == one.firstCluster()
                        && one.deletion().isOfNamesake(other.name(), other.lineage()));
    }

    /** The earlier folders that do not count for this one. */
    public List<Long> drillsBefore(long cluster) {
        return byCluster.headMap(cluster).keySet().stream()
                .filter(countsFor(cluster).negate()::test)
                .toList();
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
        String folder = ArchivePaths.number(cluster) + "/";
        return RegisterHeads.read(archive, cluster)
                .thenAccept(found -> found.ifPresent(heads -> {
                    byCluster.put(cluster, heads.agreed());
                    headsByCluster.put(cluster, heads);
                    if (heads.areDisputed()) {
                        disputed.put(cluster, heads);
                    }
                }))
                .thenCompose(_ -> archive.list(folder))
                .thenApply(children -> children.stream().map(folder::concat).toList())
                .thenCompose(names -> {
                    heirsMarks.put(
                            cluster,
                            names.stream()
                                    .filter(name -> name.startsWith(ArchivePaths.succeeded(cluster)))
                                    .collect(Collectors.toCollection(ArrayList::new)));
                    Map.of(ArchivePaths.closed(cluster), closed, ArchivePaths.logs(cluster), withLog)
                            .forEach((name, having) -> {
                                if (names.contains(name)) {
                                    having.add(cluster);
                                }
                            });
                    return names.contains(ArchivePaths.rivals(cluster))
                            ? archive.list(ArchivePaths.rivals(cluster))
                            : CompletableFuture.completedFuture(List.<String>of());
                })
                .thenAccept(rivals -> ranBeside.put(cluster, ArchivePaths.numbersAmong(rivals)));
    }

    private void index() {
        Map<Long, Long> firstClusters = new HashMap<>();
        byCluster.forEach((cluster, register) -> {
            for (Register.Tenant tenant : register.tenants()) {
                var folder = new TenantFolder(cluster, tenant.lineage().id());
                folders.add(folder);
                if (tenant.isUnborn()) {
                    unborn.add(folder);
                }
                listed.computeIfAbsent(tenant.lineage().root(), _ -> new ArrayList<>())
                        .add(new Listed(cluster, tenant.name(), tenant.lineage()));
            }
            for (Deletion deletion : register.deleted()) {
                long first = firstClusters.computeIfAbsent(deletion.lineage().id(), _ -> cluster);
                deleted.computeIfAbsent(deletion.lineage().root(), _ -> new ArrayList<>())
                        .add(new Deleted(cluster, first, deletion));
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
        for (Register.Tenant tenant : register.tenants()) {
            if (endOf(cluster, tenant.name(), tenant.lineage()).isPresent()) {
                continue;
            }
            List<KeyEntry> own = keys.getOrDefault(tenant.name(), List.of());
            sources.computeIfAbsent(tenant.name(), _ -> new ArrayList<>())
                    .addFirst(new Source(
                            cluster,
                            tenant.name(),
                            tenant.lineage(),
                            tenant.quota(),
                            own,
                            register.isLone(),
                            tenant.seed()));
        }
    }
}
