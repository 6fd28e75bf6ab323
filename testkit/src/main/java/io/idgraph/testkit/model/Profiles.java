package io.idgraph.testkit.model;

import io.idgraph.testkit.model.Change.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The linked pairs and their components, with owners, IDs, redirects and versions. It judges nothing. */
final class Profiles {
    private static final class Vertex {
        String name;
        final long age;
        final List<String> neighbours = new ArrayList<>(2);
        Profile profile;
        long seen = Long.MIN_VALUE;
        /** The merged-away IDs that lead to wherever it is. */
        List<Long> ownedIds = List.of();

        Vertex(String name, long age, Profile profile) {
            this.name = name;
            this.age = age;
            this.profile = profile;
        }
    }

    private final Map<String, Vertex> vertices = new HashMap<>();
    private final Map<Long, Profile> live = new HashMap<>();
    private final Map<Long, Vertex> ownersWhenMergedAway = new HashMap<>();
    private final Set<Long> gone = new HashSet<>();
    private final Comparator<String> ownerFirst =
            Comparator.comparing(this::ownsOnlyAsLastResort).thenComparingLong(name -> vertex(name).age);
    private boolean firstRules;
    private long nextId = 1;
    private long births;

    private long position;
    private long firstIdOfEvent;
    private NetEffect effect = new NetEffect();

    void follow(Policy policy) {
        if (firstRules != policy.firstRules()) {
            firstRules = policy.firstRules();
            live.values().forEach(profile -> profile.owner = Collections.min(profile.members, ownerFirst));
        }
    }

    void beginEvent(long eventPosition) {
        position = eventPosition;
        firstIdOfEvent = nextId;
        effect = new NetEffect();
    }

    List<Change<Long>> changesOfEvent() {
        return effect.changes(position, name -> of(name).id);
    }

    @Nullable
    Profile find(String identifier) {
        Vertex vertex = vertices.get(identifier);
        return vertex == null ? null : vertex.profile;
    }

    @Nullable
    Profile findById(long id) {
        Vertex owner = ownersWhenMergedAway.get(id);
        return owner == null ? live.get(id) : owner.profile;
    }

    boolean isGone(long id) {
        return gone.contains(id);
    }

    Set<Long> formerIdsOf(Profile profile) {
        var ids = new TreeSet<Long>();
        profile.members.forEach(member -> ids.addAll(vertex(member).ownedIds));
        return ids;
    }

    long seen(String identifier) {
        return vertex(identifier).seen;
    }

    void setAllSeen(long ts) {
        vertices.values().forEach(vertex -> vertex.seen = ts);
    }

    Profile of(String identifier) {
        return vertex(identifier).profile;
    }

    Collection<Profile> all() {
        return live.values();
    }

    int identifierCount() {
        return vertices.size();
    }

    List<String> neighbours(String identifier) {
        return vertices.containsKey(identifier) ? List.copyOf(vertex(identifier).neighbours) : List.of();
    }

    /** Creates the identifier if it is new. */
    void see(String identifier, long ts) {
        if (!vertices.containsKey(identifier)) {
            var profile = new Profile(nextId++, identifier, position);
            profile.add(identifier);
            live.put(profile.id, profile);
            vertices.put(identifier, new Vertex(identifier, births++, profile));
            effect.created(identifier, profile.id);
        }
        vertex(identifier).seen = Math.max(ts, seen(identifier));
    }

    /** Gives a member that was known by its hash its address. */
    void renameIfKnown(String hash, String address) {
        Vertex vertex = vertices.remove(hash);
        if (vertex != null) {
            vertex.name = address;
            vertices.put(address, vertex);
            vertex.neighbours.forEach(other -> Collections.replaceAll(vertex(other).neighbours, hash, address));
            vertex.profile.rename(hash, address);
            vertex.profile.version = position;
            effect.respelt(hash, address, vertex.profile.id);
        }
    }

    void connect(Pair pair) {
        // One copy of each name spares the flood fill from comparing them letter by letter.
        vertex(pair.stronger()).neighbours.add(vertex(pair.weaker()).name);
        vertex(pair.weaker()).neighbours.add(vertex(pair.stronger()).name);
        Profile a = of(pair.stronger());
        Profile b = of(pair.weaker());
        a.linkedPairs++;
        if (a.id == b.id) {
            return;
        }
        if (survives(a, b)) {
            merge(a, b);
        } else {
            merge(b, a);
        }
    }

    /** Removes the pairs and the identifiers, whose pairs must all be given, and works out from nothing what is left. */
    void disconnect(List<Pair> pairs, Set<String> leaving) {
        var damaged = new LinkedHashSet<Profile>();
        leaving.forEach(identifier -> damaged.add(of(identifier)));
        for (Pair pair : pairs) {
            vertex(pair.stronger()).neighbours.remove(pair.weaker());
            vertex(pair.weaker()).neighbours.remove(pair.stronger());
            damaged.add(of(pair.stronger()));
        }
        damaged.forEach(profile -> rebuild(profile, leaving));
        leaving.forEach(vertices::remove);
    }

    /** Flood fill: everything that linked pairs lead to, with its distance in pairs. */
    Map<String, Integer> reachableFrom(String start) {
        var distances = new LinkedHashMap<String, Integer>();
        distances.put(start, 0);
        var frontier = new ArrayDeque<>(List.of(start));
        for (String next = frontier.poll(); next != null; next = frontier.poll()) {
            int distance = distances.getOrDefault(next, 0) + 1;
            for (String neighbour : vertex(next).neighbours) {
                if (distances.putIfAbsent(neighbour, distance) == null) {
                    frontier.add(neighbour);
                }
            }
        }
        return distances;
    }

    private boolean ownsOnlyAsLastResort(String identifier) {
        return Identifiers.ownsOnlyAsLastResort(identifier, firstRules);
    }

    private boolean survives(Profile a, Profile b) {
        boolean aIsNewborn = a.id >= firstIdOfEvent;
        boolean bIsNewborn = b.id >= firstIdOfEvent;
        return aIsNewborn == bIsNewborn ? ownerFirst.compare(a.owner, b.owner) < 0 : bIsNewborn;
    }

    private void merge(Profile survivor, Profile absorbed) {
        effect.mergedAway(absorbed.members, absorbed.id);
        for (String member : absorbed.members) {
            survivor.add(member);
            vertex(member).profile = survivor;
        }
        if (ownerFirst.compare(absorbed.owner, survivor.owner) < 0) {
            survivor.owner = absorbed.owner;
        }
        survivor.linkedPairs += absorbed.linkedPairs;
        survivor.version = position;
        live.remove(absorbed.id);
        // Nobody can have seen the ID of a profile that lasted less than one event.
        if (absorbed.id < firstIdOfEvent) {
            Vertex owner = vertex(absorbed.owner);
            ownersWhenMergedAway.put(absorbed.id, owner);
            owner.ownedIds = Stream.concat(owner.ownedIds.stream(), Stream.of(absorbed.id))
                    .toList();
        }
    }

    private void rebuild(Profile old, Set<String> leaving) {
        List<String> staying =
                old.members.stream().filter(member -> !leaving.contains(member)).toList();
        // A person's ID never passes to something that the next person may use.
        Set<String> kept = staying.stream()
                .min(ownerFirst)
                .filter(heir -> ownsOnlyAsLastResort(old.owner) || !ownsOnlyAsLastResort(heir))
                .map(heir -> reachableFrom(heir).keySet())
                .orElse(Set.of());
        if (kept.size() == old.members.size()) {
            install(old.id, kept, old.version);
            return;
        }
        live.remove(old.id);
        if (!kept.isEmpty()) {
            install(old.id, kept, position);
        }
        for (String member : staying) {
            if (!kept.contains(member) && of(member).id == old.id) {
                install(nextId++, reachableFrom(member).keySet(), position);
            }
        }
        Change<Long> change = whatBecameOf(old, leaving);
        gone.addAll(change.gone());
        change.gone().forEach(ownersWhenMergedAway::remove);
        effect.cut(change);
    }

    private Change<Long> whatBecameOf(Profile old, Set<String> leaving) {
        var to = new TreeSet<Long>();
        var moved = new HashMap<String, Long>();
        var removed = new TreeSet<String>();
        var redirects = new HashMap<Long, Long>();
        var ended = new TreeSet<Long>();
        for (String member : old.members) {
            long id = of(member).id;
            if (leaving.contains(member)) {
                removed.add(member);
                ended.addAll(vertex(member).ownedIds);
            } else {
                to.add(id);
                if (id != old.id) {
                    moved.put(member, id);
                    vertex(member).ownedIds.forEach(formerId -> redirects.put(formerId, id));
                }
            }
        }
        if (!to.contains(old.id)) {
            ended.add(old.id);
        }
        Kind kind = to.isEmpty() ? Kind.ENDED : moved.isEmpty() ? Kind.SHRUNK : Kind.SPLIT;
        return new Change<>(position, kind, Set.of(old.id), to, moved, removed, redirects, ended);
    }

    private void install(long id, Set<String> members, long version) {
        var profile = new Profile(id, members.stream().min(ownerFirst).orElseThrow(), version);
        int pairEnds = 0;
        for (String member : members) {
            profile.add(member);
            vertex(member).profile = profile;
            pairEnds += vertex(member).neighbours.size();
        }
        profile.linkedPairs = pairEnds / 2;
        live.put(id, profile);
    }

    private Vertex vertex(String identifier) {
        return Objects.requireNonNull(vertices.get(identifier), identifier);
    }
}
