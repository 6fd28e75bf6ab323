package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.ChangePage;
import io.idgraph.cluster.api.Followed;
import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.Refusal;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.backup.BackupWriter;
import io.idgraph.cluster.backup.Restorer;
import io.idgraph.cluster.history.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.read.ExportPins;
import io.idgraph.cluster.request.RequestIds;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Beat;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves clients from any node by calling the shards that hold their tenant. */
public final class Gateway implements IdentityService {
    /** Clients are promised an answer within 8 seconds. */
    static final long CALL_MILLIS_MAX = 6_500;

    private static final long FORGET_MILLIS = 10_000;
    private static final long LEARNING_MILLIS = 3_000;
    private static final int QUESTIONS_AT_ONCE = 64;

    private final Loop loop;
    private final Calls calls;
    private final Directory directory;
    private final HomeRouter router;
    private final EventSender events;

    /** At most one question is under way for each tenant, however many requests wait. */
    private final Map<Integer, CompletableFuture<String>> spellingsAsked = new HashMap<>();

    private final PolicyWriter policies;
    private final HistoryReader history;
    private final ChangeWatch changeWatch;
    private final ChangeSurvey changeSurvey;
    private final Refusals refusals;
    private final Recovery recovery;
    private final Deletion deletion;
    private final Restorer restorer;
    private final Readers readers;
    private final Map<Integer, String> fixedSpellings = new ConcurrentHashMap<>();
    private long lookupsWaited;

    public Gateway(
            Loop loop,
            Beat beat,
            Calls calls,
            GroupCalls groups,
            Directory directory,
            SliceQuestions questions,
            Shards shards,
            Restorer restorer) {
        this.restorer = restorer;
        this.loop = loop;
        this.calls = calls;
        this.directory = directory;
        router = new HomeRouter(loop, groups, directory);
        var requestIds = new RequestIds(loop, calls.localNode());
        events = new EventSender(
                beat,
                router,
                new LaneRouter(loop, router, groups),
                groups,
                requestIds,
                new RequestIds(loop, calls.localNode()));
        policies = new PolicyWriter(
                loop, directory, router, requestIds, (tenant, deadline) -> describe(tenant, LATEST, deadline));
        readers = new Readers(loop, calls, directory, router, questions, shards);
        history = new HistoryReader(loop, router, groups);
        changeWatch = new ChangeWatch(loop, router);
        changeSurvey = new ChangeSurvey(loop, router, groups);
        recovery = new Recovery(
                loop, directory, router, groups, history, (tenant, deadline) -> describe(tenant, LATEST, deadline));
        refusals = new Refusals(loop, calls, directory);
        deletion = new Deletion(loop, directory, (tenant, deadline) -> describe(tenant, LATEST, deadline));
        loop.every(FORGET_MILLIS, () -> {
            fixedSpellings.keySet().removeIf(directory::hasEnded);
            readers.forget(directory::hasEnded);
            refusals.forget(directory::hasEnded);
        });
    }

    @Override
    public CompletableFuture<TenantEntry> tenant(String name) {
        return directory.tenant(name, deadline());
    }

    @Override
    public CompletableFuture<TenantInfo> putTenant(String name, PolicyChange change, long key) {
        return policies.put(name, change, new Origin(key, labelMillis()), deadline());
    }

    @Override
    public CompletableFuture<Void> delete(TenantEntry tenant) {
        return deletion.delete(tenant);
    }

    @Override
    public CompletableFuture<TenantInfo> describe(TenantEntry tenant) {
        return describe(tenant, LATEST, deadline());
    }

    /** A replica that has identifiers has the final spelling, so the leader is needed only for an empty tenant. */
    @Override
    public CompletableFuture<String> spelling(TenantEntry tenant) {
        long deadline = deadline();
        CompletableFuture<String> earlier = spellingsAsked.get(tenant.id());
        // Unless it is final, the answer to a question that began before this call may be out of date.
        return earlier == null || fixedSpelling(tenant) != null
                ? sharedSpelling(tenant, deadline)
                : earlier.thenCompose(_ -> sharedSpelling(tenant, deadline));
    }

    /** For as many as a few seconds allow. A collector's first request would otherwise wait for hundreds of questions. */
    public CompletableFuture<?> learnSpellings(List<TenantEntry> tenants) {
        Iterator<TenantEntry> next = tenants.iterator();
        long deadline = loop.millis() + LEARNING_MILLIS;
        return Futures.all(Stream.generate(() -> learnSpellings(next, deadline))
                .limit(QUESTIONS_AT_ONCE)
                .toList());
    }

    private CompletableFuture<Void> learnSpellings(Iterator<TenantEntry> tenants, long deadline) {
        var done = new CompletableFuture<Void>();
        learnNextSpelling(tenants, deadline, done);
        return done;
    }

    private void learnNextSpelling(Iterator<TenantEntry> tenants, long deadline, CompletableFuture<Void> done) {
        if (tenants.hasNext() && loop.millis() < deadline) {
            Futures.whenDone(
                    describe(tenants.next(), 0, deadline), loop, (_, _) -> learnNextSpelling(tenants, deadline, done));
        } else {
            done.complete(null);
        }
    }

    private CompletableFuture<String> sharedSpelling(TenantEntry tenant, long deadline) {
        String fixed = fixedSpelling(tenant);
        if (fixed != null) {
            return CompletableFuture.completedFuture(fixed);
        }
        CompletableFuture<String> asked = spellingsAsked.get(tenant.id());
        if (asked == null) {
            asked = askSpelling(tenant, deadline).whenComplete((_, _) -> spellingsAsked.remove(tenant.id()));
            if (!asked.isDone()) {
                spellingsAsked.put(tenant.id(), asked);
            }
        }
        return asked.copy();
    }

    private CompletableFuture<String> askSpelling(TenantEntry tenant, long deadline) {
        CompletableFuture<TenantInfo> certain = describe(tenant, LATEST, deadline);
        Futures.onSuccess(describe(tenant, 0, deadline), info -> {
            if (info.counts().identifiers() > 0) {
                certain.complete(info);
            }
        });
        return certain.thenApply(Gateway::spellingOf);
    }

    @Override
    public @Nullable String fixedSpelling(TenantEntry tenant) {
        return fixedSpellings.get(tenant.id());
    }

    @Override
    public CompletableFuture<Outcomes> write(TenantEntry tenant, String spelling, EventBatch batch, boolean mayLinger) {
        return events.send(tenant, spelling, batch, mayLinger, deadline());
    }

    @Override
    public <R> CompletableFuture<R> read(TenantEntry tenant, Query<R> query, long atLeast, long timeoutMillis) {
        directory.countLookup(tenant.id());
        return readers.of(tenant).read(query, atLeast, deadlineWithin(timeoutMillis));
    }

    @Override
    public CompletableFuture<Resolution> resolve(
            TenantEntry tenant, List<Identifier> identifiers, boolean members, long atLeast, long timeoutMillis) {
        if (members) {
            return read(tenant, Query.resolve(identifiers, true), atLeast, timeoutMillis);
        }
        directory.countLookup(tenant.id());
        var found = readers.of(tenant).lookUp(identifiers, atLeast, deadlineWithin(timeoutMillis));
        lookupsWaited += atLeast != LATEST && !found.isDone() ? 1 : 0;
        return found;
    }

    /** How many lookups with a least position, and without members, this node could not answer by itself at once. */
    public long lookupsWaited() {
        return lookupsWaited;
    }

    @Override
    public CompletableFuture<@Nullable Placement> lookupPlacement(TenantEntry tenant) {
        return readers.of(tenant).lookupPlacement();
    }

    @Override
    public CompletableFuture<HistoryPage<LogEntry>> log(TenantEntry tenant, long after, int limit) {
        return history.log(tenant, Feed.LOG, after, limit);
    }

    @Override
    public CompletableFuture<HistoryPage<LogEntry>> effectiveLog(TenantEntry tenant, long after, int limit) {
        return history.log(tenant, Feed.EFFECTIVE, after, limit);
    }

    @Override
    public CompletableFuture<ChangePage> changes(TenantEntry tenant, long after, int limit) {
        return history.changes(tenant, readers.of(tenant).keys(), after, limit);
    }

    @Override
    public CompletableFuture<Long> awaitChange(TenantEntry tenant, long seen, long waitMillis) {
        return changeWatch.await(tenant, seen, waitMillis);
    }

    @Override
    public CompletableFuture<List<Followed>> awaitChanges(List<Followed> tenants, long waitMillis) {
        return changeSurvey.await(tenants, waitMillis);
    }

    public void endWaits() {
        changeSurvey.close();
        changeWatch.close();
    }

    @Override
    public CompletableFuture<Export> export(TenantEntry tenant) {
        return pin(tenant, ExportPins.Content.PROFILES).thenApply(opened -> new ExportStream(calls, opened));
    }

    @Override
    public CompletableFuture<Backup> backup(TenantEntry tenant) {
        return pin(tenant, ExportPins.Content.BACKUP)
                .thenApply(opened -> new BackupWriter(
                        calls, opened, tenant.seed(), loop.random().nextLong(), labelMillis()));
    }

    private CompletableFuture<ByteReader> pin(TenantEntry tenant, ExportPins.Content content) {
        return router.toLeader(tenant, Method.OPEN_EXPORT, (out, _) -> out.constant(content), deadline());
    }

    @Override
    public CompletableFuture<String> beginRestore(String name, ByteReader start, @Nullable Integer partitions) {
        return Futures.attempt(() -> restorer.begin(name, start, partitions, deadline()));
    }

    @Override
    public CompletableFuture<Boolean> continueRestore(String name, String ticket, ByteReader frame) {
        return Futures.attempt(() -> restorer.take(name, ticket, frame, deadline()));
    }

    @Override
    public CompletableFuture<Void> abandonRestore(String name, @Nullable String ticket) {
        return Futures.attempt(() -> restorer.abandon(name, ticket, deadline()));
    }

    @Override
    public CompletableFuture<RecoveryProgress> recover(TenantEntry tenant, boolean discard) {
        return recovery.advance(tenant, discard, deadline());
    }

    @Override
    public void noteRefusal(TenantEntry tenant, Refusal refusal) {
        refusals.note(tenant, refusal);
    }

    @Override
    public CompletableFuture<List<Refusal>> refusals(TenantEntry tenant) {
        return refusals.recent(tenant);
    }

    private CompletableFuture<TenantInfo> describe(TenantEntry tenant, long atLeast, long deadline) {
        return router.call(tenant, Method.DESCRIBE_TENANT, (out, _) -> out.zigzag(atLeast), atLeast, deadline)
                .thenCompose(reply -> {
                    var info = TenantInfo.read(reply);
                    if (info.counts().identifiers() > 0) {
                        fixedSpellings.put(tenant.id(), spellingOf(info));
                    }
                    return atLeast == LATEST
                            ? history.bounds(tenant, info.history(), reply).thenApply(info::with)
                            : CompletableFuture.completedFuture(info);
                });
    }

    /** For a time that no rule reads, so that a doubtful clock need not stop the call. */
    private long labelMillis() {
        try {
            return directory.nowMillis();
        } catch (ServiceException clocksDisagree) {
            return loop.wallMillis();
        }
    }

    private static String spellingOf(TenantInfo info) {
        return info.policy().spelling().code();
    }

    private long deadlineWithin(long timeoutMillis) {
        return loop.millis() + Math.min(timeoutMillis, CALL_MILLIS_MAX);
    }

    private long deadline() {
        return loop.millis() + CALL_MILLIS_MAX;
    }
}
