package io.idgraph.backup.archive;

import io.idgraph.control.api.Feature;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps an upload that is held up from bringing back purged values. The writer opens a draft, confirms that it may still
 * store those values, and publishes the draft. A pruner that begins after the confirmation finds the draft or the object,
 * and can abort the one as it deletes the other.
 *
 * @param hasDraft without one, nothing can stop the upload once it is confirmed
 * @param confirmation fails if a pruner may have passed the values by now
 */
public record Fence(boolean hasDraft, Supplier<CompletableFuture<?>> confirmation) {
    /** For an object without identifiers, or in a place that nothing prunes. */
    public static final Fence NONE = new Fence(false, () -> CompletableFuture.completedFuture(null));

    public static Fence at(int level, Supplier<CompletableFuture<?>> confirmation) {
        return new Fence(Feature.FENCED_UPLOADS.isOnAt(level), confirmation);
    }
}
