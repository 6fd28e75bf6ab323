package io.idgraph.replication.checkpoint;

import io.idgraph.replication.node.NodeContext;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The peers that are catching up from this replica, and the log that they still need. Without it they would begin again
 * with another checkpoint, and never end. Only progress renews a lease, so a peer that is stuck or dead holds nothing.
 */
public final class LogLeases {
    /**
     * What one peer holds.
     *
     * @param index the peer needs the entries after it
     * @param fetchedBytes how much of checkpoints it has been sent
     */
    public record Lease(long index, long fetchedBytes, long renewedAtMillis) {}

    private final NodeContext context;
    private final Map<String, Lease> leases = new TreeMap<>();

    LogLeases(NodeContext context) {
        this.context = context;
    }

    public void renew(String node, long index, long fetchedBytes) {
        Lease last = leases.get(node);
        leases.put(node, new Lease(index, fetchedBytes + (last == null ? 0 : last.fetchedBytes()), context.now()));
    }

    public @Nullable Lease of(String node) {
        return leases.get(node);
    }

    long oldestIndex() {
        return leases.values().stream().mapToLong(Lease::index).reduce(Long.MAX_VALUE, Math::min);
    }

    void expire() {
        long oldest = context.now()
                - CheckpointServer.IDLE_SILENCES_MAX * context.settings().silenceMillis();
        leases.values().removeIf(lease -> lease.renewedAtMillis() < oldest);
    }

    public void end(String node) {
        leases.remove(node);
    }
}
