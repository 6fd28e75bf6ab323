package io.idgraph.checks.recorded;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.model.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** One tenant's calls, what it showed once all was quiet, and what has been found wrong with them. */
final class Recording {
    final JsonNode head;
    final List<Exchange> exchanges = new ArrayList<>();
    final NavigableMap<Long, LogEntry> log = new TreeMap<>();
    final NavigableMap<Long, JsonNode> policies = new TreeMap<>();
    final List<Change<String>> changes = new ArrayList<>();
    final History history = new History();
    final Violations violations = new Violations();

    private final Map<String, Long> counts;

    /** @param counts how often each kind of thing was looked at, so that an empty run cannot pass */
    Recording(JsonNode head, Map<String, Long> counts) {
        this.head = head;
        this.counts = counts;
    }

    String tenant() {
        return head.required("tenant").asText();
    }

    long end() {
        return log.isEmpty() ? 0 : log.lastKey();
    }

    void require(Promise promise, boolean holds, Supplier<String> description) {
        if (!holds) {
            violations.add(promise, description.get());
        }
    }

    void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }
}
