package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.ReadBarrier;
import io.idgraph.cluster.read.ViewReply;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.shard.ReadWindow;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.slice.InquiryRunner.Asker;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.Publication;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one tenant. A whole tenant's home answers in one call. For a spread one the home only publishes a position, in
 * the background if the read has a least one, and this node asks the slices. Slices keep no old versions, so a read that
 * meets a later change starts again; one that keeps meeting them is answered by the home in a pause between epochs.
 */
final class TenantReader {
    private static final int TRIES_BEFORE_PAUSING_WRITES = 4;
    private static final int IDLE_VISITS_MAX = 24;

    /** How long a lookup that meets a write set waits for the window, whose priors keep its {@code as_of} low. */
    private static final long WRITE_SET_MILLIS_MAX = 150;

    private final Readers.Context context;
    private final Loop loop;
    private final HomeRouter router;
    private final SliceQuestions questions;
    private final TenantEntry tenant;
    private final Keys keys;
    private final KnownViews views = new KnownViews();
    private final ViewRenewals.Subscription renewals;
    private final SharedViews sharedViews;
    private final LocalLookups local;
    private final AtomicInteger unreportedLookups = new AtomicInteger();
    private volatile boolean hasRounds;
    private volatile ReadRounds.@Nullable Home likelyHome;

    /** Of the {@link WindowKeeper}, unless a lookup comes. */
    private int visitsLeft;

    TenantReader(Readers.Context context, TenantEntry tenant) {
        this.tenant = tenant;
        this.context = context;
        loop = context.loop();
        router = context.router();
        questions = context.questions();
        keys = new Keys(tenant.seed());
        renewals = context.renewals().new Subscription(tenant, views);
        sharedViews = new SharedViews(context, tenant, views);
        local = new LocalLookups(context.shards(), tenant.id(), keys);
    }

    Keys keys() {
        return keys;
    }

    /** Where a spread tenant's lookup entries are, or null if it has none or the home does not say in time. */
    CompletableFuture<@Nullable Placement> lookupPlacement() {
        renewals.use();
        return renewals.firstRenewal().thenApply(_ -> {
            Publication known = views.furthest();
            return known != null && known.hasLookupTable() ? known.view().placement() : null;
        });
    }

    /** For lookups whose spelling is known to hold until the end of that era. */
    LocalReader upToEra(long lastEra) {
        return new LocalReader() {
            @Override
            public LocalOutcome lookUp(LookupBatch batch, long atLeast) {
                return counted(throughWindows(batch, atLeast), batch, lastEra);
            }

            @Override
            public ReadBarrier.@Nullable Ticket join(ReadBarrier barrier, LookupBatch batch) {
                Publication spread = views.furthest();
                return spread == null ? joinWhole(barrier, lastEra) : joinSpread(barrier, batch, spread, lastEra);
            }
        };
    }

    private ReadBarrier.@Nullable Ticket joinWhole(ReadBarrier barrier, long lastEra) {
        ReadWindow window = local.ledHome();
        if (window == null) {
            return null;
        }
        LocalReader proven = (batch, atLeast) -> counted(local.inWindow(window, batch, atLeast), batch, lastEra);
        ReadRounds rounds = context.rounds().having(window);
        return barrier.add(
                window.loop(),
                () -> (hasRounds ? rounds.untilLatest(window) : window.untilLatest()).thenApply(_ -> proven));
    }

    private ReadBarrier.@Nullable Ticket joinSpread(
            ReadBarrier barrier, LookupBatch joining, Publication known, long lastEra) {
        ReadRounds.Home home = likelyHome;
        if (home == null || !local.hasSlicesFor(joining, known)) {
            return null;
        }
        // An epoch that only repeats links changes no member, but it does raise their seen times.
        long[] identifierKeys = joining.filter().readsSeenTimes() ? null : joining.identifierKeys(keys);
        Function<@Nullable ReadPoint, @Nullable LocalReader> proven = point -> point == null
                ? null
                : (batch, atLeast) -> counted(local.inSlices(batch, point.atLeast(atLeast)), batch, lastEra);
        if (!hasRounds || identifierKeys == null) {
            return barrier.add(
                    loop,
                    () -> sharedViews
                            .fetch(IdentityService.LATEST, identifierKeys)
                            .thenApply(proven));
        }
        ReadRounds rounds = context.rounds().asking(home.leader());
        return barrier.add(
                rounds.loop(),
                () -> rounds.newestPoint(home, known, identifierKeys).thenApply(proven));
    }

    /** So that the next default lookups can share a barrier, and be answered off the loop. */
    private void prepareForBarriers() {
        hasRounds = Feature.TERM_SURVEYS.isOnAt(context.directory().level());
        String leader = views.furthest() == null ? null : router.likelyLeader(tenant);
        likelyHome = leader == null ? null : new ReadRounds.Home(router.lastKnown(tenant), leader);
    }

    private LocalOutcome counted(LocalOutcome outcome, LookupBatch batch, long lastEra) {
        if (outcome != LocalOutcome.ANSWERED) {
            return outcome;
        }
        unreportedLookups.incrementAndGet();
        return CounterJump.eraOf(batch.asOf()) > lastEra ? LocalOutcome.ELSEWHERE : outcome;
    }

    /** A lookup without members. It is done on return if it has a least position and this node has the answer. */
    CompletableFuture<Resolution> lookUp(List<Identifier> identifiers, long atLeast, long deadline) {
        if (atLeast == IdentityService.LATEST) {
            keepWindowsOpen();
            if (views.furthest() == null) {
                openWindows();
            }
            return (views.furthest() == null
                            ? lookUpWhole(identifiers, deadline)
                            : lookUpAfterRound(identifiers, atLeast, deadline))
                    .whenComplete((_, _) -> prepareForBarriers());
        }
        return lookUpOnLoop(identifiers, atLeast, deadline, 0);
    }

    /** For a lookup that the loop answers as a query, so that the tables can answer the next like it. */
    void prepareForLookups(long atLeast) {
        keepWindowsOpen();
        if (atLeast != IdentityService.LATEST) {
            keepProofsComing();
        }
        openWindows();
        prepareForBarriers();
    }

    <R> CompletableFuture<R> read(Query<R> query, long atLeast, long deadline) {
        return attempt(query, atLeast, deadline, 1);
    }

    private CompletableFuture<Resolution> lookUpWhole(List<Identifier> identifiers, long deadline) {
        return local.inLeader(router.lastKnown(tenant).shard(), identifiers)
                .thenCompose(
                        here -> hereOrElse(here, identifiers, query -> read(query, IdentityService.LATEST, deadline)));
    }

    private CompletableFuture<Resolution> lookUpAfterRound(List<Identifier> identifiers, long atLeast, long deadline) {
        return sharedViews.fetch(atLeast, Query.keysOf(identifiers, keys)).thenCompose(shared -> {
            Resolution here = shared == null ? null : lookUpAt(shared, identifiers, atLeast);
            return hereOrElse(
                    here,
                    identifiers,
                    query -> orAgain(askAfterRound(query, shared, atLeast, deadline), query, atLeast, deadline, 1));
        });
    }

    private static CompletableFuture<Resolution> hereOrElse(
            @Nullable Resolution here,
            List<Identifier> identifiers,
            Function<Query<Resolution>, CompletableFuture<Resolution>> elsewhere) {
        return here != null
                ? CompletableFuture.completedFuture(here)
                : elsewhere.apply(Query.resolve(identifiers, false));
    }

    /** The first try sees just what another thread would. */
    private CompletableFuture<Resolution> lookUpOnLoop(
            List<Identifier> identifiers, long atLeast, long deadline, long waitedMillis) {
        keepWindowsOpen();
        keepProofsComing();
        LookupBatch batch = context.loopsBatch().fill(identifiers);
        LocalOutcome outcome = throughWindows(batch, atLeast);
        if (outcome != LocalOutcome.ANSWERED) {
            openWindows();
            outcome = throughWindows(batch, atLeast);
        }
        if (outcome == LocalOutcome.ANSWERED) {
            return CompletableFuture.completedFuture(batch.toResolution());
        }
        if (outcome == LocalOutcome.BEING_WRITTEN && views.furthest() != null && waitedMillis < WRITE_SET_MILLIS_MAX) {
            long pause = 1 + waitedMillis / 4;
            return Futures.sleep(loop, pause)
                    .thenCompose(_ -> lookUpOnLoop(identifiers, atLeast, deadline, waitedMillis + pause));
        }
        ReadPoint behind = outcome == LocalOutcome.BEHIND ? views.pointFor(atLeast, loop.millis()) : null;
        if (behind != null) {
            return lookUpAfterRound(identifiers, behind.position(), deadline)
                    .thenApply(
                            found -> found.asOf() > behind.position() ? orOlder(found, identifiers, atLeast) : found);
        }
        Resolution onHeap = outcome == LocalOutcome.LARGE_PROFILE && views.furthest() == null
                ? local.withHeap(router.lastKnown(tenant).shard(), identifiers)
                : null;
        return hereOrElse(onHeap, identifiers, query -> attempt(query, atLeast, deadline, 1));
    }

    /** A slice that is asked answers from its newest write set. By now the windows may have an answer that asks less of the others. */
    private Resolution orOlder(Resolution found, List<Identifier> identifiers, long atLeast) {
        LookupBatch batch = context.loopsBatch().fill(identifiers);
        return throughWindows(batch, atLeast) == LocalOutcome.ANSWERED ? batch.toResolution() : found;
    }

    private @Nullable Resolution lookUpAt(ReadPoint point, List<Identifier> identifiers, long atLeast) {
        keepWindowsOpen();
        LookupBatch batch = context.loopsBatch().fill(identifiers);
        LocalOutcome outcome = inSlices(batch, point, atLeast);
        if (outcome == LocalOutcome.ELSEWHERE) {
            local.openSlices(point.view().placement());
            outcome = inSlices(batch, point, atLeast);
        }
        return outcome == LocalOutcome.ANSWERED ? batch.toResolution() : null;
    }

    /** An answer from the newest write set would put its client's next lookups ahead of the other slices too. */
    private LocalOutcome inSlices(LookupBatch batch, ReadPoint point, long atLeast) {
        return atLeast == IdentityService.LATEST
                ? local.inSlices(batch, point)
                : local.inPriorSlices(batch, point, loop.millis());
    }

    private LocalOutcome throughWindows(LookupBatch batch, long atLeast) {
        long now = loop.millis();
        if (views.furthest() == null) {
            return local.inHome(batch, atLeast, now);
        }
        ReadPoint point = views.pointFor(atLeast, now);
        LocalOutcome outcome = point == null ? LocalOutcome.ELSEWHERE : local.inPriorSlices(batch, point, now);
        // A view that is newer than the proof may name an epoch that is still on its way, and that this lookup does not
        // need.
        ReadPoint proven = outcome == LocalOutcome.BEHIND ? views.provenPointFor(atLeast, now) : null;
        return proven != null && local.inPriorSlices(batch, proven, now) == LocalOutcome.ANSWERED
                ? LocalOutcome.ANSWERED
                : outcome;
    }

    private void openWindows() {
        Publication spread = views.furthest();
        if (spread == null) {
            local.openHome(router.lastKnown(tenant).shard());
        } else {
            local.openSlices(spread.view().placement());
        }
    }

    private void keepWindowsOpen() {
        if (visitsLeft == 0) {
            context.keeper().add(this::visit);
        }
        visitsLeft = IDLE_VISITS_MAX;
    }

    private void keepProofsComing() {
        if (views.furthest() != null) {
            renewals.use();
        }
    }

    private boolean visit() {
        int lookups = unreportedLookups.getAndSet(0);
        if (lookups > 0) {
            context.directory().countLookups(tenant.id(), lookups);
            keepWindowsOpen();
            keepProofsComing();
        } else if (--visitsLeft == 0) {
            local.shutWindows(loop);
            return false;
        }
        openWindows();
        prepareForBarriers();
        return true;
    }

    private @Nullable ReadPoint knownPoint(long atLeast) {
        renewals.use();
        return views.pointFor(atLeast, loop.millis());
    }

    private <R> CompletableFuture<R> attempt(Query<R> query, long atLeast, long deadline, int tries) {
        CompletableFuture<R> result;
        if (tries > TRIES_BEFORE_PAUSING_WRITES) {
            result = readExclusively(query, deadline);
        } else if (tries > 1 || views.furthest() == null) {
            result = askHome(query, atLeast, deadline);
        } else if (atLeast == IdentityService.LATEST) {
            // Only at first: a shared view may take a whole call's time, which a later try no longer has.
            result = sharedViews
                    .fetch(atLeast, query.identifierKeys(keys))
                    .thenCompose(shared -> askAfterRound(query, shared, atLeast, deadline));
        } else {
            ReadPoint point = knownPoint(atLeast);
            // A read that asks no slice has only the publication to show that its position exists.
            result = point == null || (point.slicePositionMin() > 0 && query.asksNobody())
                    ? askHome(query, atLeast, deadline)
                    : askSlices(query, point, deadline);
        }
        return orAgain(result, query, atLeast, deadline, tries);
    }

    private <R> CompletableFuture<R> askAfterRound(
            Query<R> query, @Nullable ReadPoint shared, long atLeast, long deadline) {
        return shared == null ? askHome(query, atLeast, deadline) : askSlices(query, shared, deadline);
    }

    private <R> CompletableFuture<R> orAgain(
            CompletableFuture<R> result, Query<R> query, long atLeast, long deadline, int tries) {
        return result.exceptionallyCompose(thrown -> {
            var error = ServiceException.of(thrown);
            if (error.failure() != Failure.OVERTAKEN && error.failure() != Failure.HOME_MOVED) {
                return CompletableFuture.failedFuture(error);
            }
            return loop.millis() < deadline
                    ? Futures.sleep(loop, tries - 1).thenCompose(_ -> attempt(query, atLeast, deadline, tries + 1))
                    : ServiceException.failed(Failure.UNAVAILABLE, "the profiles kept changing during the read");
        });
    }

    /** The earlier tries got a view at the least position, so the leader is there too. */
    private <R> CompletableFuture<R> readExclusively(Query<R> query, long deadline) {
        return router.toLeader(tenant, Method.READ_EXCLUSIVELY, (out, _) -> query.writeTo(out), deadline)
                .thenApply(query::readResult);
    }

    private <R> CompletableFuture<R> askHome(Query<R> query, long atLeast, long deadline) {
        Publication known = views.furthest();
        long[] asked = known == null || atLeast == IdentityService.LATEST ? null : query.identifierKeys(keys);
        HomeRouter.Body body = (out, _) -> {
            out.zigzag(atLeast).zigzag(Publication.placedEpochOf(known));
            query.writeTo(out.optional(asked, ViewReply::writeKeys));
        };
        Supplier<CompletableFuture<ByteReader>> call =
                () -> router.call(tenant, Method.READ, body, atLeast, !query.canBeLong(), deadline);
        ReadLines lines = atLeast == IdentityService.LATEST ? context.forNewest() : context.forPositions();
        return (query.canBeLong() ? call.get() : lines.send(router.lastKnown(tenant), atLeast, deadline, call))
                .thenCompose(reply -> {
                    boolean isWhole = reply.bool();
                    if (isWhole) {
                        views.clear();
                        return CompletableFuture.completedFuture(query.readResult(reply));
                    }
                    Publication publication = Publication.read(reply, known);
                    views.add(publication);
                    Publication forThisRead = asked == null ? publication : Publication.read(reply, publication);
                    return askSlices(query, ReadPoint.awaiting(forThisRead), deadline);
                });
    }

    private <R> CompletableFuture<R> askSlices(Query<R> query, ReadPoint point, long deadline) {
        Address home = router.lastKnown(tenant);
        Asker direct = questions.forReader(home, point, query.canBeLong(), deadline);
        Asker inLine = (shard, question) -> shard == Placement.HOME
                ? context.forPositions().send(home, point.position(), deadline, () -> direct.ask(shard, question))
                : context.toSlices()
                        .send(
                                new Address(shard, tenant.id()),
                                point.view().epochOf(shard),
                                deadline,
                                () -> direct.ask(shard, question));
        return Futures.attempt(
                () -> InquiryRunner.run(query.open(point.planner(keys)), query.canBeLong() ? direct : inLine));
    }
}
