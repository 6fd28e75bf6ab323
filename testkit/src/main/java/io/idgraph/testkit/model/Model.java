package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    private final Set<String> erased = new HashSet<>();
    private final Oblivion oblivion = new Oblivion();
    private final EventIds eventIds = new EventIds(oblivion);
    private List<String> leftOut = List.of();
    private final NewPairs newPairs = new NewPairs(new HashSet<>(), new HashSet<>());
    private int lapsedHolds;
    private Policy policy = Policy.DEFAULT;

    public Model() {
        spellings.follow(policy);
    }

    /** Applies the next log entry. An unlink, release or erasure must come with the {@code ts} that the log shows for it. */
    public Outcome apply(long position, Entry entry) {
        profiles.beginEvent(position);
        newPairs.linked().clear();
        newPairs.held().clear();
        leftOut = List.of();
        return switch (entry) {
            case Policy newPolicy -> {
                policy = newPolicy;
                spellings.follow(policy);
                profiles.follow(policy);
                yield Outcome.of(Status.APPLIED);
            }
            case Event event -> applyOnce(event);
            case Expiry expiry -> expire(expiry);
        };
    }

    /** Earlier releases kept no seen times, so all that they stored counts as seen a day after the upgrade. */
    public void noteUpgrade(long ts) {
        profiles.setAllSeen(ts + DAY_MILLIS);
    }

    /** The identifiers that did not count in the link or release applied last, as it spelt them. */
    public List<String> lastLeftOut() {
        return leftOut;
    }

    /** Whether these, however they are spelt, are the new pairs of the entry applied last. */
    public boolean areLastNewPairs(NewPairs claimed) {
        return newPairs.linked().equals(spellings.keys(claimed.linked()))
                && newPairs.held().equals(spellings.keys(claimed.held()));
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

    /** Whether a removal has ended this ID. */
    public boolean isGone(long id) {
        return profiles.isGone(id);
    }

    /** The merged-away IDs that lead to the profile. */
    public Set<Long> formerIds(Profile profile) {
        return profiles.formerIdsOf(profile);
    }

    public OptionalLong seen(String identifier) {
        return resolve(identifier) == null ? OptionalLong.empty() : OptionalLong.of(profiles.seen(shown(identifier)));
    }

    /** Whether it was erased, has not come back, and still has its floor. No answer may then show it. */
    public boolean isErased(String identifier) {
        String key = spellings.key(identifier);
        return erased.contains(key) && oblivion.hasFloor(key);
    }

    /** Whether the log may show this identifier of the entry applied last only as a keyed hash. */
    public boolean mustHide(String identifier) {
        return isErased(identifier) || (leftOut.contains(identifier) && oblivion.hasFloor(spellings.key(identifier)));
    }

    public boolean wasEverErased(String identifier) {
        return oblivion.everHadFloor(spellings.key(identifier));
    }

    /** How many held pairs have been forgotten because of a horizon. */
    public int lapsedHoldCount() {
        return lapsedHolds;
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

    /** Those that are listed. An erased identifier's block stays in force, unlisted. */
    public Set<String> blocked() {
        return blocked.stream()
                .filter(key -> !erased.contains(key))
                .map(key -> listedAs.getOrDefault(key, key))
                .collect(Collectors.toSet());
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
        Status inert =
                event.op() == Op.LINK ? null : eventIds.note(event, keys(event.identifiers()), policy.firstRules());
        if (inert != null) {
            return Outcome.of(inert);
        }
        List<String> named = event.identifiers().stream()
                .sorted(Identifiers.strongestFirst(policy.firstRules()))
                .toList();
        if (event.op() == Op.LINK || event.op() == Op.RELEASE) {
            named = admit(named, event.ts());
            if (named.isEmpty()) {
                boolean tooOld = leftOut.stream().allMatch(each -> oblivion.isBelowHorizon(each, event.ts()));
                return Outcome.of(tooOld ? Status.EXPIRED : Status.ERASED);
            }
            named.forEach(identifier -> see(identifier, event.ts()));
        }
        // In the order of the event's own spelling.
        List<Pair> pairs = Event.pairsOf(keys(named));
        pairs.forEach(this::forgetIfVoid);
        return switch (event.op()) {
            case LINK -> link(pairs, event.ts(), event.confirmed());
            case UNLINK -> unlink(pairs, event.ts());
            case RELEASE -> release(pairs, event.ts());
            case RETRY -> retry(pairs);
            case BLOCK -> block(named);
            case UNBLOCK -> unblock(named);
            case ERASE -> erase(named, event);
            case UNSUPPRESS -> {
                keys(named).forEach(oblivion::unsuppress);
                yield Outcome.of(Status.APPLIED);
            }
        };
    }

    private List<String> keys(Collection<String> identifiers) {
        return identifiers.stream().map(spellings::key).distinct().toList();
    }

    private List<String> admit(List<String> named, long ts) {
        if (oblivion.isEmpty()) {
            return named;
        }
        List<String> counting = oblivion.admit(keys(named), ts);
        leftOut = named.stream()
                .filter(each -> !counting.contains(spellings.key(each)))
                .toList();
        return named.stream().filter(each -> !leftOut.contains(each)).toList();
    }

    private void see(String identifier, long ts) {
        if (erased.remove(spellings.key(identifier))) {
            listedAs.replace(spellings.key(identifier), identifier);
        }
        if (spellings.learn(identifier)) {
            profiles.renameIfKnown(spellings.key(identifier), identifier);
            listedAs.replace(spellings.key(identifier), identifier);
        }
        profiles.see(shown(identifier), ts);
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
        profiles.disconnect(cut, Set.of());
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
                forgetIfVoid(pair);
            }
        }
        profiles.disconnect(cut, Set.of());
        return Outcome.of(Status.APPLIED);
    }

    private Outcome unblock(List<String> identifiers) {
        identifiers.forEach(identifier -> blocked.remove(list(identifier)));
        return Outcome.of(Status.APPLIED);
    }

    private Outcome erase(List<String> named, Event event) {
        var targets = new LinkedHashSet<String>();
        for (String identifier : named) {
            targets.add(shown(identifier));
            Profile profile = resolve(identifier);
            if (profile != null && !event.is(Flag.NAMED_ONLY)) {
                targets.addAll(profile.members);
            }
        }
        for (String target : targets) {
            String key = spellings.key(target);
            erased.add(key);
            oblivion.raiseFloor(key, Math.max(event.ts(), seen(target).orElse(Long.MIN_VALUE)));
            if (event.is(Flag.SUPPRESS)
                    && (Identifiers.isPersonal(key) || keys(named).contains(key))) {
                oblivion.suppress(key);
            }
        }
        return remove(targets.stream().filter(target -> resolve(target) != null));
    }

    private Outcome expire(Expiry expiry) {
        oblivion.raiseHorizon(expiry.type(), expiry.ts());
        List.copyOf(held.keySet()).forEach(this::forgetIfVoid);
        return remove(expiry.identifiers().stream().filter(each -> seen(each).orElse(Long.MAX_VALUE) < expiry.ts()));
    }

    private Outcome remove(Stream<String> identifiers) {
        Set<String> leaving = identifiers.map(this::shown).collect(Collectors.toCollection(LinkedHashSet::new));
        var cut = new ArrayList<Pair>();
        for (String identifier : leaving) {
            for (String neighbour : profiles.neighbours(identifier)) {
                Pair pair = Pair.of(identifier, neighbour);
                if (linked.remove(spellings.key(pair))) {
                    cut.add(pair);
                }
            }
        }
        var keys = new HashSet<>(keys(leaving));
        held.keySet().removeIf(pair -> keys.contains(pair.stronger()) || keys.contains(pair.weaker()));
        profiles.disconnect(cut, leaving);
        leaving.forEach(spellings::forget);
        return Outcome.of(Status.APPLIED);
    }

    /** A void retraction shows nowhere, so it is enough to drop one when its pair comes up. */
    private void forgetIfVoid(Pair pair) {
        if (!oblivion.isEmpty()
                && !linked.contains(pair)
                && oblivion.voids(pair, marks.getOrDefault(pair, Long.MIN_VALUE))) {
            marks.remove(pair);
            lapsedHolds += held.remove(pair) == null ? 0 : 1;
        }
    }

    /** Returns the identifier's key. One that has no profile is listed as it was spelt. */
    private String list(String identifier) {
        if (!listedAs.containsKey(spellings.key(identifier)) && !isErased(identifier)) {
            erased.remove(spellings.key(identifier)); // With its floor went all that could tell.
        }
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
            if (held.put(pair, reason) == null) {
                newPairs.held().add(pair);
            }
            return;
        }
        held.remove(pair);
        linked.add(pair);
        newPairs.linked().add(pair);
        profiles.connect(Pair.of(a, b));
    }

    private boolean inOneProfile(Pair pair) {
        Profile a = resolve(pair.stronger());
        Profile b = resolve(pair.weaker());
        return a != null && b != null && a.id == b.id;
    }

    private Outcome outcomeOf(List<Pair> pairs) {

        var heldNow = new TreeMap<Pair, HoldReason>();
        for (Pair pair : pairs) {
            HoldReason reason = held.get(pair);
            if (reason != null) {
                heldNow.put(spellings.shown(pair), reason);
            }
        }
        Status status = linked.containsAll(pairs) ? Status.APPLIED : heldNow.isEmpty() ? Status.STALE : Status.HELD;
        return new Outcome(status, heldNow, false, leftOut.size());
    }
}
