package io.idgraph.replication.replica;

import io.idgraph.replication.NotLeaderException;
import io.idgraph.replication.model.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One leader's proposals, from the call until they are applied. Only so many are in the log at a time. */
final class Proposals {
    private static final int IN_LOG_ENTRIES_MAX = 512;
    private static final long IN_LOG_BYTES_MAX = 8 << 20;
    private static final long QUEUED_BYTES_MAX = 256 << 20;
    private static final int OVERHEAD_BYTES = 128;

    private record Queued(byte[] payload, long millis, CompletableFuture<@Nullable Object> result) {}

    private record InLog(long index, int bytes, CompletableFuture<@Nullable Object> result) {}

    private final ArrayDeque<Queued> queued = new ArrayDeque<>();
    private final ArrayDeque<InLog> inLog = new ArrayDeque<>();
    private long queuedBytes;
    private long inLogBytes;

    CompletableFuture<@Nullable Object> add(byte[] payload, long nowMillis) {
        Queued proposal = new Queued(payload, nowMillis, new CompletableFuture<>());
        queued.add(proposal);
        queuedBytes += payload.length + OVERHEAD_BYTES;
        return proposal.result();
    }

    boolean isOverfull() {
        return queuedBytes > QUEUED_BYTES_MAX;
    }

    boolean isEmpty() {
        return queued.isEmpty() && inLog.isEmpty();
    }

    boolean canTake() {
        return !queued.isEmpty() && inLog.size() < IN_LOG_ENTRIES_MAX && inLogBytes < IN_LOG_BYTES_MAX;
    }

    /** When the oldest of those that can be taken came. */
    long oldestMillis() {
        return queued.getFirst().millis();
    }

    /** The entries to append after this index. */
    List<Entry> take(int term, Entry.Kind kind, long lastIndex) {
        List<Entry> entries = new ArrayList<>();
        while (canTake()) {
            Queued proposal = queued.removeFirst();
            int bytes = proposal.payload().length;
            entries.add(new Entry(term, kind, proposal.payload()));
            inLog.add(new InLog(lastIndex + entries.size(), bytes, proposal.result()));
            queuedBytes -= bytes + OVERHEAD_BYTES;
            inLogBytes += bytes;
        }
        return entries;
    }

    void applied(long index, @Nullable Object result) {
        if (!inLog.isEmpty() && inLog.getFirst().index() == index) {
            InLog proposal = inLog.removeFirst();
            inLogBytes -= proposal.bytes();
            proposal.result().complete(result);
        }
    }

    void close() {
        inLog.forEach(proposal -> proposal.result().completeExceptionally(new NotLeaderException()));
        queued.forEach(proposal -> proposal.result().completeExceptionally(new NotLeaderException()));
    }
}
