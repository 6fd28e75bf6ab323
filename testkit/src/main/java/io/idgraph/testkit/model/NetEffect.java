package io.idgraph.testkit.model;

import io.idgraph.testkit.model.Change.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * Notes where identifiers were before one event, to sum the event up as changes. An event merges or cuts, never both.
 */
final class NetEffect {
    private static final long NO_ID = 0;

    private final Map<String, Long> formerIds = new LinkedHashMap<>();
    private final Map<String, String> replacedHashes = new HashMap<>();
    private long firstNewId = Long.MAX_VALUE;
    private final List<Change<Long>> cuts = new ArrayList<>();

    void created(String identifier, long id) {
        formerIds.put(identifier, NO_ID);
        firstNewId = Math.min(firstNewId, id);
    }

    void respelt(String hash, String address, long id) {
        formerIds.put(address, id);
        replacedHashes.put(address, hash);
    }

    void mergedAway(List<String> members, long formerId) {
        members.forEach(member -> formerIds.putIfAbsent(member, formerId));
    }

    void cut(Change<Long> change) {
        cuts.add(change);
    }

    List<Change<Long>> changes(long position, ToLongFunction<String> currentId) {
        var movedByLastingId = new TreeMap<Long, Map<String, Long>>();
        for (String identifier : formerIds.keySet()) {
            long id = currentId.applyAsLong(identifier);
            movedByLastingId.computeIfAbsent(id, _ -> new HashMap<>()).put(identifier, id);
        }
        var changes = new ArrayList<>(cuts);
        movedByLastingId.forEach((id, moved) -> changes.add(change(position, id, moved)));
        return changes;
    }

    private Change<Long> change(long position, long lastingId, Map<String, Long> moved) {
        var from = new TreeSet<Long>();
        moved.keySet().forEach(identifier -> from.add(formerIds.getOrDefault(identifier, NO_ID)));
        from.remove(NO_ID);
        if (lastingId < firstNewId) {
            from.add(lastingId);
        }

        var removed = new TreeSet<String>();
        replacedHashes.forEach((address, hash) -> {
            if (moved.containsKey(address)) {
                removed.add(hash);
            }
        });
        return new Change<>(position, kind(from.size()), from, Set.of(lastingId), moved, removed);
    }

    private static Kind kind(int profilesBefore) {
        return switch (profilesBefore) {
            case 0 -> Kind.CREATED;
            case 1 -> Kind.GROWN;
            default -> Kind.MERGED;
        };
    }
}
