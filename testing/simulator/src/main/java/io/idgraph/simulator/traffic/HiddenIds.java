package io.idgraph.simulator.traffic;

import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A link that names an erased value is logged with a hash of its ID, which only the tenant's seed can match with what was sent. */
final class HiddenIds {
    private final List<String> unhashed = new ArrayList<>();
    private final Map<String, String> byHash = new HashMap<>();

    void note(List<Event> sent) {
        sent.stream().map(Event::id).filter(Objects::nonNull).forEach(unhashed::add);
    }

    LogEntry revealed(LogEntry logged, long seed) {
        if (!(logged.entry() instanceof Event link)
                || link.op() != Op.LINK
                || !String.valueOf(link.id()).startsWith(Fingerprint.PREFIX)) {
            return logged;
        }
        var keys = new Keys(seed);
        unhashed.forEach(id -> byHash.put(Fingerprint.ofText(keys, id).toString(), id));
        unhashed.clear();
        return new LogEntry(
                logged.position(), link.with(byHash.getOrDefault(link.id(), link.id()), link.identifiers()));
    }
}
