package io.idgraph.control.node;

import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks for new tenants, one call at a time with all the names that have gathered. Each reply carries every change that
 * the call's sender lacked, so a call for each tenant would cost the leader the square of a burst.
 */
final class TenantCreations {
    private final Loop loop;
    private final ControlLink link;
    private final CatalogCopy copy;
    private @Nullable Batch waiting;
    private boolean calling;

    private static final class Batch {
        final Map<String, Long> deadlinesByName = new LinkedHashMap<>();
        final CompletableFuture<ByteReader> reply = new CompletableFuture<>();
    }

    TenantCreations(Loop loop, ControlLink link, CatalogCopy copy) {
        this.loop = loop;
        this.link = link;
        this.copy = copy;
    }

    /** A failure may be another name's, so the caller should look for its tenant either way. */
    CompletableFuture<?> create(String name, long deadline) {
        Batch batch = waiting == null ? new Batch() : waiting;
        waiting = batch;
        batch.deadlinesByName.merge(name, deadline, Math::max);
        if (!calling) {
            sendWaiting();
        }
        return link.await(batch.reply, deadline);
    }

    private CompletableFuture<ByteReader> ask(Collection<String> names, long deadline) {
        return link.askLeader(ControlRequest.ENSURE_TENANTS, out -> out.strings(names), deadline);
    }

    private void sendWaiting() {
        Batch batch = waiting;
        waiting = null;
        if (batch != null) {
            batch.deadlinesByName.values().removeIf(deadline -> deadline <= loop.millis());
        }
        calling = batch != null && !batch.deadlinesByName.isEmpty();
        if (batch != null && calling) {
            CompletableFuture<ByteReader> reply =
                    ask(batch.deadlinesByName.keySet(), Collections.min(batch.deadlinesByName.values()));
            // The rest caps a cluster of any size near 2,000 such calls a second.
            Futures.whenDone(
                    reply, (_, _) -> loop.schedule(copy.catalog().nodes().size() / 2, this::sendWaiting));
            Futures.forward(reply, batch.reply);
        }
    }
}
