package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One tenant. Give it the log, entry by entry, and ask it what the system should have answered. */
public final class Model {
    private static final int PAIRS_PER_MEMBER = 8;

    private final Profiles profiles = new Profiles();
    private final Map<Pair, Long> marks = new HashMap<>();
    private final Set<Pair> linked = new HashSet<>();
    private final Map<Pair, HoldReason> held = new HashMap<>();
    private final Set<String> blocked = new HashSet<>();
    private final Set<Event> remembered = new HashSet<>();
    private Policy policy = Policy.DEFAULT;

    /** Applies the next log entry. An unlink must come with the {@code ts} that the log shows for it. */
    public Outcome apply(long position, Entry entry) {
        profiles.beginEvent(position);
        return switch (entry) {
            case Policy newPolicy -> {
                policy = newPolicy;
                yield Outcome.of(Status.APPLIED);
            }
            case Event event -> applyOnce(event);
        };
    }

    /** The net effect of the entry applied last. */
    public List<Change<Long>> lastChanges() {
        return profiles.changesOfEvent();
    }

    public @Nullable Profile resolve(String identifier) {
        return profiles.find(identifier);
    }

    /** The profile with this ID, or the one that a merged-away ID redirects to. */
    public @Nullable Profile profile(long id) {
        return profiles.findById(id);
    }

    public Collection<Profile> profiles() {
        return Collections.unmodifiableCollection(profiles.all());
    }

    public int identifierCount() {
        return profiles.identifierCount();
    }

    public Map<Pair, HoldReason> heldPairs() {
        return Collections.unmodifiableMap(held);
    }

    public Set<String> blocked() {
        return Collections.unmodifiableSet(blocked);
    }

    public Policy policy() {
        return policy;
    }

    public boolean isLinked(Pair pair) {
        return linked.contains(pair);
    }

    /** The number of pairs in a shortest chain between two identifiers, if there is a chain. */
    public OptionalInt distance(String from, String to) {
        Integer pairs =
                resolve(from) == null ? null : profiles.reachableFrom(from).get(to);
        return pairs == null ? OptionalInt.empty() : OptionalInt.of(pairs);
    }

    private Outcome applyOnce(Event event) {
        if (event.op() != Op.LINK && !remembered.add(event.withoutTs())) {
            return Outcome.of(Status.DUPLICATE);
        }
        return switch (event.op()) {
            case LINK -> link(event);
            case UNLINK -> unlink(event);
            case RELEASE -> release(event);
            case RETRY -> retry(event);
            case BLOCK -> block(event);
            case UNBLOCK -> unblock(event);
        };
    }

    private Outcome link(Event event) {
        event.identifiers().forEach(profiles::createIfNew);
        List<Pair> pairs = event.pairs();
        for (Pair pair : pairs) {
            if (raiseMark(pair, event.ts()) && !linked.contains(pair)) {
                tryPair(pair, false);
            }
        }
        return outcomeOf(pairs);
    }

    private Outcome unlink(Event event) {
        var cut = new ArrayList<Pair>();
        for (Pair pair : event.pairs()) {
            raiseMark(pair, event.ts());
            held.remove(pair);
            if (linked.remove(pair)) {
                cut.add(pair);
            }
        }
        profiles.disconnect(cut);
        return new Outcome(Status.APPLIED, Map.of(), event.pairs().stream().anyMatch(this::inOneProfile));
    }

    private Outcome release(Event event) {
        event.identifiers().forEach(profiles::createIfNew);
        for (Pair pair : event.pairs()) {
            if (!linked.contains(pair)) {
                tryPair(pair, true);
            }
        }
        return outcomeOf(event.pairs());
    }

    private Outcome retry(Event event) {
        for (Pair pair : event.pairs()) {
            if (held.containsKey(pair)) {
                tryPair(pair, false);
            }
        }
        return outcomeOf(event.pairs());
    }

    private Outcome block(Event event) {
        var cut = new ArrayList<Pair>();
        for (String identifier : event.identifiers()) {
            blocked.add(identifier);
            for (String neighbour : profiles.neighbours(identifier)) {
                Pair pair = Pair.of(identifier, neighbour);
                held.put(pair, HoldReason.BLOCKED);
                if (linked.remove(pair)) {
                    cut.add(pair);
                }
            }
        }
        profiles.disconnect(cut);
        return Outcome.of(Status.APPLIED);
    }

    private Outcome unblock(Event event) {
        event.identifiers().forEach(blocked::remove);
        return Outcome.of(Status.APPLIED);
    }

    private boolean raiseMark(Pair pair, long ts) {
        Long mark = marks.get(pair);
        if (mark != null && ts <= mark) {
            return false;
        }
        marks.put(pair, ts);
        return true;
    }

    private void tryPair(Pair pair, boolean byOperator) {
        HoldReason reason = reasonToHold(pair, byOperator);
        if (reason != null) {
            held.put(pair, reason);
            return;
        }
        held.remove(pair);
        linked.add(pair);
        profiles.connect(pair);
    }

    private @Nullable HoldReason reasonToHold(Pair pair, boolean byOperator) {
        if (blocked.contains(pair.stronger()) || blocked.contains(pair.weaker())) {
            return HoldReason.BLOCKED;
        }
        Profile a = profiles.of(pair.stronger());
        Profile b = profiles.of(pair.weaker());
        boolean twoProfiles = a.id != b.id;
        if (twoProfiles && a.members.size() + b.members.size() > policy.maxProfileSize()) {
            return HoldReason.PROFILE_SIZE;
        }
        int resultingPairs = a.linkedPairs + (twoProfiles ? b.linkedPairs : 0) + 1;
        if (resultingPairs > PAIRS_PER_MEMBER * policy.maxProfileSize()) {
            return HoldReason.EDGE_LIMIT;
        }
        if (!twoProfiles || byOperator) {
            return null;
        }
        for (var limit : policy.limits().entrySet()) {
            String type = limit.getKey();
            if (bothHave(a, b, type) && a.count(type) + b.count(type) > limit.getValue()) {
                return HoldReason.TYPE_LIMIT;
            }
        }
        boolean weakEnd = isWeak(pair.stronger()) || isWeak(pair.weaker());
        return weakEnd && (bothHave(a, b, "login") || bothHave(a, b, "email")) ? HoldReason.SHARED : null;
    }

    private boolean isWeak(String identifier) {
        return policy.weakTypes().contains(Identifiers.typeOf(identifier));
    }

    private static boolean bothHave(Profile a, Profile b, String type) {
        return a.count(type) > 0 && b.count(type) > 0;
    }

    private boolean inOneProfile(Pair pair) {
        Profile a = resolve(pair.stronger());
        Profile b = resolve(pair.weaker());
        return a != null && b != null && a.id == b.id;
    }

    private Outcome outcomeOf(List<Pair> pairs) {
        if (linked.containsAll(pairs)) {
            return Outcome.of(Status.APPLIED);
        }
        var heldNow = new TreeMap<Pair, HoldReason>();
        for (Pair pair : pairs) {
            HoldReason reason = held.get(pair);
            if (reason != null) {
                heldNow.put(pair, reason);
            }
        }
        return heldNow.isEmpty() ? Outcome.of(Status.STALE) : new Outcome(Status.HELD, heldNow, false);
    }
}
