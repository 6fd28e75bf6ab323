package io.idgraph.cluster.api;

import io.idgraph.cluster.history.FeedNews;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.sweep.TypeCount;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Everything a client can do with a tenant, through any node. Call it on the loop unless a method says otherwise.
 * Futures complete on the loop within 8 seconds; {@code ServiceException.of} classifies their failures.
 */
public interface IdentityService {
    /** In place of a least position: reflect every event acknowledged, and read answered, before the call. */
    long LATEST = -1;

    /** The same service for the steps of one request, which send nothing once its time is over. Any thread. */
    IdentityService within(TimeLimit limit);

    /** As this node knows it, so it may have been deleted. */
    CompletableFuture<TenantEntry> tenant(String name);

    /** Completes once this node knows of every tenant that was made or deleted before the call. */
    CompletableFuture<Void> refreshTenants();

    /** Creates the tenant if it is new. */
    CompletableFuture<TenantInfo> putTenant(String name, PolicyChange change);

    /** The same for a caller who may not create one, nor change a later tenant of this name. */
    CompletableFuture<TenantInfo> changePolicy(TenantEntry tenant, PolicyChange change);

    /** Ends the tenant for good, and revokes its keys. Gives the nodes that have not confirmed that. */
    CompletableFuture<List<String>> deleteTenant(TenantEntry tenant);

    /** The same for the one that this node knows by the name. */
    default CompletableFuture<List<String>> deleteTenant(String name) {
        return tenant(name).thenCompose(this::deleteTenant);
    }

    CompletableFuture<TenantInfo> describe(TenantEntry tenant);

    /**
     * Reads the whole tenant, unless a recent count is at the least position. Fails as overloaded while the count goes
     * on, and names the position with which a later call joins it. It needs level 3.
     */
    CompletableFuture<TenantStats> stats(TenantEntry tenant, long atLeast);

    /** Reads the whole tenant. Fails as overloaded while the count goes on, which a later call then joins. */
    CompletableFuture<List<TypeCount>> countTypes(TenantEntry tenant, List<String> types);

    /** Those of these types of which the tenant has an identifier. It takes as long, but changes nothing. It needs level 3. */
    CompletableFuture<List<String>> typesPresent(TenantEntry tenant, List<String> types);

    /** The code of the {@code Spelling} to normalise identifiers with. */
    CompletableFuture<String> spelling(TenantEntry tenant);

    /** The same if this node knows that it can no longer change, or else null. Any thread. */
    @Nullable
    String fixedSpelling(TenantEntry tenant);

    /** For a caller that has the spelling. Any thread. */
    Upgrades upgradesOf(TenantEntry tenant);

    /** Rises just after a tenant's entry, fixed spelling or upgrades have changed, as this node knows them. Any thread. */
    long tenantsVersion();

    /** Saves a batch of at least one event, which was normalised with the given spelling. */
    CompletableFuture<Outcomes> write(TenantEntry tenant, String spelling, EventBatch batch);

    /**
     * Sends the parts of a collector's request that are for one shard, and ends each. A slow part does not keep the
     * others from ending within the time given.
     */
    void writeTogether(ShardWrite write, long answerMillis);

    <R> CompletableFuture<R> read(TenantEntry tenant, Query<R> query, long atLeast);

    /** {@link Query#resolve} by the shortest way. It is done on return if this node could answer by itself. */
    CompletableFuture<Resolution> resolve(
            TenantEntry tenant, List<Identifier> identifiers, MemberFilter members, long atLeast);

    default CompletableFuture<Resolution> resolve(
            TenantEntry tenant, List<Identifier> identifiers, boolean members, long atLeast) {
        return resolve(tenant, identifiers, MemberFilter.of(members), atLeast);
    }

    /** For identifiers that have the {@link #fixedSpelling}. Null until the tenant has been read through this node. Any thread. */
    @Nullable
    LocalReader localReader(TenantEntry tenant, String spelling);

    /** Which shards have a spread tenant's lookup entries, as this node last heard, or null. Never fails. */
    CompletableFuture<@Nullable Placement> lookupPlacement(TenantEntry tenant);

    /** Up to {@code limit} entries. Empty only at the end. */
    CompletableFuture<HistoryPage<LogEntry>> log(TenantEntry tenant, long after, int limit);

    /** Only the entries that did more than raise marks. Empty only at the end. The page has no digests. */
    CompletableFuture<HistoryPage<LogEntry>> effectiveLog(TenantEntry tenant, long after, int limit);

    /** Empty only at the end. The limit never cuts a position in two. */
    CompletableFuture<HistoryPage<Change>> changes(TenantEntry tenant, long after, int limit);

    /**
     * For a caller that has just found no changes. Gives a position beyond {@code seen} once there may be some, and
     * {@code seen} if the time is over. If the caller then finds none again, it waits for that later position.
     */
    CompletableFuture<Long> awaitChange(TenantEntry tenant, long seen, long waitMillis);

    /** It leaves out what lies with a former home that does not answer. */
    CompletableFuture<HistoryStarts> historyStarts(TenantEntry tenant);

    /** Reads the changes of many tenants of one shard in one call. */
    CompletableFuture<ChangeSurvey.Reply> survey(ChangeSurvey survey);

    /**
     * For a survey that found nothing. Gives true once it is worth repeating, and false if the time is over or the node stops.
     *
     * @param unwanted ends the wait, if it is completed on the loop
     */
    CompletableFuture<Boolean> awaitNews(
            ChangeSurvey survey, FeedNews.Mark seen, long waitMillis, CompletableFuture<?> unwanted);

    CompletableFuture<Export> export(TenantEntry tenant);

    /** Begins to rebuild a tenant that is set aside, unless that is under way. Repeat it until it is done. */
    CompletableFuture<RecoveryProgress> recover(TenantEntry tenant, RecoveryRequest request);

    /** The shards that have records of a tenant that is set aside, each with the position that it had reached. */
    CompletableFuture<SortedMap<Integer, Long>> remains(TenantEntry tenant);

    CompletableFuture<RemainsPage> remains(TenantEntry tenant, int shard, RemainsPage.Cursor from);

    /** Compares every shard's replicas. Repeat it with the same ID until none is running. */
    CompletableFuture<List<Comparison>> compareReplicas(long id);

    /** Gives its ID. It runs on this node until it ends, or nobody has asked after it for a minute. */
    String beginRestore(RestoreRequest request);

    /** Of one that runs on any node, without the first {@code after} results. */
    CompletableFuture<RestoreProgress> restoreProgress(String id, int after);

    /** Keeps a refusal for the operator to see, in memory and as far as there is room. */
    void noteRefusal(TenantEntry tenant, Refusal refusal);

    /** The most recent, newest first. */
    CompletableFuture<List<Refusal>> refusals(TenantEntry tenant);

    /** As many of their retracted pairs as a short search finds, from 0 or a page's next key. Since level 2. */
    CompletableFuture<RetractionPage> retractions(
            TenantEntry tenant, List<Identifier> ends, long fromKey, long atLeast);

    /** Every profile at one prefix. It holds memory on other nodes until it is closed or has lain idle. */
    interface Export {
        long asOf();

        /** That of the changes at {@link #asOf}. */
        long changesDigest();

        /**
         * The next profiles, perhaps none, or null after the last. One call at a time. A giant comes again and again, with
         * more of its members, until there are as many as its size.
         */
        CompletableFuture<@Nullable List<ProfileView>> next();

        void close();
    }
}
