package io.idgraph.testkit.model;

import io.idgraph.testkit.model.Change.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Notes where members were before one event, to sum the event up as changes. An event merges or splits, never both. */
final class NetEffect {
    private static final long NO_ID = 0;

    private final Map<Member, Long> formerIds = new LinkedHashMap<>();
    private final Map<Member, String> replacedHashes = new HashMap<>();
    private final List<Profile> reduced = new ArrayList<>();
    private long firstNewId = Long.MAX_VALUE;
    private boolean split;

    void created(Member member) {
        formerIds.put(member, NO_ID);
        firstNewId = Math.min(firstNewId, member.profile.id);
    }

    /** Call it while the member still has its old name. */
    void respelt(Member member) {
        formerIds.putIfAbsent(member, member.profile.id);
        replacedHashes.put(member, member.name);
    }

    void leave(Collection<Member> members, long formerId) {
        members.forEach(member -> formerIds.putIfAbsent(member, formerId));
    }

    void splitOff(Collection<Member> members, long formerId) {
        leave(members, formerId);
        split = true;
    }

    /** @param old the profile as it was before a removal */
    void lostMembers(Profile old) {
        reduced.add(old);
    }

    List<Change<Long>> changes(long position) {
        // The ID that lasts through a change is the old one in a split and the resulting one otherwise.
        var movedByLastingId = new TreeMap<Long, List<Member>>();
        formerIds.forEach((member, formerId) -> movedByLastingId
                .computeIfAbsent(split ? formerId : member.profile.id, _ -> new ArrayList<>())
                .add(member));
        var changes = new ArrayList<Change<Long>>();
        movedByLastingId.forEach((id, moved) -> changes.add(change(position, id, moved)));
        reduced.forEach(old -> changes.add(removal(position, old)));
        return changes;
    }

    private static Change<Long> removal(long position, Profile old) {
        var to = new TreeSet<Long>();
        var moved = new HashMap<String, Long>();
        var removed = new TreeSet<String>();
        for (Member member : old.all) {
            if (member.removed) {
                removed.add(member.name);
                continue;
            }
            to.add(member.profile.id);
            if (member.profile.id != old.id) {
                moved.put(member.name, member.profile.id);
            }
        }
        Kind ifAnyStay = moved.isEmpty() ? Kind.SHRUNK : Kind.SPLIT;
        return new Change<>(position, to.isEmpty() ? Kind.ENDED : ifAnyStay, Set.of(old.id), to, moved, removed);
    }

    private Change<Long> change(long position, long lastingId, List<Member> members) {
        var from = new TreeSet<Long>();
        var moved = new HashMap<String, Long>();
        var removed = new TreeSet<String>();
        for (Member member : members) {
            from.add(formerIds.getOrDefault(member, NO_ID));
            moved.put(member.name, member.profile.id);
            if (replacedHashes.containsKey(member)) {
                removed.add(replacedHashes.get(member));
            }
        }
        from.remove(NO_ID);
        if (lastingId < firstNewId) {
            from.add(lastingId);
        }
        var to = new TreeSet<>(moved.values());
        to.add(lastingId);
        return new Change<>(position, kind(from, to), from, to, moved, removed);
    }

    private Kind kind(Set<Long> from, Set<Long> to) {
        if (split) {
            return Kind.SPLIT;
        }
        if (from.isEmpty()) {
            return Kind.CREATED;
        }
        return from.equals(to) ? Kind.GROWN : Kind.MERGED;
    }
}
