package io.idgraph.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The unlinks that undo a range of a tenant's log. Planning them reads the log and changes nothing. */
public final class Revert {
    private final LogRange range;

    // Each pair with the position that held or linked it.
    private final Map<List<String>, Long> held = new LinkedHashMap<>();
    private final Map<List<String>, Long> linked = new LinkedHashMap<>();

    private final Set<List<String>> spared = new HashSet<>();
    private final Set<String> blocked = new LinkedHashSet<>();
    private final Set<String> parted = new HashSet<>();
    private long entries;

    /** As {@link Tenant#effectiveLog}. */
    public interface EffectiveLog {
        List<LogEntry> page(long after, int limit);
    }

    private Revert(LogRange range) {
        this.range = range;
    }

    /** {@link Tenant#planRevert} for a log from elsewhere, which is whole between the two positions. */
    public static Revert plan(LogRange range, EffectiveLog log, long keptFrom, long end) {
        var revert = new Revert(range);
        new RangeReader(log, keptFrom, end).read(range, revert::take);
        return revert;
    }

    /** Held pairs come first, since a split has them tried again. Sending one twice changes nothing. */
    public List<Event> unlinks() {
        var newestFirst = new ArrayList<>(linked.entrySet());
        Collections.reverse(newestFirst);
        return Stream.concat(held.entrySet().stream(), newestFirst.stream())
                .map(pair ->
                        Event.unlink("revert-" + pair.getValue(), pair.getKey().toArray(String[]::new)))
                .toList();
    }

    public int heldPairs() {
        return held.size();
    }

    public int linkedPairs() {
        return linked.size();
    }

    /** How many pairs stay, because the range only linked again what a block or a repair had taken apart. */
    public int sparedPairs() {
        return spared.size();
    }

    /** How many effective entries the range has. None may mean a mistyped key ID or time zone. */
    public long entries() {
        return entries;
    }

    /** The identifiers that anybody blocked in the range. Unlinks leave a block in force. */
    public Set<String> blocked() {
        return Collections.unmodifiableSet(blocked);
    }

    private void take(LogEntry entry) {
        if (entry.op().equals("block")) {
            blocked.addAll(entry.identifiers());
        } else if (entry.op().equals("part")) {
            parted.addAll(entry.identifiers());
        }
        if (range.keyId() != null && !range.keyId().equals(entry.keyId())) {
            return;
        }
        entries++;
        for (List<String> pair : entry.held()) {
            linked.remove(pair);
            held.put(pair, entry.position());
        }
        for (List<String> pair : entry.linked()) {
            boolean isOwn = held.remove(pair) != null || linked.containsKey(pair);
            if (isOwn || !mayRestore(entry, pair)) {
                linked.put(pair, entry.position());
            } else {
                spared.add(pair);
            }
        }
    }

    /** The log does not say which of an identifier's pairs a part has held. */
    private boolean mayRestore(LogEntry entry, List<String> pair) {
        return entry.wereCut().contains(pair)
                || (entry.wereHeld().contains(pair) && pair.stream().anyMatch(parted::contains));
    }
}
