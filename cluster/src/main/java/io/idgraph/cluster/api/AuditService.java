package io.idgraph.cluster.api;

import io.idgraph.cluster.api.AuditEntry.Place;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps and lists the audit's entries. Call it on the loop unless a method says otherwise. */
public interface AuditService {
    int PAGE_MAX = 1_000;

    /** The entries after a place, and up to a time in epoch milliseconds. */
    record Search(@Nullable String tenant, Place after, long to, int limit) {}

    /**
     * Some entries, oldest first.
     *
     * @param through up to where it is complete: {@link Place#END} unless there may be more
     */
    record Page(List<AuditEntry> entries, Place through, List<String> missingNodes) {}

    /** Whether the cluster's level has it. Any thread. */
    boolean isOn();

    /** Any thread. */
    String node();

    /** The time for a new entry. Any thread. */
    long nowMillis();

    /** Completes once two nodes have synced them, or it is clear that two cannot for now. They must be of one time. */
    CompletableFuture<?> save(AuditEntry.Kind kind, List<AuditEntry> entries);

    /**
     * Adds a forbidden call to the last minute's like it. Any thread.
     *
     * @param inBrief stands for it once there are too many kinds, and must have nothing that the caller can vary
     */
    void countForbidden(AuditEntry entry, AuditEntry inBrief);

    CompletableFuture<Page> list(Search search);
}
