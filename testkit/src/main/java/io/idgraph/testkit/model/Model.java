package io.idgraph.testkit.model;

import static java.util.function.Predicate.not;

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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One tenant. Give it the log, entry by entry, and ask it what the system should have answered. */
public final class Model {
    private static final long DAY_MILLIS = 86_400_000;
    private static final int EMAILS_PER_CROWD = 20;
    private static final long FIRST_DATE = 100_000_000_000L;

    private final Profiles profiles = new Profiles();
    private final Spellings spellings = new Spellings();
    private final Waits waits = new Waits(key -> profiles.of(shown(key)));

    // Profiles have identifiers as they are shown, and all of these have their keys.
    private final Map<Pair, Long> marks = new HashMap<>();
    private final Set<Pair> linked = new HashSet<>();
    private final Map<Pair, HoldReason> held = new HashMap<>();
    /** The mark as of a pair's last retraction, while it is not linked. */
    private final Map<Pair, Long> retractions = new HashMap<>();

    /** The retraction's own time, where it has a date, until the pair is linked or held unconfirmed. */
    private final Map<Pair, Long> retractionDates = new HashMap<>();

    private final Set<Pair> retractedInDoubt = new HashSet<>();
    // Held pairs only.
    private final Set<Pair> doubted = new HashSet<>();
    private final Set<Pair> confirmed = new HashSet<>();
    private final Set<Pair> cutByBlock = new HashSet<>();
    private final Set<Pair> heldBeforeUpgrade = new HashSet<>();
    /** Each with the highest time of its blocks, or 0. */
    private final Map<String, Long> blocked = new HashMap<>();

    private final Map<String, String> listedAs = new HashMap<>();
    private final Set<Event> remembered = new HashSet<>();
    private Policy policy = Policy.DEFAULT;
    private long upgradedAt = Long.MAX_VALUE;

    public Model() {
        spellings.follow(policy);
    }

    /** Applies the next log entry. An event other than a link must come with the {@code ts} that the log shows for it. */
    public Outcome apply(long position, Entry entry) {
        profiles.beginEvent(position);
        return switch (entry) {
            case Policy newPolicy -> {
                if (policy.firstRules() && !newPolicy.firstRules()) {
                    held.keySet().forEach(this::takeAsRetracted);
                    heldBeforeUpgrade.addAll(held.keySet());
                }
                policy = newPolicy;
                spellings.follow(policy);
                profiles.follow(policy);
                yield Outcome.of(Status.APPLIED);
            }
            case Event event -> applyOnce(event, position);
        };
    }

    /** The first rules kept no times of blocks and retractions, so the time of the upgrade stands in for them. */
    public void dateUpgrade(long ts) {
        upgradedAt = ts;
        blocked.replaceAll((_, _) -> ts);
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
        return blocked.keySet().stream()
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

    private Outcome applyOnce(Event event, long position) {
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
            case LINK -> link(pairs, event);
            case UNLINK -> unlink(pairs, event.ts());
            case RELEASE -> release(pairs, event.ts());
            case RETRY -> retry(pairs);
            case BLOCK -> block(named, event.ts(), position);
            case UNBLOCK -> unblock(named, event.ts());
        };
    }

    private void see(String identifier) {
        if (spellings.learn(identifier)) {
            profiles.renameIfKnown(spellings.key(identifier), identifier);
            listedAs.replace(spellings.key(identifier), identifier);
        }
        profiles.createIfNew(shown(identifier));
    }

    private Outcome link(List<Pair> pairs, Event link) {
        for (Pair pair : pairs) {
            long mark = marks.getOrDefault(pair, Long.MIN_VALUE);
            boolean isHeld = held.containsKey(pair);
            boolean claimedAgain = isHeld && mark >= FIRST_DATE && day(mark) < day(link.ts()) && !namesACrowd(link);
            boolean confirmsLate = isHeld
                    && link.confirmed()
                    && !policy.firstRules()
                    && !confirmed.contains(pair)
                    && !cutByBlock.contains(pair)
                    && link.ts() > retractions.getOrDefault(pair, Long.MIN_VALUE);
            if ((raiseMark(pair, link.ts()) || confirmsLate) && !linked.contains(pair)) {
                boolean mayBeAGift = !isLogin(pair.stronger())
                        && (namesSecondEmail(link, pair, Model::isLogin) || joinsABlockedBuyer(link, pair));
                boolean isLaterEmail = !isHeld && followsAHeldEmail(pair);
                boolean comesWithAGift = comesWithAGift(link, pair);
                tryPair(pair, Op.LINK, link.confirmed() || claimedAgain, mayBeAGift);
                if (held.containsKey(pair)
                        && (isLaterEmail
                                || comesWithAGift
                                || namesSecondEmail(link, pair, not(new Obstacles(policy)::isWeak)))) {
                    doubted.add(pair);
                }
                reserveIfDue(pair, isHeld);
            }
        }
        return outcomeOf(pairs);
    }

    /** Whether the link names an identifier with emails in doubt, and with its profile's own a hub's worth. */
    private boolean namesACrowd(Event link) {
        return link.identifiers().stream().anyMatch(identifier -> {
            String key = spellings.key(identifier);
            long inDoubt = Stream.concat(doubted.stream().filter(this::isInDoubt), retractedInDoubt.stream())
                    .filter(pair -> (pair.stronger().equals(key) && isEmail(pair.weaker()))
                            || (pair.weaker().equals(key) && isEmail(pair.stronger())))
                    .count();
            int own = new Obstacles(policy).count(profiles.of(shown(identifier)), "email");
            return inDoubt > 0 && inDoubt + own >= EMAILS_PER_CROWD;
        });
    }

    private boolean isInDoubt(Pair pair) {
        return doubted.contains(pair) && !confirmed.contains(pair);
    }

    /** Whether the pair gives an email to a blocked login that has a held pair with one already. */
    private boolean followsAHeldEmail(Pair pair) {
        String login = pair.stronger();
        return policy.confirmEmails()
                && isLogin(login)
                && blocked.containsKey(login)
                && isEmail(pair.weaker())
                && held.keySet().stream().anyMatch(other -> other.stronger().equals(login) && isEmail(other.weaker()));
    }

    /** Whether the login has no email only because a block has cut another one from it. */
    private boolean followsACutEmail(String email, String login) {
        return policy.confirmEmails()
                && isLogin(login)
                && isEmail(email)
                && !blocked.containsKey(login)
                && new Obstacles(policy).count(profiles.of(login), "email") == 0
                && !cutByBlock.contains(spellings.key(Pair.of(login, email)))
                && cutByBlock.stream().anyMatch(cut -> cut.stronger().equals(login) && isEmail(cut.weaker()));
    }

    /** Whether the login is blocked, and has this email in doubt. */
    private boolean isGift(String email, String login) {
        if (!policy.confirmEmails() || !isLogin(login) || !isEmail(email) || !blocked.containsKey(login)) {
            return false;
        }
        Pair pair = spellings.key(Pair.of(login, email));
        return isInDoubt(pair) && !cutByBlock.contains(pair);
    }

    private boolean isOwn(String identifier, String login) {
        Pair pair = spellings.key(Pair.of(login, identifier));
        return cutByBlock.contains(pair) || (isEmail(identifier) && held.containsKey(pair) && !isInDoubt(pair));
    }

    private boolean joinsABlockedBuyer(Event link, Pair pair) {
        return link.identifiers().stream()
                .anyMatch(login -> (isGift(pair.stronger(), login) && isOwn(pair.weaker(), login))
                        || (isGift(pair.weaker(), login) && isOwn(pair.stronger(), login)));
    }

    private boolean comesWithAGift(Event link, Pair pair) {
        return !isLogin(pair.weaker())
                && !isEmail(pair.weaker())
                && !cutByBlock.contains(pair)
                && link.identifiers().stream().anyMatch(email -> isGift(email, pair.stronger()));
    }

    private boolean isEmail(String identifier) {
        return Identifiers.kindOf(identifier, policy.firstRules()).equals("email");
    }

    /** Whether the link pairs an end of this pair, as a second email, with such an identifier. */
    private boolean namesSecondEmail(Event link, Pair pair, Predicate<String> such) {
        var obstacles = new Obstacles(policy);
        return link.identifiers().stream()
                .map(this::shown)
                .filter(such)
                .anyMatch(other -> Stream.of(shown(pair.stronger()), shown(pair.weaker()))
                        .filter(end -> profiles.of(end).id != profiles.of(other).id)
                        .anyMatch(end ->
                                obstacles.isSecondEmail(end, profiles.of(other)) || followsACutEmail(end, other)));
    }

    private Outcome unlink(List<Pair> pairs, long ts) {
        var cut = new ArrayList<Pair>();
        for (Pair pair : pairs) {
            raiseMark(pair, ts);
            if (isInDoubt(pair)) {
                retractedInDoubt.add(pair);
            }
            long date = Math.max(ts, releasableFrom(pair));
            endHold(pair);
            takeAsRetracted(pair);
            if (ts >= FIRST_DATE && !policy.firstRules()) {
                retractionDates.put(pair, date);
            }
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
                boolean isAfterUpgrade = heldBeforeUpgrade.contains(pair) && ts >= upgradedAt;
                if (ts < releasableFrom(pair) && !isAfterUpgrade) {
                    continue;
                }
                raiseMark(pair, ts);
            }
            if (!linked.contains(pair)) {
                boolean wasHeld = held.containsKey(pair);
                tryPair(pair, Op.RELEASE, true, false);
                reserveIfDue(pair, wasHeld);
            }
        }
        return outcomeOf(pairs);
    }

    private long releasableFrom(Pair pair) {
        return retractionDates.getOrDefault(pair, retractions.getOrDefault(pair, Long.MIN_VALUE));
    }

    private Outcome retry(List<Pair> pairs) {
        for (Pair pair : pairs) {
            if (held.containsKey(pair)) {
                tryPair(pair, Op.RETRY, false, doubted.contains(pair) && policy.confirmEmails());
                reserveIfDue(pair, true);
            }
        }
        return outcomeOf(pairs);
    }

    private Outcome block(List<String> identifiers, long ts, long position) {
        var cut = new ArrayList<Pair>();
        for (String identifier : identifiers) {
            if (!blocked.containsKey(spellings.key(identifier)) && !policy.firstRules()) {
                waits.beginBlock(
                        spellings.key(identifier),
                        position,
                        linkedWith(shown(identifier)).size());
            }
            blocked.merge(list(identifier), policy.firstRules() ? 0 : Math.max(ts, 0), Math::max);
            Profile profile = resolve(identifier);
            Set<String> tied = profile == null
                    ? Set.of()
                    : new PersonalTies(
                                    policy,
                                    this::linkedWith,
                                    (member, kind) -> waits.isCutFrom(spellings.key(member), kind))
                            .of(shown(identifier), profile);
            for (String neighbour : linkedWith(shown(identifier))) {
                Pair pair = spellings.key(Pair.of(identifier, neighbour));
                held.put(pair, HoldReason.BLOCKED);
                if (!policy.firstRules()) {
                    cutByBlock.add(pair);
                    if (tied.contains(neighbour)) {
                        waits.partAPerson(pair);
                    }
                }
                linked.remove(pair);
                cut.add(spellings.shown(pair));
            }
        }
        profiles.disconnect(cut);
        return Outcome.of(Status.APPLIED);
    }

    /** Without the pairs that the event under way has cut. */
    private List<String> linkedWith(String identifier) {
        return profiles.neighbours(identifier).stream()
                .filter(neighbour -> isLinked(Pair.of(identifier, neighbour)))
                .toList();
    }

    private Outcome unblock(List<String> identifiers, long ts) {
        List<String> keys = identifiers.stream().map(this::list).toList();
        keys.forEach(key -> blocked.computeIfPresent(key, (_, since) -> since > Math.max(ts, 0) ? since : null));
        return Outcome.of(keys.stream().anyMatch(blocked::containsKey) ? Status.STALE : Status.APPLIED);
    }

    /** Returns the identifier's key. One that has no profile is listed as it was spelt. */
    private String list(String identifier) {
        listedAs.putIfAbsent(spellings.key(identifier), resolve(identifier) == null ? identifier : shown(identifier));
        return spellings.key(identifier);
    }

    private static boolean isLogin(String identifier) {
        return identifier.startsWith("login:");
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

    private void tryPair(Pair pair, Op op, boolean confirms, boolean inDoubt) {
        retractedInDoubt.remove(pair);
        if (confirms && !policy.firstRules()) {
            confirmed.add(pair);
        }
        HoldReason reason = reasonToHold(pair, op, inDoubt);
        if (reason == null || !confirmed.contains(pair)) {
            retractionDates.remove(pair);
        }
        if (reason != null) {
            held.put(pair, reason);
            if (reason == HoldReason.UNCONFIRMED) {
                doubted.add(pair);
            }
            return;
        }
        endHold(pair);
        retractions.remove(pair);
        linked.add(pair);
        profiles.connect(spellings.shown(pair));
    }

    private @Nullable HoldReason reasonToHold(Pair pair, Op op, boolean inDoubt) {
        if (blocked.containsKey(pair.stronger()) || blocked.containsKey(pair.weaker())) {
            return HoldReason.BLOCKED;
        }
        String a = shown(pair.stronger());
        String b = shown(pair.weaker());
        boolean trusted = confirmed.contains(pair) || (op == Op.RETRY && cutByBlock.contains(pair));
        HoldReason reason =
                new Obstacles(policy).between(a, profiles.of(a), b, profiles.of(b), op == Op.RELEASE, trusted);
        boolean isSpared = op == Op.RETRY && waits.bringsBackAPiece(pair);
        if (reason == HoldReason.SHARED && isSpared) {
            return null;
        }
        boolean weakEnd = Stream.of(a, b).anyMatch(new Obstacles(policy)::isWeak);
        boolean mayBeShared = op != Op.RELEASE && weakEnd && !inOneProfile(pair) && !isSpared;
        boolean isRejoin = op == Op.RETRY && held.get(pair) == HoldReason.BLOCKED;
        if ((reason == null || reason == HoldReason.UNCONFIRMED)
                && mayBeShared
                && waits.hold(pair, cutByBlock.contains(pair), isRejoin)) {
            return HoldReason.SHARED;
        }
        return reason == null && (inDoubt || followsACutEmail(b, a)) && !trusted && !inOneProfile(pair)
                ? HoldReason.UNCONFIRMED
                : reason;
    }

    private void reserveIfDue(Pair pair, boolean wasHeld) {
        waits.afterTry(pair, held.get(pair), !wasHeld && !isInDoubt(pair), policy, blocked.keySet());
    }

    private void endHold(Pair pair) {
        held.remove(pair);
        doubted.remove(pair);
        confirmed.remove(pair);
        cutByBlock.remove(pair);
        waits.endHold(pair);
        heldBeforeUpgrade.remove(pair);
    }

    /** Nothing is known of the past of a pair that the first rules held, so it counts as retracted once too. */
    private void takeAsRetracted(Pair pair) {
        retractionDates.remove(pair);
        retractions.put(pair, marks.getOrDefault(pair, Long.MIN_VALUE));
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
