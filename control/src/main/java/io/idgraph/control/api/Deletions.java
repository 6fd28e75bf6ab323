package io.idgraph.control.api;

import io.idgraph.rpc.CallOrder;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The deleted tenants, as this node's copy of the directory has them. */
public interface Deletions {
    /** Oldest first. */
    Collection<Deletion> all();

    boolean covers(int tenant, long seed);

    boolean coversLineage(long lineage);

    /** The highest of the deleted tenants that had this name, or 0. */
    int eraOf(String name);

    /** The {@code lost-ID} tenants that hold this one's records from before a recovery. They are deleted with it. */
    List<TenantEntry> keptCopiesOf(int tenant);

    /** Ends the tenants and revokes their keys. It may be repeated. Gives the nodes that have not confirmed it. */
    CompletableFuture<List<String>> commit(List<Deletion> deletions, long deadline);

    /** The same for a client's call, whose date is kept for a while. */
    CompletableFuture<List<String>> commit(Deletion deletion, long sentAt, long deadline);

    /** When that tenant's deletion was sent, or 0 if that is not kept. */
    long sentAt(int tenant);

    /** The same for the last deletion of the name. */
    long lastSentAt(String name);

    /** Whether that was sent later than this. */
    default boolean hasOvertaken(String name, long sentAt) {
        return CallOrder.isOvertaken(sentAt, lastSentAt(name));
    }
}
