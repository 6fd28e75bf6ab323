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
 * Notes where identifiers were before one event, to sum the event up as changes. An event merges or splits, never both.
 */
final class NetEffect {
    private static final long NO_ID = 0;

    private final Map<String, Long> formerIds = new LinkedHashMap<>();
    private final Map<String, String> replacedHashes = new HashMap<>();
    private long firstNewId = Long.MAX_VALUE;
    private boolean split;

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

    void splitOff(Set<String> members, long formerId) {
        members.forEach(member -> formerIds.put(member, formerId));
        split = true;
    }

    List<Change<Long>> changes(long position, ToLongFunction<String> currentId) {
        // The ID that lasts through a change is the old one in a split and the resulting one otherwise.
        var movedByLastingId = new TreeMap<Long, Map<String, Long>>();
        formerIds.forEach((identifier, formerId) -> {
            long id = currentId.applyAsLong(identifier);
            movedByLastingId
                    .computeIfAbsent(split ? formerId : id, _ -> new HashMap<>())
                    .put(identifier, id);
        });
        var changes = new ArrayList<Change<Long>>();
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
        var to = new TreeSet<>(moved.values());
        to.add(lastingId);
        var removed = new TreeSet<String>();
        replacedHashes.forEach((address, hash) -> {
            if (moved.containsKey(address)) {
                removed.add(hash);
            }
        });
        return new Change<>(position, kind(from.size()), from, to, moved, removed);
    }

    private Kind kind(int profilesBefore) {
        if (split) {
            return Kind.SPLIT;
        }
        return switch (profilesBefore) {
            case 0 -> Kind.CREATED;
            case 1 -> Kind.GROWN;
            default -> Kind.MERGED;
        };
    }
}
