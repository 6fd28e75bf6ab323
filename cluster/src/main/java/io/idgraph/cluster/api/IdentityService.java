package io.idgraph.cluster.api;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Everything a client can do with a tenant, through any node. Call it on the loop unless a method says otherwise.
 * Futures complete on the loop within 8 seconds; {@code ServiceException.of} classifies their failures.
 */
public interface IdentityService {
    /** In place of a least position: reflect every event acknowledged, and read answered, before the call. */
    long LATEST = -1;

    CompletableFuture<TenantEntry> tenant(String name);

    /** Creates the tenant if it is new. */
    CompletableFuture<TenantInfo> putTenant(String name, PolicyChange change, long key);

    /** The key is as an {@link Origin} names it. */
    default CompletableFuture<TenantInfo> putTenant(String name, PolicyChange change) {
        return putTenant(name, change, Origin.SYSTEM);
    }

    /** Ends the tenant and revokes its keys. Its memory and disk are freed soon after. */
    CompletableFuture<Void> delete(TenantEntry tenant);

    CompletableFuture<TenantInfo> describe(TenantEntry tenant);

    /** The code of the {@code Spelling} to normalise identifiers with. */
    CompletableFuture<String> spelling(TenantEntry tenant);

    /** The same if this node knows that it can no longer change, or else null. Any thread. */
    @Nullable
    String fixedSpelling(TenantEntry tenant);

    /** Saves a batch of at least one event, which was normalised with the given spelling. */
    default CompletableFuture<Outcomes> write(TenantEntry tenant, String spelling, EventBatch batch) {
        return write(tenant, spelling, batch, false);
    }

    /** A part of a collector's request may wait for other collectors' parts; see {@code Linger}. */
    CompletableFuture<Outcomes> write(TenantEntry tenant, String spelling, EventBatch batch, boolean mayLinger);

    default <R> CompletableFuture<R> read(TenantEntry tenant, Query<R> query, long atLeast) {
        return read(tenant, query, atLeast, Long.MAX_VALUE);
    }

    /** Work stops soon after the timeout, but the future may complete later. */
    <R> CompletableFuture<R> read(TenantEntry tenant, Query<R> query, long atLeast, long timeoutMillis);

    /** {@link Query#resolve} by the shortest way. It is done on return if this node could answer by itself. */
    CompletableFuture<Resolution> resolve(
            TenantEntry tenant, List<Identifier> identifiers, boolean members, long atLeast, long timeoutMillis);

    /** Which shards have a spread tenant's lookup entries, as this node last heard, or null. Never fails. */
    CompletableFuture<@Nullable Placement> lookupPlacement(TenantEntry tenant);

    /** Up to {@code limit} entries. Empty only at the end. */
    CompletableFuture<HistoryPage<LogEntry>> log(TenantEntry tenant, long after, int limit);

    /** The same, of only the entries that did more than raise marks. */
    CompletableFuture<HistoryPage<LogEntry>> effectiveLog(TenantEntry tenant, long after, int limit);

    /** Empty only at the end. The limit never cuts a position in two. */
    CompletableFuture<ChangePage> changes(TenantEntry tenant, long after, int limit);

    /**
     * For a caller that has just found no changes. Gives a position beyond {@code seen} once there may be some, and
     * {@code seen} if the time is over. If the caller then finds none again, it waits for that later position.
     */
    CompletableFuture<Long> awaitChange(TenantEntry tenant, long seen, long waitMillis);

    /** Gives the tenants back, in order, once some are not quiet or the time is over. It never fails. */
    CompletableFuture<List<Followed>> awaitChanges(List<Followed> tenants, long waitMillis);

    CompletableFuture<Export> export(TenantEntry tenant);

    CompletableFuture<Backup> backup(TenantEntry tenant);

    /**
     * Takes a backup's file up to the end of its first frame, and gives the ticket for the other frames.
     *
     * @param partitions null for as many as the tenant had
     */
    CompletableFuture<String> beginRestore(String name, ByteReader start, @Nullable Integer partitions);

    /** Takes the next frame, or one again. Completes with whether the tenant is now whole and has its name. */
    CompletableFuture<Boolean> continueRestore(String name, String ticket, ByteReader frame);

    /** Frees an unfinished restore under this name: the ticket's, or without one whichever there is. */
    CompletableFuture<Void> abandonRestore(String name, @Nullable String ticket);

    /** Rebuilds a tenant that is set aside from its log, or with {@code discard} empties it. Repeat it until it is done. */
    CompletableFuture<RecoveryProgress> recover(TenantEntry tenant, boolean discard);

    /** Keeps a refusal for the operator to see, in memory and as far as there is room. */
    void noteRefusal(TenantEntry tenant, Refusal refusal);

    /** The most recent, newest first. */
    CompletableFuture<List<Refusal>> refusals(TenantEntry tenant);

    /** All that the rules remember at one prefix, as a file. Like an export, it holds memory on other nodes. */
    interface Backup {
        int FRAME_BYTES_MAX = 32 << 20;

        /** The file up to the end of its next frame, or empty after the last. One call at a time. */
        CompletableFuture<Optional<ByteWriter>> next();

        void close();
    }

    /** Every profile at one prefix. It holds memory on other nodes until it is closed or has lain idle. */
    interface Export {
        long asOf();

        /**
         * The next profiles, perhaps none, or null after the last. One call at a time. A giant comes again and again, with
         * more of its members, until there are as many as its size.
         */
        CompletableFuture<@Nullable List<ProfileView>> next();

        void close();
    }
}
