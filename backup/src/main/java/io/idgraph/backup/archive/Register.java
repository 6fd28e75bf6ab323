package io.idgraph.backup.archive;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.SkippedVersions;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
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
    /** It ends with the leaps of its catalog. */
    private static final int FORMAT = 3;

    private static final int FORMAT_WITHOUT_LEAPS = 2;

    /** That of the first cluster level. */
    private static final int FORMAT_WITHOUT_SEEDS = 1;

    /** No tenant can be restored without it, and it is small. */
    private static final int COPIES = 2;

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
     * What the cluster's newest {@linkplain RegisterHeads#agreed agree on}, or none if it has archived nothing. It never falls back on
     * an older one, which lacks revocations.
     */
    public static CompletableFuture<Optional<Register>> fetch(Archive archive, long cluster) {
        return RegisterHeads.read(archive, cluster).thenApply(heads -> heads.map(RegisterHeads::agreed));
    }

    /** Gives the names of the copies. */
    public CompletableFuture<List<String>> save(Archive archive, long cluster, long version, RandomGenerator random) {
        return save(archive, cluster, version, null, random);
    }

    /** The same with the versions that its catalog has leapt over, where the level has them. */
    public CompletableFuture<List<String>> save(
            Archive archive, long cluster, long version, @Nullable SkippedVersions skipped, RandomGenerator random) {
        boolean hasSeeds =
                skipped != null || !coldEras.isEmpty() || tenants.stream().anyMatch(tenant -> tenant.seed() != null);
        int format = skipped != null ? FORMAT : hasSeeds ? FORMAT_WITHOUT_LEAPS : FORMAT_WITHOUT_SEEDS;
        ByteWriter content = new ByteWriter().u8(format).bool(isLone);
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
        if (skipped != null) {
            skipped.writeTo(content);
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
                        .map(Register::versionOf)
                        .toList());
    }

    /** Deletes those that a saved version replaces. One of another history may be the only record of a revocation. */
    public static CompletableFuture<?> deleteAll(Archive archive, long cluster, LongPredicate isReplaced) {
        String folder = ArchivePaths.registers(cluster);
        return archive.list(folder)
                .thenCompose(children -> Futures.all(children.stream()
                        .filter(child -> ArchivePaths.isRegister(child) && isReplaced.test(versionOf(child)))
                        .map(child -> archive.delete(folder + child))
                        .toList()));
    }

    static long versionOf(String child) {
        return HexFormat.fromHexDigitsToLong(child, 0, 16);
    }

    Register revoking(Collection<KeyHash> more) {
        Set<KeyHash> both = new LinkedHashSet<>(revoked);
        both.addAll(more);
        List<KeyEntry> valid =
                keys.stream().filter(key -> !both.contains(key.hash())).toList();
        return new Register(isLone, tenants, valid, List.copyOf(both), deleted, coldEras);
    }

    static RegisterHeads.Head read(ByteReader in, long version) {
        int format = in.requireVersion("the archive's register", FORMAT);
        boolean hasSeeds = format > FORMAT_WITHOUT_SEEDS;
        var register = new Register(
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
        return new RegisterHeads.Head(
                version, register, format > FORMAT_WITHOUT_LEAPS ? SkippedVersions.read(in) : null);
    }
}
