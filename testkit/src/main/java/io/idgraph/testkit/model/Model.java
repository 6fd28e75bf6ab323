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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One tenant. Give it the log, entry by entry, and ask it what the system should have answered. */
public final class Model {
    private static final long DAY_MILLIS = 86_400_000;

    private final Profiles profiles = new Profiles();
    private final Spellings spellings = new Spellings();

    // Profiles have identifiers as they are shown, and all of these have their keys.
    private final Map<Pair, Long> marks = new HashMap<>();
    private final Set<Pair> linked = new HashSet<>();
    private final Map<Pair, HoldReason> held = new HashMap<>();
    private final Set<String> blocked = new HashSet<>();
    private final Map<String, String> listedAs = new HashMap<>();
    private final Set<Event> remembered = new HashSet<>();
    private Policy policy = Policy.DEFAULT;

    public Model() {
        spellings.follow(policy);
    }

    /** Applies the next log entry. An unlink or release must come with the {@code ts} that the log shows for it. */
    public Outcome apply(long position, Entry entry) {
        profiles.beginEvent(position);
        return switch (entry) {
            case Policy newPolicy -> {
                policy = newPolicy;
                spellings.follow(policy);
                profiles.follow(policy);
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
        return profiles.find(shown(identifier));
    }

    /** The identifier as answers spell it. */
    public String shown(String identifier) {
        return spellings.shown(identifier);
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
        var shown = new HashMap<Pair, HoldReason>();
        held.forEach((pair, reason) -> shown.put(spellings.shown(pair), reason));
        return shown;
    }

    public int heldCount() {
        return held.size();
    }

    public Set<String> blocked() {
        return blocked.stream().map(key -> listedAs.getOrDefault(key, key)).collect(Collectors.toSet());
    }

    public Policy policy() {
        return policy;
    }

    public boolean isLinked(Pair pair) {
        return linked.contains(spellings.key(pair));
    }

    /** The number of pairs in a shortest chain between two identifiers, if there is a chain. */
    public OptionalInt distance(String from, String to) {
        Integer pairs = resolve(from) == null
                ? null
                : profiles.reachableFrom(shown(from)).get(shown(to));
        return pairs == null ? OptionalInt.empty() : OptionalInt.of(pairs);
    }

    private Outcome applyOnce(Event event) {
        List<String> keys = event.identifiers().stream().map(spellings::key).toList();
        if (event.op() != Op.LINK && !remembered.add(new Event(event.op(), event.id(), Event.NO_TS, keys))) {
            return Outcome.of(Status.DUPLICATE);
        }
        List<String> named = event.identifiers().stream()
                .sorted(Identifiers.strongestFirst(policy.firstRules()))
                .toList();
        if (event.op() == Op.LINK || event.op() == Op.RELEASE) {
            named.forEach(this::see);
        }
        // In the order of the event's own spelling.
        List<Pair> pairs =
                Event.pairsOf(named.stream().map(spellings::key).distinct().toList());
        return switch (event.op()) {
            case LINK -> link(pairs, event.ts(), event.confirmed());
            case UNLINK -> unlink(pairs, event.ts());
            case RELEASE -> release(pairs, event.ts());
            case RETRY -> retry(pairs);
            case BLOCK -> block(named);
            case UNBLOCK -> unblock(named);
        };
    }

    private void see(String identifier) {
        if (spellings.learn(identifier)) {
            profiles.renameIfKnown(spellings.key(identifier), identifier);
            listedAs.replace(spellings.key(identifier), identifier);
        }
        profiles.createIfNew(shown(identifier));
    }

    private Outcome link(List<Pair> pairs, long ts, boolean confirmed) {
        for (Pair pair : pairs) {
            boolean claimedAgain = held.containsKey(pair) && day(marks.getOrDefault(pair, Long.MIN_VALUE)) < day(ts);
            if (raiseMark(pair, ts) && !linked.contains(pair)) {
                tryPair(pair, false, confirmed || claimedAgain);
            }
        }
        return outcomeOf(pairs);
    }

    private Outcome unlink(List<Pair> pairs, long ts) {
        var cut = new ArrayList<Pair>();
        for (Pair pair : pairs) {
            raiseMark(pair, ts);
            held.remove(pair);
            if (linked.remove(pair)) {
                cut.add(spellings.shown(pair));
            }
        }
        profiles.disconnect(cut);
        return new Outcome(Status.APPLIED, Map.of(), pairs.stream().anyMatch(this::inOneProfile));
    }

    private Outcome release(List<Pair> pairs, long ts) {
        for (Pair pair : pairs) {
            if (!policy.firstRules()) {
                raiseMark(pair, ts);
            }
            if (!linked.contains(pair)) {
                tryPair(pair, true, false);
            }
        }
        return outcomeOf(pairs);
    }

    private Outcome retry(List<Pair> pairs) {
        for (Pair pair : pairs) {
            if (held.containsKey(pair)) {
                tryPair(pair, false, false);
            }
        }
        return outcomeOf(pairs);
    }

    private Outcome block(List<String> identifiers) {
        var cut = new ArrayList<Pair>();
        for (String identifier : identifiers) {
            blocked.add(list(identifier));
            for (String neighbour : profiles.neighbours(shown(identifier))) {
                Pair pair = spellings.key(Pair.of(identifier, neighbour));
                held.put(pair, HoldReason.BLOCKED);
                if (linked.remove(pair)) {
                    cut.add(spellings.shown(pair));
                }
            }
        }
        profiles.disconnect(cut);
        return Outcome.of(Status.APPLIED);
    }

    private Outcome unblock(List<String> identifiers) {
        identifiers.forEach(identifier -> blocked.remove(list(identifier)));
        return Outcome.of(Status.APPLIED);
    }

    /** Returns the identifier's key. One that has no profile is listed as it was spelt. */
    private String list(String identifier) {
        listedAs.putIfAbsent(spellings.key(identifier), resolve(identifier) == null ? identifier : shown(identifier));
        return spellings.key(identifier);
    }

    private static long day(long ts) {
        return Math.floorDiv(ts, DAY_MILLIS);
    }

    private boolean raiseMark(Pair pair, long ts) {
        Long mark = marks.get(pair);
        if (mark != null && ts <= mark) {
            return false;
        }
        marks.put(pair, ts);
        return true;
    }

    private void tryPair(Pair pair, boolean byOperator, boolean confirmed) {
        String a = shown(pair.stronger());
        String b = shown(pair.weaker());
        HoldReason reason = blocked.contains(pair.stronger()) || blocked.contains(pair.weaker())
                ? HoldReason.BLOCKED
                : new Obstacles(policy).between(a, profiles.of(a), b, profiles.of(b), byOperator, confirmed);
        if (reason != null) {
            held.put(pair, reason);
            return;
        }
        held.remove(pair);
        linked.add(pair);
        profiles.connect(Pair.of(a, b));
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
                heldNow.put(spellings.shown(pair), reason);
            }
        }
        return heldNow.isEmpty() ? Outcome.of(Status.STALE) : new Outcome(Status.HELD, heldNow, false);
    }
}
