package io.idgraph.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one lookup asks for beyond its client's settings.
 *
 * @param deadline how long the call may take in all, in place of the client's {@code retryFor}
 * @param atLeast a position that the answer must reflect. Any replica may then answer, as with {@link Consistency#SESSION}
 */
public record LookupOptions(
        @Nullable Duration deadline, @Nullable Long atLeast) {
    public static final LookupOptions DEFAULT = new LookupOptions(null, null);

    public LookupOptions {
        if ((deadline != null && deadline.isNegative()) || (atLeast != null && atLeast < 0)) {
            throw new IllegalArgumentException("neither a deadline nor a position can be negative");
        }
    }

    public LookupOptions withDeadline(Duration limit) {
        return new LookupOptions(limit, atLeast);
    }

    public LookupOptions withAtLeast(long position) {
        return new LookupOptions(deadline, position);
    }
}
