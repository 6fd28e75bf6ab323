package io.idgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * What a recovery has brought back.
 *
 * @param logEnd the last position of the old log that the tenant has
 * @param keptAs the name that the old records now have, if they held more than that
 * @param resendErasuresFrom as in {@link Restore.Result}
 */
public record Recovered(
        long logEnd, @Nullable String keptAs, @Nullable Long resendErasuresFrom) {}
