package io.idgraph.cluster.api;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Default lookups, of any tenants, that one thread has gathered. They go to each loop in one task, and so share the rounds in
 * which leaders prove themselves. Each comes back with a reader of this node's tables that is linearizable for it, since
 * its proof began after the lookup did. No clock is involved.
 */
public final class ReadBarrier {
    private final Map<Loop, List<Ticket>> byLoop = new LinkedHashMap<>();
    private final AtomicInteger unsettled = new AtomicInteger();
    private boolean hasBegun;

    /** One lookup's place. It settles by itself, so a slow tenant holds up no other. Any thread may read it. */
    public static final class Ticket {
        private final Supplier<CompletableFuture<@Nullable LocalReader>> proof;
        private @Nullable LocalReader proven;
        private volatile boolean isSettled;

        private Ticket(Supplier<CompletableFuture<@Nullable LocalReader>> proof) {
            this.proof = proof;
        }

        public boolean isSettled() {
            return isSettled;
        }

        /** Good only for the identifiers that joined. Null until it has settled, and if there is no proof. */
        public @Nullable LocalReader proven() {
            return isSettled ? proven : null;
        }
    }

    /** The proof is begun on that loop, and may fail. */
    public Ticket add(Loop loop, Supplier<CompletableFuture<@Nullable LocalReader>> proof) {
        if (hasBegun) {
            throw new IllegalStateException("a barrier proves nothing about a lookup that came after it began");
        }
        var ticket = new Ticket(proof);
        byLoop.computeIfAbsent(loop, _ -> new ArrayList<>()).add(ticket);
        unsettled.setPlain(unsettled.getPlain() + 1);
        return ticket;
    }

    /** The task runs on whichever loop settles the last ticket. */
    public void begin(Runnable whenAllSettled) {
        hasBegun = true;
        byLoop.forEach((loop, tickets) -> loop.executeFirst(() -> {
            for (Ticket ticket : tickets) {
                Futures.whenDone(Futures.attempt(ticket.proof), (proven, _) -> {
                    ticket.proven = proven;
                    ticket.isSettled = true;
                    if (unsettled.decrementAndGet() == 0) {
                        whenAllSettled.run();
                    }
                });
            }
        }));
    }
}
