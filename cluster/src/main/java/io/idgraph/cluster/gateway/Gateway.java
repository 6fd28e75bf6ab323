package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.ChangeSurvey;
import io.idgraph.cluster.api.Comparison;
import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.api.HistoryStarts;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RecoveryService;
import io.idgraph.cluster.api.Refusal;
import io.idgraph.cluster.api.RemainsPage;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.api.TenantStats;
import io.idgraph.cluster.api.Upgrades;
import io.idgraph.cluster.comparison.Comparisons;
import io.idgraph.cluster.flow.ShardCredit;
import io.idgraph.cluster.history.FeedNews;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.route.Descriptions;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.write.Departures;
import io.idgraph.cluster.write.EventSender;
import io.idgraph.cluster.write.SmallWrites;
import io.idgraph.cluster.write.request.RequestIds;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.sweep.TypeCount;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves clients from any node by calling the shards that hold their tenant. */
public final class Gateway {
    private static final long ROUNDING_MILLIS = 2;
    private static final long FORMER_HOME_MILLIS = 1_000;

    /**
     * Longer than a busy cluster takes, since a part that is asked for by itself costs a call. Shorter than
     * {@link ShardCredit#SHARED_PATIENCE_MILLIS}, or one slow tenant's neighbours would pass for late.
     */
    private static final long PATIENCE_MILLIS_MAX = 300;

    private final Loop loop;
    private final GroupCommit beat;
    private final Calls calls;
    private final GroupCalls groups;
    private final Directory directory;
    private final HomeRouter router;
    private final EventSender events;
    private final Departures departures;
    private final SmallWrites smallWrites;

    private final Descriptions descriptions;

    private final Function<TimeLimit, PolicyWriter> policies;
    private final HistoryReader history;
    private final ChangeWatch changeWatch;
    private final ShardWatch shardWatch;
    private final Refusals refusals;
    private final RecoveryService recovery;
    private final Readers readers;
    private final List<ExportStream> exports = new ArrayList<>();

    private long lookupsWaited;

    public Gateway(
            Loop loop,
            GroupCommit beat,
            Calls calls,
            GroupCalls groups,
            Directory directory,
            RecoveryService recovery,
            SliceQuestions questions,
            Shards shards) {
        this.loop = loop;
        this.beat = beat;
        this.calls = calls;
        this.recovery = recovery;
        this.groups = groups;
        this.directory = directory;
        router = new HomeRouter(loop, groups, directory);
        var requestIds = new RequestIds(loop, calls.localNode(), directory::roughMillis);
        descriptions = new Descriptions(loop, router);
        descriptions.watchForUpgrades(directory::level);
        events = new EventSender(router, descriptions, groups, requestIds, new ShardCredit(loop::millis));
        departures = new Departures(loop, beat);
        smallWrites = new SmallWrites(loop, beat, router, events);
        policies = limit -> new PolicyWriter(loop, directory, router, requestIds, descriptions, limit);
        readers = new Readers(loop, beat, calls, directory, router, questions, shards);
        history = new HistoryReader(router, groups);
        changeWatch = new ChangeWatch(loop, router);
        shardWatch = new ShardWatch(loop, groups);
        refusals = new Refusals(loop, calls, directory, shards);
    }

    public IdentityService service() {
        return new Service(TimeLimit.NONE);
    }

    public void forgetRefusals(int tenant) {
        refusals.forget(tenant);
    }

    /** How many lookups with a least position, and without members, this node could not answer by itself at once. */
    public long lookupsWaited() {
        return lookupsWaited;
    }

    /** How many questions to spread tenants' homes this node's reads have shared. */
    public long sharedQuestions() {
        return readers.sharedQuestions();
    }

    /** How many parts of collectors' requests this node has sent in calls for a whole shard. */
    public long partsSentTogether() {
        return events.partsTogether();
    }

    /** How many it has sent in calls of their own, at once or after such a call had left them open. */
    public long partsSentAlone() {
        return events.partsAlone();
    }

    public void endWaits() {
        changeWatch.close();
        shardWatch.close();
    }

    public boolean servesExports() {
        return !exports.stream().allMatch(ExportStream::hasEnded);
    }

    private final class Service implements IdentityService {
        private final TimeLimit limit;

        Service(TimeLimit limit) {
            this.limit = limit;
        }

        @Override
        public IdentityService within(TimeLimit ofRequest) {
            return new Service(ofRequest);
        }

        @Override
        public CompletableFuture<TenantEntry> tenant(String name) {
            return directory.tenant(name, readDeadline());
        }

        @Override
        public CompletableFuture<Void> refreshTenants() {
            return directory.refresh(readDeadline());
        }

        @Override
        public CompletableFuture<TenantInfo> putTenant(String name, PolicyChange change) {
            return policies.apply(limit).put(name, change, deadline());
        }

        @Override
        public CompletableFuture<TenantInfo> changePolicy(TenantEntry tenant, PolicyChange change) {
            return policies.apply(limit).change(tenant, change, deadline());
        }

        @Override
        public CompletableFuture<List<String>> deleteTenant(TenantEntry tenant) {
            return new TenantDeleter(loop, directory, groups, router, descriptions, limit, deadline()).delete(tenant);
        }

        @Override
        public CompletableFuture<TenantInfo> describe(TenantEntry tenant) {
            return descriptions.latest(tenant, readDeadline());
        }

        @Override
        public CompletableFuture<TenantStats> stats(TenantEntry tenant, long atLeast) {
            if (!Feature.TENANT_STATS.isOnAt(directory.level())) {
                return ServiceException.failed(
                        Failure.CONFLICT, "stats are counted only after idgraph upgrade finalize");
            }
            long deadline = readDeadline();
            return router.tellingEnded(tenant, new StatsReader(loop, router, tenant, deadline).read(atLeast), deadline);
        }

        @Override
        public CompletableFuture<List<TypeCount>> countTypes(TenantEntry tenant, List<String> types) {
            return policies.apply(limit).countTypes(tenant, types, true, deadline());
        }

        @Override
        public CompletableFuture<List<String>> typesPresent(TenantEntry tenant, List<String> types) {
            return policies.apply(limit)
                    .countTypes(tenant, types, false, deadline())
                    .thenApply(counts -> counts.stream()
                            .filter(TypeCount::isPresent)
                            .map(TypeCount::type)
                            .toList());
        }

        @Override
        public CompletableFuture<String> spelling(TenantEntry tenant) {
            return descriptions.spelling(tenant);
        }

        @Override
        public @Nullable String fixedSpelling(TenantEntry tenant) {
            return descriptions.fixedSpelling(tenant);
        }

        @Override
        public Upgrades upgradesOf(TenantEntry tenant) {
            return descriptions.upgradesOf(tenant);
        }

        @Override
        public CompletableFuture<Outcomes> write(TenantEntry tenant, String spelling, EventBatch batch) {
            return smallWrites.send(tenant, spelling, batch, deadline(), unawaitedMillis());
        }

        @Override
        public void writeTogether(ShardWrite write, long answerMillis) {

            beat.countWrites(write.parts());
            long patience = Math.clamp(answerMillis / 2, 0, PATIENCE_MILLIS_MAX);
            long deadline = deadline();
            long unawaited = unawaitedMillis();
            departures.add(
                    write,
                    patience,
                    left -> events.send(write, new WriteCall.Terms(left, true, false, unawaited), deadline));
        }

        @Override
        public long tenantsVersion() {
            return directory.version() + descriptions.version();
        }

        @Override
        public <R> CompletableFuture<R> read(TenantEntry tenant, Query<R> query, long atLeast) {
            directory.countLookups(tenant.id(), 1);
            long deadline = readDeadline();
            return descriptions.requireSameSpelling(
                    tenant,
                    router.tellingEnded(tenant, readers.of(tenant).read(query, atLeast, deadline), deadline),
                    Query::positionSpeltFor,
                    deadline);
        }

        @Override
        public CompletableFuture<Resolution> resolve(
                TenantEntry tenant, List<Identifier> identifiers, MemberFilter members, long atLeast) {
            if (members.listsSome()) {
                readers.of(tenant).prepareForLookups(atLeast);
            }
            if (members.listsAny()) {
                return read(tenant, Query.resolve(identifiers, members), atLeast);
            }
            directory.countLookups(tenant.id(), 1);
            long deadline = readDeadline();
            var found = descriptions.requireSameSpelling(
                    tenant,
                    router.tellingEnded(tenant, readers.of(tenant).lookUp(identifiers, atLeast, deadline), deadline),
                    Resolution::asOf,
                    deadline);
            lookupsWaited += atLeast != LATEST && !found.isDone() ? 1 : 0;
            return found;
        }

        @Override
        public @Nullable LocalReader localReader(TenantEntry tenant, String spelling) {
            TenantReader reader = readers.existing(tenant);
            return reader == null ? null : reader.upToEra(descriptions.lastEraWith(tenant, spelling));
        }

        @Override
        public CompletableFuture<@Nullable Placement> lookupPlacement(TenantEntry tenant) {
            return readers.of(tenant).lookupPlacement();
        }

        @Override
        public CompletableFuture<HistoryPage<LogEntry>> log(TenantEntry tenant, long after, int entries) {
            return new LogReader(loop, history, tenant, after, entries, readDeadline()).all();
        }

        @Override
        public CompletableFuture<HistoryPage<LogEntry>> effectiveLog(TenantEntry tenant, long after, int entries) {
            return new LogReader(loop, history, tenant, after, entries, readDeadline()).effective();
        }

        @Override
        public CompletableFuture<HistoryPage<Change>> changes(TenantEntry tenant, long after, int changes) {
            return unknownIfDeleted(tenant, history.changes(tenant, after, changes, readDeadline()));
        }

        @Override
        public CompletableFuture<Long> awaitChange(TenantEntry tenant, long seen, long waitMillis) {
            return unknownIfDeleted(tenant, changeWatch.await(tenant, seen, waitMillis));
        }

        @Override
        public CompletableFuture<HistoryStarts> historyStarts(TenantEntry tenant) {
            return history.starts(tenant, loop.millis() + FORMER_HOME_MILLIS, readDeadline());
        }

        @Override
        public CompletableFuture<ChangeSurvey.Reply> survey(ChangeSurvey survey) {
            return history.survey(survey, readDeadline());
        }

        @Override
        public CompletableFuture<Boolean> awaitNews(
                ChangeSurvey survey, FeedNews.Mark seen, long waitMillis, CompletableFuture<?> unwanted) {
            return shardWatch.await(survey, seen, waitMillis, unwanted);
        }

        @Override
        public CompletableFuture<Export> export(TenantEntry tenant) {
            return router.toLeader(tenant, Method.OPEN_EXPORT, (_, _) -> {}, readDeadline())
                    .thenApply(opened -> {
                        exports.removeIf(ExportStream::hasEnded);
                        exports.add(new ExportStream(loop, calls, groups, tenant.home(), opened));
                        return exports.getLast();
                    });
        }

        @Override
        public CompletableFuture<RecoveryProgress> recover(TenantEntry tenant, RecoveryRequest request) {
            if (request.acceptsLostErasures() && !Feature.LOST_ERASURES_CONSENT.isOnAt(directory.level())) {
                return ServiceException.failed(
                        Failure.CONFLICT, "lost erasures can be accepted only after idgraph upgrade finalize");
            }
            return recovery.recover(tenant, request, deadline());
        }

        @Override
        public CompletableFuture<SortedMap<Integer, Long>> remains(TenantEntry tenant) {
            return recovery.remains(tenant, readDeadline());
        }

        @Override
        public CompletableFuture<RemainsPage> remains(TenantEntry tenant, int shard, RemainsPage.Cursor from) {
            return directory.nodesOf(shard).isEmpty()
                    ? ServiceException.failed(Failure.NOT_FOUND, "there is no shard " + shard)
                    : recovery.remains(new Address(shard, tenant.id()), from, readDeadline());
        }

        @Override
        public CompletableFuture<List<Comparison>> compareReplicas(long id) {
            return Comparisons.ask(groups, directory.shards(), id, deadline());
        }

        @Override
        public String beginRestore(RestoreRequest request) {
            return recovery.beginRestore(request);
        }

        @Override
        public CompletableFuture<RestoreProgress> restoreProgress(String id, int after) {
            return recovery.restoreProgress(id, after, readDeadline());
        }

        @Override
        public void noteRefusal(TenantEntry tenant, Refusal refusal) {
            refusals.note(tenant, refusal);
        }

        @Override
        public CompletableFuture<List<Refusal>> refusals(TenantEntry tenant) {
            return refusals.recent(tenant);
        }

        @Override
        public CompletableFuture<RetractionPage> retractions(
                TenantEntry tenant, List<Identifier> ends, long fromKey, long atLeast) {
            long until = loop.millis() + Math.min(RetractionWalk.MILLIS_MAX, (deadline() - loop.millis()) / 2);
            return new RetractionWalk(loop, until, key -> read(tenant, Query.retractions(ends, key), atLeast))
                    .after(new RetractionPage(List.of(), fromKey));
        }

        /** A deletion wakes its tenant's followers. They hear that it is gone, unless its name has a successor. */
        private <T> CompletableFuture<T> unknownIfDeleted(TenantEntry tenant, CompletableFuture<T> read) {
            return read.exceptionallyCompose(_ -> directory.deletions().covers(tenant.id(), tenant.seed())
                    ? tenant(tenant.name()).thenCompose(_ -> read)
                    : read);
        }

        private long deadline() {
            return limit.deadline(loop, HomeRouter.CALL_MILLIS_MAX);
        }

        private long unawaitedMillis() {
            long awaited = Math.max(0, limit.millisAwaited());
            return Feature.AWAITED_WRITES.isOnAt(directory.level())
                    ? Math.max(0, Math.min(limit.millisLeft(), HomeRouter.CALL_MILLIS_MAX) - awaited)
                    : 0;
        }

        /** A late read does no harm, and a short limit must not be lost to rounding. */
        private long readDeadline() {
            return deadline() + ROUNDING_MILLIS;
        }
    }
}
