package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Change;
import java.util.List;

/** One answer of the change feed. It must hold every change from {@code after} up to {@code asOf}. */
public record ChangePage(long after, List<Change<String>> changes, long asOf) {
    public ChangePage(long after, List<Change<String>> changes) {
        this(after, changes, changes.isEmpty() ? after : changes.getLast().position());
    }
}
