package io.idgraph.cluster.api;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one loop may still let through of a tenant's events, or of its lookups. Any thread. */
public interface Allowance {
    record Denial(String message, int retrySeconds) {}

    /** Gives null once the amount is spent. It may have to ask another node, and then completes on the loop. */
    CompletableFuture<@Nullable Denial> take(int amount);

    /** Whether the amount is at hand, for a caller that cannot wait. That one calls {@link #spend} if it goes ahead. */
    boolean has(int amount);

    void spend(int amount);

    /** Null unless something has just been denied, so that more is not worth parsing. */
    @Nullable
    Denial standingDenial();

    /** Denies everything for a moment, as the tenant's home has just done. */
    void pause(String message);
}
