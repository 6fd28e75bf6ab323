package io.idgraph.simulator.traffic;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.profile.Marks;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Holds a tenant's sweeps against its policies. The checker takes their entries as given. */
public final class Expiries {
    public static final List<String> TYPES = List.of("cookie", "device", "phone", "crm", "account");

    private final SortedMap<Long, LogEntry> entries = new TreeMap<>();

    void see(LogEntry entry) {
        if (!(entry instanceof LogEntry.OfEvent(var _, var event, var _, var _)) || event.op() == Op.EXPIRE) {
            entries.put(entry.position(), entry);
        }
    }

    /** The first entry that expires a type for which the policy before it has no days. */
    public @Nullable LogEntry firstUnasked() {
        Map<String, Integer> days = Map.of();
        for (LogEntry entry : entries.values()) {
            if (entry instanceof LogEntry.OfPolicy change) {
                days = change.policy().expireAfterDays();
            } else if (!days.containsKey(((LogEntry.OfEvent) entry).event().id())) {
                return entry;
            }
        }
        return null;
    }

    /** Those of the entries that follow the last change of expiry. */
    public Map<String, Long> horizonsUnderLastPolicy() {
        Map<String, Integer> days = Map.of();
        Map<String, Long> horizons = new TreeMap<>();
        for (LogEntry entry : entries.values()) {
            if (entry instanceof LogEntry.OfEvent(var _, var expiry, var _, var _)) {
                if (expiry.ts() > Marks.FIRST_DATE) {
                    horizons.merge(String.valueOf(expiry.id()), expiry.ts(), Math::min);
                }
            } else if (entry instanceof LogEntry.OfPolicy change
                    && !days.equals(change.policy().expireAfterDays())) {
                days = change.policy().expireAfterDays();
                horizons.clear();
            }
        }
        return horizons;
    }
}
