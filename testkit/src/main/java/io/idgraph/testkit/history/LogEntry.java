package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Entry;
import io.idgraph.testkit.model.NewPairs;
import org.jspecify.annotations.Nullable;

/** One entry of a tenant's log, as the system shows it. {@code newPairs} is null where it does not say. */
public record LogEntry(long position, Entry entry, @Nullable NewPairs newPairs) {
    public LogEntry(long position, Entry entry) {
        this(position, entry, null);
    }
}
