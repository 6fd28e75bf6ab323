package io.idgraph.testkit.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A profile as a read showed it. {@code members} is null when they were not asked for. */
public record ProfileView(
        String id, long version, int size, @Nullable List<String> members) {}
