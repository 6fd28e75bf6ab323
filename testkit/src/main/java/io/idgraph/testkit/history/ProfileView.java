package io.idgraph.testkit.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A profile as a read showed it. {@code members} is null when they were not asked for, and {@code formerIds} except in an export. */
public record ProfileView(
        String id,
        long version,
        int size,
        @Nullable List<String> members,
        @Nullable List<String> formerIds) {
    public ProfileView(String id, long version, int size, @Nullable List<String> members) {
        this(id, version, size, members, null);
    }
}
