package io.idgraph.cluster.archive;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a restore needs of a cluster's catalog: its tenants' names and quotas, its keys' hashes, and what must not come back. Each
 * is whole, and replaces the one before.
 *
 * @param isLone for {@code backup now -o}. Such an archive cannot know of later revocations, and so has no keys
 * @param coldEras see {@link io.idgraph.control.api.Censuses#coldEras}
 */
public record Register(
        boolean isLone,
        List<Tenant> tenants,
        List<KeyEntry> keys,
        Collection<KeyHash> revoked,
        List<Deletion> deleted,
        List<Long> coldEras) {
    private static final int FORMAT = 2;

    /** That of the first cluster level. */
    private static final int FORMAT_WITHOUT_SEEDS = 1;

    /** No tenant can be restored without it, and it is small. */
    private static final int COPIES = 2;

    private static final int LISTINGS_MAX = 5;

    /** Unmarked clones can leave versions above the cluster's own. A store that refuses deletes has too many to read all. */
    private static final int VERSIONS_READ = 4;

    /**
     * A name, and whose snapshots and log it stands for.
     *
     * @param seed lets its log be replayed without a snapshot
     * @param isUnborn whether it was only a name, since the call that made it was cut short. Only beside a seed
     */
    public record Tenant(
            String name,
            TenantLineage lineage,
            Quota quota,
            @Nullable Long seed,
            boolean isUnborn) {}

    public static List<Tenant> namesOf(List<TenantEntry> tenants) {
        return tenants.stream()
                .map(tenant -> new Tenant(tenant.name(), tenant.lineage(), tenant.quota(), null, false))
                .toList();
    }

    public static List<Tenant> namesAndSeedsOf(List<TenantEntry> tenants, Set<Long> unborn) {
        return tenants.stream()
                .map(tenant -> new Tenant(
                        tenant.name(),
                        tenant.lineage(),
                        tenant.quota(),
                        tenant.seed(),
                        unborn.contains(tenant.lineage().id())))
                .toList();
    }

    /**
     * The cluster's newest with the revocations of those below it, or none if it has archived nothing. It never falls back on
     * an older one, which lacks revocations.
     */
    public static CompletableFuture<Optional<Register>> fetch(Archive archive, long cluster) {
        return fetch(archive, cluster, LISTINGS_MAX);
    }

    /** Gives the names of the copies. */
    public CompletableFuture<List<String>> save(Archive archive, long cluster, long version, RandomGenerator random) {
        boolean hasSeeds = !coldEras.isEmpty() || tenants.stream().anyMatch(tenant -> tenant.seed() != null);
        ByteWriter content =
                new ByteWriter().u8(hasSeeds ? FORMAT : FORMAT_WITHOUT_SEEDS).bool(isLone);
        content.list(tenants, (tenant, out) -> {
            out.string(tenant.name()).add(tenant.lineage()::writeTo).add(tenant.quota()::writeTo);
            if (hasSeeds) {
                out.optional(tenant.seed(), (seed, item) -> item.i64(seed)).bool(tenant.isUnborn());
            }
        });
        content.list(keys, KeyEntry::writeTo).list(revoked, KeyHash::writeTo).list(deleted, Deletion::writeTo);
        if (hasSeeds) {
            content.list(coldEras, (era, out) -> out.varint(era));
        }
        List<String> copies = random.longs(COPIES)
                .mapToObj(nonce -> ArchivePaths.register(cluster, version, nonce))
                .toList();
        return Futures.all(
                        copies.stream().map(copy -> archive.put(copy, content)).toList())
                .thenApply(_ -> copies);
    }

    /** That of the catalog in the cluster's newest, or 0. */
    public static CompletableFuture<Long> newestVersion(Archive archive, long cluster) {
        return versions(archive, cluster).thenApply(all -> all.stream().reduce(0L, Math::max));
    }

    public static CompletableFuture<List<Long>> versions(Archive archive, long cluster) {
        return archive.list(ArchivePaths.registers(cluster))
                .thenApply(children -> children.stream()
                        .filter(ArchivePaths::isRegister)
                        .map(child -> HexFormat.fromHexDigitsToLong(child, 0, 16))
                        .toList());
    }

    /** Nothing reads them once that version is saved. */
    public static CompletableFuture<?> deleteBefore(Archive archive, long cluster, long version) {
        String folder = ArchivePaths.registers(cluster);
        return archive.list(folder)
                .thenCompose(children -> Futures.all(children.stream()
                        .filter(child ->
                                child.compareTo(ArchivePaths.number(version)) < 0 && ArchivePaths.isRegister(child))
                        .map(child -> archive.delete(folder + child))
                        .toList()));
    }

    private static CompletableFuture<Optional<Register>> fetch(Archive archive, long cluster, int listingsLeft) {
        String folder = ArchivePaths.registers(cluster);
        return archive.list(folder).thenCompose(children -> {
            List<String> all =
                    children.stream().filter(ArchivePaths::isRegister).toList();
            if (all.isEmpty()) {
                return listingsLeft > 1
                        ? fetch(archive, cluster, listingsLeft - 1)
                        : requireNoTenants(archive, cluster);
            }
            List<List<String>> versions = List.copyOf(all.stream()
                            .map(child -> folder + child)
                            .collect(Collectors.groupingBy(
                                    copy -> copy.substring(0, copy.lastIndexOf('-')),
                                    TreeMap::new,
                                    Collectors.toList()))
                            .values())
                    .reversed();
            CompletableFuture<Optional<Register>> newest = firstReadable(archive, versions.getFirst());
            for (List<String> lower : versions.subList(1, Math.min(versions.size(), VERSIONS_READ))) {
                newest = newest.thenCompose(register -> register.orElseThrow().withRevocationsOf(archive, lower));
            }
            // A running cluster may have replaced it since the listing.
            return newest.exceptionallyCompose(
                    thrown -> ServiceException.of(thrown).failure() == Failure.NOT_FOUND && listingsLeft > 1
                            ? fetch(archive, cluster, listingsLeft - 1)
                            : CompletableFuture.failedFuture(thrown));
        });
    }

    /** A lower version is nearly always just waiting to be deleted, so it may be gone by now. */
    private CompletableFuture<Optional<Register>> withRevocationsOf(Archive archive, List<String> copies) {
        return firstReadable(archive, copies)
                .thenApply(lower -> lower.map(this::withRevocationsOf))
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.NOT_FOUND
                        ? CompletableFuture.completedFuture(Optional.of(this))
                        : CompletableFuture.failedFuture(thrown));
    }

    private Register withRevocationsOf(Register other) {
        Set<KeyHash> both = new LinkedHashSet<>(revoked);
        both.addAll(other.revoked);
        List<KeyEntry> valid =
                keys.stream().filter(key -> !both.contains(key.hash())).toList();
        return new Register(isLone, tenants, valid, List.copyOf(both), deleted, coldEras);
    }

    private static CompletableFuture<Optional<Register>> firstReadable(Archive archive, List<String> copies) {
        CompletableFuture<Optional<Register>> first =
                archive.get(copies.getFirst()).thenApply(in -> Optional.of(read(in)));
        return copies.size() == 1
                ? first
                : first.exceptionallyCompose(_ -> firstReadable(archive, copies.subList(1, copies.size())));
    }

    /** A register is written before any snapshot. */
    private static CompletableFuture<Optional<Register>> requireNoTenants(Archive archive, long cluster) {
        return archive.list(ArchivePaths.tenants(cluster)).thenApply(tenants -> {
            if (!tenants.isEmpty()) {
                throw archive.damaged(ArchivePaths.registers(cluster) + " is empty, so revoked keys cannot be told");
            }
            return Optional.empty();
        });
    }

    private static Register read(ByteReader in) {
        boolean hasSeeds = in.requireVersion("the archive's register", FORMAT) > FORMAT_WITHOUT_SEEDS;
        return new Register(
                in.bool(),
                in.list(item -> new Tenant(
                        item.string(),
                        TenantLineage.read(item),
                        Quota.read(item),
                        hasSeeds ? item.optional(ByteReader::i64) : null,
                        hasSeeds && item.bool())),
                in.list(KeyEntry::read),
                in.list(KeyHash::read),
                in.list(Deletion::read),
                hasSeeds ? in.list(ByteReader::varint) : List.of());
    }
}
