package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Entry;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Outcome;

/** One entry of a tenant's log, as the system shows it. */
public record LogEntry(long position, Entry entry, long receivedAt) {
    /** For one that has no time of receipt. */
    public LogEntry(long position, Entry entry) {
        this(position, entry, 0);
    }

    public Outcome applyTo(Model model) {
        return model.apply(position, entry, receivedAt);
    }
}
