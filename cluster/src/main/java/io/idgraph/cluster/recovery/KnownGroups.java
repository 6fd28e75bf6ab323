package io.idgraph.cluster.recovery;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Change;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which identifiers are known to have shared a profile in a salvaged tenant: by the stand-in's profiles, by a page of
 * events that has yet to run there, and by the old changes.
 */
final class KnownGroups {
    private final SalvagedLog made;
    /** Each leads towards the identifier that stands for its group. */
    private final Map<Identifier, Identifier> joined = new HashMap<>();

    private final Map<Long, Identifier> firstSeenByProfile = new HashMap<>();
    private final Set<Identifier> beingCut = new HashSet<>();

    KnownGroups(SalvagedLog made) {
        this.made = made;
    }

    /** Parts an event's identifiers by the profiles that it left them in. Those of which that is unknown stay apart. */
    Collection<List<Identifier>> after(List<Identifier> named, List<Change> changes) {
        Map<Identifier, String> moved = new HashMap<>();
        changes.forEach(change -> change.moved().forEach((identifier, id) -> moved.put(identifier.canonical(), id)));
        Map<String, List<Identifier>> byNewId = new LinkedHashMap<>();
        Map<Identifier, List<Identifier>> unmoved = new LinkedHashMap<>();
        for (Identifier identifier : named) {
            String id = moved.get(identifier.canonical());
            (id == null
                            ? unmoved.computeIfAbsent(groupOf(identifier), _ -> new ArrayList<>())
                            : byNewId.computeIfAbsent(id, _ -> new ArrayList<>()))
                    .add(identifier);
        }
        // A profile that kept its ID and gained members has one of the others, unless it only learned an address.
        List<Change> gains = changes.stream()
                .filter(change -> !change.from().isEmpty() && change.removed().isEmpty())
                .toList();
        List<List<Identifier>> groups = new ArrayList<>(unmoved.values());
        if (gains.size() == 1 && groups.size() == 1) {
            byNewId.computeIfAbsent(gains.getFirst().to().getFirst(), _ -> new ArrayList<>())
                    .addAll(groups.removeFirst());
        }
        groups.addAll(byNewId.values());
        return groups.stream()
                .map(group -> named.stream().filter(group::contains).toList())
                .toList();
    }

    void join(List<Identifier> identifiers) {
        for (Identifier identifier : identifiers) {
            Identifier into = groupOf(identifiers.getFirst());
            Identifier group = groupOf(identifier);
            if (!group.equals(into)) {
                joined.put(group, into);
            }
        }
    }

    void cut(Identifier identifier) {
        beingCut.add(groupOf(identifier));
    }

    /** Only the rules can tell what will be left of such a group. */
    boolean isBeingCut(Identifier identifier) {
        return !beingCut.isEmpty() && beingCut.contains(groupOf(identifier));
    }

    private Identifier groupOf(Identifier identifier) {
        var profile = made.profileOf(identifier);
        Identifier group = profile == null
                ? identifier.canonical()
                : firstSeenByProfile.computeIfAbsent(profile.id(), _ -> identifier.canonical());
        for (Identifier next = joined.get(group); next != null; next = joined.get(group)) {
            group = next;
        }
        return group;
    }
}
