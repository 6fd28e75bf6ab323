package io.idgraph.backup.census;

import org.jspecify.annotations.Nullable;

/**
 * How far the archive shows that a tenant had got.
 *
 * @param position the last, or 0
 * @param doubt why more may have been archived, or null
 */
record Reach(long position, @Nullable String doubt) {
    static final Reach NONE = new Reach(0, null);
}
