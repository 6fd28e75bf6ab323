package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Entry;

/** One entry of a tenant's log, as the system shows it. */
public record LogEntry(long position, Entry entry) {}
