package io.idgraph.cluster.admission;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Counts the identifiers that a batch would add to its tenant, a few in each task. */
final class NewIdentifiers {
    private static final int IDENTIFIERS_PER_TASK = 256;

    private final Loop loop;
    private final EventCursor event;
    private final Function<List<Identifier>, CompletableFuture<Resolution>> lookUp;
    private final Set<Identifier> seen = new HashSet<>();
    private long count;

    NewIdentifiers(Loop loop, EventBatch batch, Function<List<Identifier>, CompletableFuture<Resolution>> lookUp) {
        this.loop = loop;
        this.lookUp = lookUp;
        event = batch.cursor();
    }

    CompletableFuture<Boolean> fitIn(long room) {
        List<Identifier> named = new ArrayList<>();
        while (count <= room && named.size() < IDENTIFIERS_PER_TASK && event.next()) {
            boolean creates = event.op() == Op.LINK || event.op() == Op.RELEASE;
            for (int i = 0; creates && i < event.identifierCount(); i++) {
                named.add(event.identifier(i));
            }
        }
        if (named.isEmpty()) {
            return CompletableFuture.completedFuture(count <= room);
        }
        named.removeIf(identifier -> !seen.add(identifier));
        return countUnknown(named).thenCompose(_ -> Futures.sleep(loop, 0)).thenCompose(_ -> fitIn(room));
    }

    private CompletableFuture<Void> countUnknown(List<Identifier> named) {
        if (named.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.attempt(() -> lookUp.apply(named))
                // Nothing is saved yet, so the writer can just ask again.
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(ServiceException.tryOtherNode()))
                .thenAccept(found -> count +=
                        found.profiles().stream().filter(Objects::isNull).count());
    }
}
