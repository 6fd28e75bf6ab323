package io.idgraph.backup.recovery;

import io.idgraph.backup.replay.LostErasures;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery would come back with.
 *
 * @param prefix the longest, or null if none is left
 * @param furthest the highest position that is known to have been given out
 * @param doubt why the prefix may lack others, or null
 * @param remarks what else the operator should know of the archive, as clauses that each begin with a semicolon
 * @param lostErasures why erased people may come back, or null
 */
record RecoveryPlan(
        Remains remains,
        @Nullable Prefix prefix,
        long furthest,
        @Nullable String doubt,
        String remarks,
        @Nullable String lostErasures) {
    private static final String CONSENT = ". Accept that loss with --yes, or over HTTP with accept_loss";

    /** Any shard has room for a tenant of this size, or is about to be full anyway. */
    private static final long SMALL_BYTES = 4 << 20;

    RecoveryPlan(Remains remains, @Nullable Prefix prefix, long furthest, @Nullable String doubt, String remarks) {
        this(remains, prefix, furthest, doubt, remarks, null);
    }

    /** @param verdict what the last census found */
    static CompletableFuture<RecoveryPlan> make(
            LeaderContext context, TenantEntry tenant, Remains remains, ArchiveFindings findings, Verdict verdict) {
        ArchivedTenant source = findings.source();
        return ofOwnHistory(context, tenant, remains, findings, verdict)
                .thenApply(plan -> plan.prefix != null || source == null
                        ? plan
                        : new RecoveryPlan(
                                remains,
                                new Prefix.OfArchive(source, null),
                                plan.furthest,
                                "not with what it got since its restore",
                                "; that is the last position of the tenant that it was restored from, even if the restore chose an earlier one"
                                        + plan.remarks
                                        + Optional.ofNullable(source.run().flaw())
                                                .map("; "::concat)
                                                .orElse("")));
    }

    private static CompletableFuture<RecoveryPlan> ofOwnHistory(
            LeaderContext context, TenantEntry tenant, Remains remains, ArchiveFindings findings, Verdict verdict) {
        long furthestOnRecord = verdict.furthest();
        HomeRemains home = remains.home();
        ArchivedTenant archived = findings.best();
        String unsettled = findings.isBeyondDoubt() ? null : verdict.doubt();
        String remarks = Stream.of(
                        unsettled,
                        findings.damage(),
                        archived == null ? null : archived.run().flaw())
                .filter(Objects::nonNull)
                .distinct()
                .map("; "::concat)
                .collect(Collectors.joining());
        long furthest = Math.max(
                home == null
                        ? Math.max(remains.furthest(), furthestOnRecord)
                        : Math.max(home.asGivenOut(remains.furthest()), home.asGivenOut(furthestOnRecord)),
                findings.highest());
        if (home == null) {
            Prefix prefix = archived == null ? null : new Prefix.OfArchive(archived, null);
            return CompletableFuture.completedFuture(new RecoveryPlan(
                    remains, prefix, furthest, "its home is lost, and may have gone further", remarks));
        }
        var log = new HomeLog(context, tenant.id(), home);
        return log.keptAfter(0)
                .thenCombine(fromArchive(archived, log), (first, ofArchive) -> {
                    // What the home has got since is kept with the old records, and can be sent again from their log.
                    if (verdict.isForked() && ofArchive.isPresent()) {
                        return ofArchive.get();
                    }
                    List<Prefix> prefixes = new ArrayList<>();
                    // A log that begins in an earlier edition is replayed on one shard, which a spread tenant may not
                    // fit.
                    boolean fitsReplay = first.isPresent()
                            && (!first.get().link().isNone()
                                    || home.epochs().size() == 1
                                    || remains.bytes() <= SMALL_BYTES
                                    || !remains.recordsAgree());
                    boolean keepsIds = fitsReplay && !(first.get().link().isNone() && home.hasGiantLine());
                    if (keepsIds) {
                        prefixes.add(new Prefix.OfLog(log, true));
                    }
                    if (remains.recordsAgree()) {
                        prefixes.add(new Prefix.OfRecords(home));
                    }
                    // The archive's entries were committed, so they win a tie with uncertain ones.
                    ofArchive.ifPresent(prefix -> prefixes.add(
                            home.unearned() > 0 && prefix.end() != home.logEnd() ? 0 : prefixes.size(), prefix));
                    if (fitsReplay && !keepsIds) {
                        prefixes.add(new Prefix.OfLog(log, false));
                    }
                    return prefixes.stream()
                            .reduce((best, next) -> next.rank() > best.rank() ? next : best)
                            .orElse(null);
                })
                .thenCompose(longest -> doubtOf(longest, home, verdict)
                        .thenApply(doubt -> doubt.orElse(
                                unsettled != null || endsAtFlaw(longest) ? "more of it may have been archived" : null))
                        .thenApply(doubt -> new RecoveryPlan(remains, longest, furthest, doubt, remarks)));
    }

    private static boolean endsAtFlaw(@Nullable Prefix prefix) {
        return prefix instanceof Prefix.OfArchive of
                && of.tail() == null
                && of.archived().run().flaw() != null;
    }

    RecoveryPlan withLostRemovals(Optional<String> flaw) {
        return flaw.map(why -> new RecoveryPlan(
                        remains,
                        prefix,
                        furthest,
                        Objects.requireNonNullElse(doubt, "not with all its removals"),
                        remarks,
                        why))
                .orElse(this);
    }

    /**
     * A higher position does not show that nothing is lost. Another cluster may have archived its own history of the
     * tenant, and a lost leader may have committed other entries in place of the home's uncertain ones.
     */
    private static CompletableFuture<Optional<String>> doubtOf(
            @Nullable Prefix prefix, HomeRemains home, Verdict verdict) {
        if (prefix instanceof Prefix.OfArchive of && of.tail() == null) {
            return of.archived()
                    .continues(home)
                    .thenApply(keepsAll -> Optional.of("its home may have entries that the archived history lacks")
                            .filter(_ -> !keepsAll));
        }
        if (verdict.isForked() && !(prefix instanceof Prefix.OfArchive)) {
            return CompletableFuture.completedFuture(Optional.ofNullable(verdict.cause()));
        }
        boolean mayDiffer = home.unearned() > 0
                && verdict.furthest() > home.certainPosition()
                && verdict.furthest() != home.position();
        return CompletableFuture.completedFuture(Optional.of("its entries after position " + home.certainPosition()
                        + " may not be those that were acknowledged")
                .filter(_ -> mayDiffer));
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
        return prefix != null && prefix.rank() >= furthest && doubt == null && !renumbers();
    }

    private boolean renumbers() {
        return prefix instanceof Prefix.OfLog of && !of.keepsIds();
    }

    /** Throws, with what the operator can do, unless the request allows the plan. */
    Prefix require(RecoveryRequest request) {
        if (prefix == null) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "no exact prefix of the tenant's log is left: the log is no longer whole, its shards do not show one moment, "
                            + "and no archive has a sound snapshot of it" + remarks
                            + ". Restore a backup; or save what is left with export --remains, "
                            + "and start it empty with --discard");
        }
        String loss = "the tenant can come back up to position " + prefix.rank()
                + (prefix.rank() < furthest ? ", but had reached " + furthest : doubt == null ? "" : ", but " + doubt)
                + (renumbers() ? "; its log is from before 0.5.0, so every profile gets a new ID" : "")
                + remarks;
        if (lostErasures != null) {
            LostErasures.requireConsent(
                    request.acceptsLostErasures(), loss + ". The old records would be kept, but " + lostErasures);
        } else if (!isWhole() && !request.acceptsLoss()) {
            throw new ServiceException(Failure.CONFLICT, loss + CONSENT + ". The old records are then kept");
        }
        return prefix;
    }
}
