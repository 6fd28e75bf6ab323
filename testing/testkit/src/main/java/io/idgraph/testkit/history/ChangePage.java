package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Change;
import java.util.List;

/** One answer of the change feed. It must hold every change from {@code after} up to its last. */
public record ChangePage(long after, List<Change<String>> changes) {}
