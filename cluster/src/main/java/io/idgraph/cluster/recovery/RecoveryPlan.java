package io.idgraph.cluster.recovery;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery would come back with.
 *
 * @param prefix the longest, or null if none is left
 * @param furthest the highest position that is known to have been given out
 * @param doubt why the prefix may lack others, or null
 */
record RecoveryPlan(
        Remains remains,
        @Nullable Prefix prefix,
        long furthest,
        @Nullable String doubt) {
    /** Any shard has room for a tenant of this size, or is about to be full anyway. */
    private static final long SMALL_BYTES = 4 << 20;

    /** @param furthestOnRecord what the last census found, or 0 */
    static CompletableFuture<RecoveryPlan> make(
            LeaderContext context,
            TenantEntry tenant,
            Remains remains,
            long furthestOnRecord,
            @Nullable ArchivedTenant archived) {
        HomeRemains home = remains.home();
        long furthest = Math.max(
                Math.max(remains.furthest(), furthestOnRecord),
                archived == null ? 0 : archived.run().highest());
        if (home == null) {
            Prefix prefix = archived == null ? null : new Prefix.OfArchive(archived, null);
            return CompletableFuture.completedFuture(
                    new RecoveryPlan(remains, prefix, furthest, "its home is lost, and may have gone further"));
        }
        var log = new HomeLog(context, tenant.id(), home);
        return log.keptAfter(0)
                .thenCombine(fromArchive(archived, log), (first, ofArchive) -> {
                    List<Prefix> prefixes = new ArrayList<>();
                    // A log that begins in an earlier edition is replayed on one shard, which a spread tenant may not
                    // fit.
                    boolean fitsReplay = first.isPresent()
                            && (!first.get().link().isNone()
                                    || home.epochs().size() == 1
                                    || remains.bytes() <= SMALL_BYTES
                                    || !remains.recordsAgree());
                    if (fitsReplay) {
                        prefixes.add(new Prefix.OfLog(log));
                    }
                    if (remains.recordsAgree()) {
                        prefixes.add(new Prefix.OfRecords(home));
                    }
                    ofArchive.ifPresent(prefixes::add);
                    return prefixes.stream()
                            .reduce((best, next) -> next.rank() > best.rank() ? next : best)
                            .orElse(null);
                })
                .thenCompose(longest -> keepsAllOf(home, longest)
                        .thenApply(keepsAll -> new RecoveryPlan(
                                remains,
                                longest,
                                furthest,
                                keepsAll ? null : "its home may have entries that the archived history lacks")));
    }

    /** A higher position alone does not show that, since another cluster may have archived its own history of the tenant. */
    private static CompletableFuture<Boolean> keepsAllOf(HomeRemains home, @Nullable Prefix prefix) {
        return prefix instanceof Prefix.OfArchive of && of.tail() == null
                ? of.archived().continues(home)
                : CompletableFuture.completedFuture(true);
    }

    private static CompletableFuture<Optional<Prefix>> fromArchive(@Nullable ArchivedTenant archived, HomeLog log) {
        return archived == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : log.keptAfter(archived.run().end())
                        .thenApply(next -> Optional.of(new Prefix.OfArchive(
                                archived, next.filter(archived::leadsTo).isPresent() ? log : null)));
    }

    /** Whether no position is lost. */
    boolean isWhole() {
        return prefix != null && prefix.end() >= furthest && doubt == null;
    }

    /** Throws, with what the operator can do, unless the request allows the plan. */
    Prefix require(RecoveryRequest request) {
        if (prefix == null) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "no exact prefix of the tenant's log is left: the log is no longer whole, its shards do not show one moment, "
                            + "and no archive has a snapshot of it. Restore a backup; or save what is left with export --remains, "
                            + "and start it empty with --discard");
        }
        if (!isWhole() && !request.acceptsLoss()) {
            String flaw =
                    prefix instanceof Prefix.OfArchive of ? of.archived().run().flaw() : null;
            throw new ServiceException(
                    Failure.CONFLICT,
                    "the tenant can come back up to position " + prefix.end()
                            + (prefix.end() < furthest ? ", but had reached " + furthest : ", but " + doubt)
                            + (flaw == null ? "" : "; " + flaw)
                            + ". Accept that loss with --yes, or over HTTP with accept_loss. The old records are then kept");
        }
        return prefix;
    }
}
