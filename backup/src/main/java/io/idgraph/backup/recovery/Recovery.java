package io.idgraph.backup.recovery;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.Eras;
import io.idgraph.backup.recovery.RecoveryMessages.CopyRecords;
import io.idgraph.backup.replay.LaterBars;
import io.idgraph.backup.replay.LostErasures;
import io.idgraph.backup.replay.Replay;
import io.idgraph.backup.snapshot.NewEras;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.backup.snapshot.SnapshotLoader;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CopiedSlice;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Brings back one tenant that is set aside. The longest exact prefix of its log is built as a <em>stand-in</em> with the
 * same seed, which gives the same positions and profile IDs. That leaps, and takes the name. Nothing is changed until the
 * plan is known to be one that the operator allows.
 */
final class Recovery {
    private static final long PATIENCE_MILLIS = 30_000;
    /** The cluster may have to make shards first. */
    private static final long MAKING_MILLIS = 60_000;
    /** Nodes count their memory a few times a second, and then tell the leaders. */
    private static final long FREEING_MILLIS = 3_000;

    private final LeaderContext context;
    private final Archives archives;
    private final ScratchFile scratch;
    private final TenantEntry tenant;
    private final RecoveryRequest request;
    private final StandIns standIns;
    private final Patience patience;
    private final Replay replay;
    private @Nullable ArchiveFindings findings;
    private @Nullable TenantEntry standIn;
    private @Nullable Long resendErasuresFromMillis;
    private long reached;
    private long end;

    Recovery(
            LeaderContext context,
            Archives archives,
            ScratchFile scratch,
            TenantEntry tenant,
            RecoveryRequest request) {
        this.context = context;
        this.archives = archives;
        this.scratch = scratch;
        this.tenant = tenant;
        this.request = request;
        standIns = context.directory().standIns();
        patience = new Patience(context.loop(), PATIENCE_MILLIS);
        replay = new Replay(context.loop(), context.groups());
    }

    RecoveryProgress progress() {
        return new RecoveryProgress(false, reached, end, null, null);
    }

    /** @param earlier the outcome of an equal request just now, of which this may be a repeat */
    CompletableFuture<RecoveryProgress> run(@Nullable RecoveryProgress earlier) {
        // A home that moves while the shards are asked can be missed, and a sound tenant would pass for a lost one.
        return survey(false)
                .thenCompose(first -> first.home() == null ? survey(false) : CompletableFuture.completedFuture(first))
                .thenCompose(remains -> {
                    if (earlier != null && !remains.isSetAside()) {
                        return CompletableFuture.completedFuture(earlier);
                    }
                    remains.requireSetAside();
                    return request.discards() ? discard(remains) : rebuild(remains);
                })
                .exceptionallyCompose(this::explainIfOvertaken)
                .whenComplete((_, thrown) -> {
                    archived().close();
                    if (thrown != null && standIn != null) {
                        Futures.detach(standIns.giveUp(standIn, context.deadline()));
                    }
                });
    }

    /** Another leader's run may have ended meanwhile. The records that it freed are no loss. */
    private CompletableFuture<RecoveryProgress> explainIfOvertaken(Throwable thrown) {
        return context.directory().isReplaced(tenant.id(), tenant.seed())
                ? ServiceException.failed(
                        Failure.CONFLICT, "the tenant has been recovered or deleted meanwhile; see idgraph status")
                : CompletableFuture.failedFuture(thrown);
    }

    private CompletableFuture<RecoveryProgress> discard(Remains found) {
        Policy known = policyOf(found);
        return remainingBars()
                .flawAfter(null, null, null)
                .thenCompose(flaw -> {
                    flaw.ifPresent(sign -> LostErasures.requireConsent(request.acceptsLostErasures(), sign));
                    return survey(true);
                })
                .thenCompose(remains -> {
                    Policy policy = Objects.requireNonNullElse(remains.policy(), known);
                    end = remains.furthest();
                    return makeStandIn(1, 0)
                            .thenCompose(made -> open(
                                    made,
                                    Math.max(
                                            Math.max(end, verdict().furthest()),
                                            remains.home() == null ? pastRestores() : 0),
                                    _ -> policy,
                                    false,
                                    laterBars(made, null, remains)));
                });
    }

    /** A position beyond those of a restored tenant, which lead the clock by hours. The archive with that claim may be gone. */
    private long pastRestores() {
        long claimed = context.directory().censuses().highestEraClaimed();
        return claimed == 0
                ? 0
                : CounterJump.firstPositionIn(
                        CounterJump.eraPast(claimed, context.directory().roughMillis()), 0);
    }

    /** Under the default policy, the events that are sent again could merge strangers. */
    private Policy policyOf(Remains remains) {
        Policy known = remains.policy();
        PolicyChange given = request.policyIfLost();
        if (known != null) {
            return known;
        }
        String objection = given == null
                ? "the tenant's policy was lost with its home; give it with the options of tenant create, or over HTTP with the field policy, written as for a PUT"
                : given.objectionGiven(Policy.DEFAULT);
        if (objection != null) {
            throw new ServiceException(Failure.CONFLICT, objection);
        }
        return Objects.requireNonNull(given)
                .applyTo(Policy.defaultOf(Editions.at(context.directory().level())));
    }

    private CompletableFuture<RecoveryProgress> rebuild(Remains found) {
        return planWithArchiveIfNeeded(found)
                .thenApply(this::prefixOf)
                .thenCompose(_ -> survey(true))
                .thenCompose(this::planWithArchiveIfNeeded)
                .thenCompose(plan -> {
                    Prefix prefix = prefixOf(plan);
                    end = prefix.end();
                    return remainingBars()
                            .requireThrough(plan.isWhole() ? 0 : archived().lastErasureOfLaterLevel())
                            .thenCompose(_ -> noteWhenToResend(prefix, plan.remains()))
                            .thenCompose(_ -> freeIfAsked(plan.remains()))
                            .thenCompose(_ -> build(prefix, plan.remains()))
                            .thenCompose(made -> open(
                                    made,
                                    Math.max(plan.furthest(), plan.remains().furthest()),
                                    Objects::requireNonNull,
                                    !plan.isWhole(),
                                    !needsLaterBars(plan)
                                            ? CompletableFuture.completedFuture(LaterBars.NONE)
                                            : laterBars(made, prefix, plan.remains())));
                });
    }

    /** The archive ends some seconds before the positions that a home has lost. */
    private CompletableFuture<Void> noteWhenToResend(Prefix prefix, Remains remains) {
        ArchivedTenant best = archived().best();
        return best == null || !remainingBars().mayHomeLackSome(prefix, remains.home())
                ? CompletableFuture.completedFuture(null)
                : LostErasures.resendFrom(best.base().start().millis(), best.run())
                        .thenAccept(millis -> resendErasuresFromMillis = millis);
    }

    /** A tenant whose shards lack nothing comes back also while the archive is down. */
    private CompletableFuture<RecoveryPlan> planWithArchiveIfNeeded(Remains remains) {
        return plan(remains)
                .thenCompose(plan -> findings != null || (plan.isWhole() && !request.freesFirst())
                        ? CompletableFuture.completedFuture(plan)
                        : ArchiveFindings.gather(context, patience, archives, scratch, tenant)
                                .thenCompose(found -> {
                                    findings = found;
                                    return plan(remains);
                                }));
    }

    private CompletableFuture<RecoveryPlan> plan(Remains remains) {
        return patience.with(() -> RecoveryPlan.make(context, tenant, remains, archived(), verdict()))
                .thenCompose(plan -> plan.prefix() == null || !needsLaterBars(plan)
                        ? CompletableFuture.completedFuture(plan)
                        : remainingBars()
                                .flawAfter(
                                        plan.prefix(),
                                        remains.home(),
                                        archived().best())
                                .thenApply(plan::withLostRemovals));
    }

    /** A copy that was kept has lost nothing of its own, but the tenant has gone on beside it. */
    private boolean needsLaterBars(RecoveryPlan plan) {
        return !plan.isWhole() || tenant.isListedAsLost();
    }

    private ArchiveFindings archived() {
        return Objects.requireNonNullElse(findings, ArchiveFindings.NONE);
    }

    /** Once the records are freed, the home's log may go too, so the archive must have all by itself. */
    private Prefix prefixOf(RecoveryPlan plan) {
        Prefix longest = plan.require(request);
        if (!request.freesFirst()) {
            return longest;
        }
        ArchivedTenant archived = archived().best();
        if (archived == null
                || archived.run().end() < plan.furthest()
                || (plan.doubt() != null && plan.remains().home() != null)) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "the old records can be freed first only if the archive has all of the tenant, up to position "
                            + plan.furthest() + plan.remarks());
        }

        return new Prefix.OfArchive(archived, null);
    }

    private CompletableFuture<Void> freeIfAsked(Remains remains) {
        return !request.freesFirst()
                ? CompletableFuture.completedFuture(null)
                : patience.with(() -> remains.free(context.groups(), tenant, context.deadline()))
                        .thenCompose(_ -> Futures.sleep(context.loop(), FREEING_MILLIS));
    }

    private CompletableFuture<TenantEntry> build(Prefix prefix, Remains remains) {
        int partitions =
                Optional.ofNullable(remains.policy()).map(Policy::partitions).orElse(1);
        return switch (prefix) {
            case Prefix.OfLog(HomeLog log, boolean keepsIds) ->
                makeStandIn(partitions, remains.bytes())
                        .thenCompose(made -> replay(made, keepsIds ? log : new RenumberedLog(log)));
            case Prefix.OfRecords(HomeRemains home) ->
                patience.with(() -> standIns.makeBeside(tenant, home.shard(), context.deadline()))
                        .thenApply(this::noteStandIn)
                        .thenCompose(made -> copy(made, home));
            case Prefix.OfArchive source -> {
                SnapshotManifest snapshot = source.archived().base().snapshot();
                if (snapshot == null) {
                    yield makeStandIn(partitions, remains.bytes()).thenCompose(made -> replay(made, source));
                }
                yield makeStandIn(
                                Math.max(partitions, snapshot.head().partitions()),
                                Math.max(remains.bytes(), snapshot.memoryBytes()))
                        .thenCompose(made -> new SnapshotLoader(context)
                                .load(
                                        source.archived().archive().url(),
                                        snapshot,
                                        made,
                                        share -> reached = (long) (share * snapshot.position()))
                                .thenCompose(_ -> replay(made, source)));
            }
        };
    }

    private CompletableFuture<TenantEntry> makeStandIn(int shards, long bytes) {
        var wish = new StandIns.Wish(
                tenant.name(), tenant.seed(), tenant.lineage(), tenant.id(), shards, bytes, tenant.quota());
        return patience.with(() -> standIns.make(wish, context.loop().millis() + MAKING_MILLIS))
                .thenApply(this::noteStandIn);
    }

    private TenantEntry noteStandIn(TenantEntry made) {
        standIn = made;
        return made;
    }

    private CompletableFuture<TenantEntry> replay(TenantEntry made, LogSource log) {
        return replay.run(made, log, Long.MAX_VALUE, position -> reached = position)
                .thenApply(position -> {
                    end = position;
                    return made;
                });
    }

    private CompletableFuture<TenantEntry> copy(TenantEntry made, HomeRemains home) {
        var standIn = new TenantRef(made.id(), made.seed());
        ByteWriter call = new CopyRecords(new Address(home.shard(), tenant.id()), made.home(), standIn).encode();
        return patience.with(
                        () -> context.groups().toLeader(home.shard(), Method.COPY_RECORDS, call, context.deadline()))
                .thenApply(ByteReader::zigzag)
                .thenCompose(point -> {
                    if (point == RecordCopy.SPOILT) {
                        throw new ServiceException(
                                Failure.CONFLICT, "the tenant's records changed under their copy; try again");
                    }
                    if (point == RecordCopy.DONE) {
                        return CompletableFuture.completedFuture(made);
                    }
                    reached = (long) ((double) point / CopiedSlice.COMPLETE * end);
                    return copy(made, home);
                });
    }

    private CompletableFuture<RecoveryProgress> open(
            TenantEntry made,
            long furthest,
            Function<@Nullable Policy, Policy> policy,
            boolean keepsOld,
            CompletableFuture<LaterBars> later) {
        return eraPast(Math.max(furthest, end))
                .thenCompose(era -> later.thenCompose(bars -> replay.finish(made, era, bars, policy)))
                .thenCompose(last -> patience.with(() -> standIns.replace(
                                made, tenant.id(), last.policy().partitions(), keepsOld, context.deadline()))
                        .thenApply(_ -> {
                            TenantEntry kept = context.directory().cachedTenant(tenant.id());
                            return new RecoveryProgress(
                                    true,
                                    last.position(),
                                    end,
                                    kept == null ? null : kept.name(),
                                    resendErasuresFromMillis);
                        }));
    }

    /** What was removed in the lost positions must not come back. */
    private CompletableFuture<LaterBars> laterBars(TenantEntry made, @Nullable Prefix kept, Remains remains) {
        return remainingBars()
                .after(kept, made, request.freesFirst() ? null : remains.home(), request.acceptsLostErasures());
    }

    private RemainingBars remainingBars() {
        return new RemainingBars(context, patience, archives, tenant);
    }

    /**
     * What came from the archive may lack positions that no shard knows of, so it leaps as a restore does. So does a
     * discarded tenant, which a restore may have put in an era that only the archive's claims show.
     */
    private CompletableFuture<Long> eraPast(long furthest) {
        long nowMillis = context.directory().roughMillis();
        long lossSeconds = context.directory().lossSeconds();
        if (!archives.setting().hasArchive() || (findings == null && !request.discards())) {
            return CompletableFuture.completedFuture(
                    Math.max(CounterJump.eraOf(CounterJump.firstPositionAfter(furthest, nowMillis)), lossSeconds));
        }
        Archive archive = archives.open(archives.setting().url());
        long onRecord = Math.max(CounterJump.eraOf(furthest), lossSeconds);
        // An archive that is full must not keep the tenant out.
        return new NewEras(context)
                .claim(archive, onRecord)
                .exceptionallyCompose(_ -> Eras.pastClaims(archive)
                        .thenApply(claimed -> CounterJump.eraPast(Math.max(onRecord, claimed), nowMillis)));
    }

    private CompletableFuture<Remains> survey(boolean stops) {
        return patience.with(
                () -> Remains.survey(context.groups(), context.directory(), tenant, stops, context.deadline()));
    }

    private Verdict verdict() {
        return Objects.requireNonNullElse(context.directory().censuses().verdictOn(tenant.id()), Verdict.NONE);
    }
}
