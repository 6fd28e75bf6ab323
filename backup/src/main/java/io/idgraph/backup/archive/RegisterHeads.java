package io.idgraph.backup.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.SkippedVersions;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest register of each history in one folder, highest version first. There is more than one only if unmarked clones
 * have written there. A key is one secret in all of them, so each has the revocations of all.
 */
record RegisterHeads(List<Head> heads) {
    private static final int LISTINGS_MAX = 5;
    private static final int NAMES_SHOWN = 10;

    /** Below a register without leaps, any may be another history's. A store that refuses deletes has too many to read all. */
    private static final int READ_BELOW_WITHOUT_LEAPS = 3;

    /** @param skipped null before level 3 */
    record Head(long version, Register register, @Nullable SkippedVersions skipped) {
        boolean stemsFrom(long earlier) {
            return earlier <= version && (skipped == null || !skipped.contains(earlier));
        }

        /** Not every change is followed by a register, so a later version counts if no leap led to it. */
        boolean has(HistoryMark mark) {
            return mark.landing() <= version && stemsFrom(Math.min(mark.version(), version));
        }
    }

    /** Empty if the cluster has archived nothing. */
    static CompletableFuture<Optional<RegisterHeads>> read(Archive archive, long cluster) {
        return read(archive, cluster, LISTINGS_MAX);
    }

    /** With the tenants of any history, and the keys and deletions of all. */
    Register agreed() {
        Register first = heads.getFirst().register();
        if (heads.size() == 1) {
            return first;
        }
        Set<Long> lineages = new HashSet<>();
        return new Register(
                first.isLone(),
                registers()
                        .flatMap(one -> one.tenants().stream())
                        .filter(tenant -> lineages.add(tenant.lineage().id()))
                        .toList(),
                inAll(Register::keys, KeyEntry::hash),
                first.revoked(),
                inAll(Register::deleted, deletion -> deletion.lineage().id()),
                first.coldEras());
    }

    /** Whether a restore would depend on which history it takes. */
    boolean areDisputed() {
        return heads.size() > 1
                && registers().map(RegisterHeads::restorableOf).distinct().count() > 1;
    }

    boolean anyHasDeleted(long lineage) {
        return registers()
                .flatMap(one -> one.deleted().stream())
                .anyMatch(one -> one.lineage().id() == lineage);
    }

    /** The only history that has had this version. It may have got further since a refusal named that. */
    Optional<Head> ofHistory(long version) {
        List<Head> found =
                heads.stream().filter(head -> head.stemsFrom(version)).toList();
        return heads.size() > 1 && found.size() == 1 ? Optional.of(found.getFirst()) : Optional.empty();
    }

    /** Names each history, and what only it has. */
    String describe() {
        Register agreed = agreed();
        Set<Long> common = inAll(Register::tenants, tenant -> tenant.lineage().id()).stream()
                .map(tenant -> tenant.lineage().id())
                .collect(Collectors.toSet());
        Set<Deletion> deletedInAll = Set.copyOf(agreed.deleted());
        return heads.stream()
                .map(head -> "%s (only it has the tenants %s, the deletions %s and %d keys)"
                        .formatted(
                                ArchivePaths.number(head.version()),
                                head.register().tenants().stream()
                                        .filter(tenant -> !common.contains(
                                                tenant.lineage().id()))
                                        .map(Register.Tenant::name)
                                        .limit(NAMES_SHOWN)
                                        .toList(),
                                head.register().deleted().stream()
                                        .filter(deletion -> !deletedInAll.contains(deletion))
                                        .map(Deletion::name)
                                        .limit(NAMES_SHOWN)
                                        .toList(),
                                head.register().keys().size() - agreed.keys().size()))
                .collect(Collectors.joining(" and "));
    }

    private Stream<Register> registers() {
        return heads.stream().map(Head::register);
    }

    private <T> List<T> inAll(Function<Register, List<T>> part, Function<T, Object> identity) {
        Map<Object, Long> counts = registers()
                .flatMap(one -> part.apply(one).stream().map(identity).distinct())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        return part.apply(heads.getFirst().register()).stream()
                .filter(item -> counts.getOrDefault(identity.apply(item), 0L) == heads.size())
                .toList();
    }

    private static Set<Object> restorableOf(Register register) {
        Set<Object> all = new HashSet<>(register.keys());
        register.tenants()
                .forEach(tenant ->
                        all.add(List.of(tenant.name(), tenant.lineage().id(), tenant.quota())));
        register.deleted().forEach(deletion -> all.add(deletion.lineage().id()));
        return all;
    }

    private static CompletableFuture<Optional<RegisterHeads>> read(Archive archive, long cluster, int listingsLeft) {
        String folder = ArchivePaths.registers(cluster);
        return archive.list(folder).thenCompose(children -> {
            NavigableMap<Long, List<String>> copies = children.stream()
                    .filter(ArchivePaths::isRegister)
                    .collect(Collectors.groupingBy(
                            Register::versionOf,
                            () -> new TreeMap<>(Comparator.reverseOrder()),
                            Collectors.mapping(folder::concat, Collectors.toList())));
            if (copies.isEmpty()) {
                return listingsLeft > 1 ? read(archive, cluster, listingsLeft - 1) : requireNoTenants(archive, cluster);
            }
            return new Reading(archive, copies, new ArrayList<>(), new ArrayList<>())
                    .rest()
                    .thenApply(Optional::of)
                    // A running cluster may have replaced one since the listing.
                    .exceptionallyCompose(thrown -> isGone(thrown) && listingsLeft > 1
                            ? read(archive, cluster, listingsLeft - 1)
                            : CompletableFuture.failedFuture(thrown));
        });
    }

    /** A register is written before any snapshot. */
    private static CompletableFuture<Optional<RegisterHeads>> requireNoTenants(Archive archive, long cluster) {
        return archive.list(ArchivePaths.tenants(cluster)).thenApply(tenants -> {
            if (!tenants.isEmpty()) {
                throw archive.damaged(ArchivePaths.registers(cluster) + " is empty, so revoked keys cannot be told");
            }
            return Optional.empty();
        });
    }

    private static boolean isGone(Throwable thrown) {
        return ServiceException.of(thrown).failure() == Failure.NOT_FOUND;
    }

    /** @param unread the copies of each version that no head so far stems from, highest first */
    private record Reading(
            Archive archive, NavigableMap<Long, List<String>> unread, List<Head> heads, Collection<KeyHash> revoked) {
        CompletableFuture<RegisterHeads> rest() {
            if (unread.isEmpty()) {
                return completedFuture(new RegisterHeads(heads.stream()
                        .map(head -> new Head(head.version(), head.register().revoking(revoked), head.skipped()))
                        .toList()));
            }
            return firstReadable(unread.firstKey(), unread.pollFirstEntry().getValue())
                    .thenCompose(head -> {
                        heads.add(head);
                        revoked.addAll(head.register().revoked());
                        List<Map.Entry<Long, List<String>>> doubtful = unread.entrySet().stream()
                                .limit(head.skipped() == null ? READ_BELOW_WITHOUT_LEAPS : 0)
                                .map(Map.Entry::copyOf)
                                .toList();
                        unread.keySet().removeIf(head::stemsFrom);
                        return Sweep.over(doubtful, 1, this::addRevocations).thenCompose(_ -> rest());
                    });
        }

        /** A lower version is nearly always just waiting to be deleted, so it may be gone by now. */
        private CompletableFuture<Void> addRevocations(Map.Entry<Long, List<String>> lower) {
            return firstReadable(lower.getKey(), lower.getValue())
                    .thenAccept(found -> revoked.addAll(found.register().revoked()))
                    .exceptionallyCompose(
                            thrown -> isGone(thrown) ? completedFuture(null) : CompletableFuture.failedFuture(thrown));
        }

        private CompletableFuture<Head> firstReadable(long version, List<String> copies) {
            CompletableFuture<Head> first = archive.get(copies.getFirst()).thenApply(in -> Register.read(in, version));
            return copies.size() == 1
                    ? first
                    : first.exceptionallyCompose(_ -> firstReadable(version, copies.subList(1, copies.size())));
        }
    }
}
