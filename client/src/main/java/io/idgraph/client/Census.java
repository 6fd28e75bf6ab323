package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the censuses after losses and restores have found.
 *
 * @param open whether tenants are waiting for one
 * @param lastEnded the number of the last that has ended, or 0
 */
public record Census(boolean open, int lastEnded, boolean keysSuspended, List<Finding> tenants) {
    /**
     * A tenant's latest verdict.
     *
     * @param position the last that was kept
     * @param furthest the highest that any shard or the archive had
     * @param setAside why the tenant was set aside, or null if it was sound
     */
    public record Finding(
            String name,
            int census,
            long position,
            long furthest,
            @Nullable String setAside) {}
}
