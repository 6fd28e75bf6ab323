package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One tenant. Give it the log, entry by entry, and ask it what the system should have answered. */
public final class Model {
    private static final int IDENTIFIERS_MAX = 16;
    private static final Set<Op> NEVER_DUPLICATES = EnumSet.of(Op.LINK, Op.EXPIRE, Op.CONCEAL, Op.DETACH);
    private static final Set<Op> TAKE_PHONES_AWAY = EnumSet.of(Op.UNLINK, Op.HOLD, Op.BLOCK, Op.EXPIRE, Op.ERASE);

    private final Profiles profiles = new Profiles();
    private final Spellings spellings = new Spellings();
    private final Blocks blocks = new Blocks();
    private final Repair repair = new Repair(blocks);
    private final Horizons horizons = new Horizons();
    private final Floors floors = new Floors();
    private final Claims claims = new Claims(profiles, blocks, repair, horizons, floors);
    private final Set<Event> remembered = new HashSet<>();
    private final Set<String> erased = new HashSet<>();
    private Policy policy = Policy.DEFAULT;
    private long position;

    public Model() {
        spellings.follow(policy);
    }

    /** Applies the next log entry. An event other than a link must come with the {@code ts} that the log shows for it. */
    public Outcome apply(long at, Entry entry) {
        position = at;
        profiles.beginEvent(position);
        Outcome outcome = switch (entry) {
            case Policy newPolicy -> follow(newPolicy);
            case Event event -> applyOnce(event);
        };
        if (!policy.autoRepair()) {
            repair.forget();
        }
        return outcome;
    }

    /** The next step of automatic repair, which counts as taken. Apply it and ask again, until it is empty. */
    public List<Event> nextRepairs() {
        return repair.nextStep(policy, position);
    }

    public boolean wasEverUnblocked(String identifier) {
        Member member = find(identifier);
        return member != null && blocks.wasEverLifted(member);
    }

    /** Whether repair may block it, if it is a hub. */
    public boolean mayBeBlocked(String identifier) {
        Member member = find(identifier);
        return member != null && !blocks.has(member) && !blocks.wasEverLifted(member);
    }

    /** Whether repair would be right to send this block or part now. */
    public boolean isDue(Event entry) {
        Member member = find(entry.identifiers().getFirst());
        if (member == null || !policy.autoRepair()) {
            return false;
        }
        return entry.op() == Op.PART
                ? Repair.needsParting(member)
                : mayBeBlocked(member.name) && Repair.isHub(member, policy);
    }

    /** The position of the latest unblock or split that calls for this retry now, however long ago that was. */
    public OptionalLong causeOf(Event retry) {
        Claim claim = retry.identifiers().size() == 2
                ? claims.find(spellings.key(retry.pairs().getFirst()))
                : null;
        return claim == null ? OptionalLong.empty() : repair.causeOf(claim, policy);
    }

    /** How many pairs it has, with the retracted ones. */
    public int partnersOf(String identifier) {
        Member member = find(identifier);
        return member == null ? 0 : member.claims.size() + member.retracted;
    }

    /** Whether its partners may be a person's of many years, or aliases, so that their number need not get it blocked. */
    public boolean isPersonal(String identifier) {
        Member member = find(identifier);
        return member != null
                && (member.is("email")
                        || member.profile.oldestLogin != null
                        || member.claims.keySet().stream().anyMatch(partner -> partner.isAlias));
    }

    /** The net effect of the entry applied last. */
    public List<Change<Long>> lastChanges() {
        return profiles.changesOfEvent();
    }

    public @Nullable Profile resolve(String identifier) {
        Member member = find(identifier);
        return member == null ? null : member.profile;
    }

    /** The identifier as answers spell it. */
    public String shown(String identifier) {
        return spellings.shown(identifier);
    }

    /** The profile with this ID, or the one that a retired ID redirects to. Null if the ID is gone. */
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
        claims.held().forEach(claim -> shown.put(claim.shown(), Objects.requireNonNull(claim.reason)));
        return shown;
    }

    public int heldCount() {
        return claims.held().size();
    }

    public Set<String> blocked() {
        return blocks.names(key -> !isErased(key));
    }

    public Set<String> blockedAndErased() {
        return blocks.names(this::isErased);
    }

    /** Whether it has been erased, and has not come back. */
    public boolean isErased(String identifier) {
        return !erased.isEmpty() && erased.contains(spellings.key(identifier));
    }

    public boolean isBelowFloor(String identifier, long ts) {
        return floors.cover(spellings.key(identifier), ts);
    }

    public Map<String, Long> horizons() {
        return horizons.all();
    }

    /** The identifiers that a sweep with these times, by type, has yet to remove. */
    public List<String> lastSeenBefore(Map<String, Long> times) {
        return profiles.all().stream()
                .flatMap(profile -> profile.all.stream())
                .filter(member -> member.seen < times.getOrDefault(Horizons.typeOf(member.key), Long.MIN_VALUE))
                .map(member -> member.name)
                .sorted()
                .toList();
    }

    /** The same expiry as a sweep would send it, with as many of the held partners as one event takes. */
    public Event withHeldPartners(Event expiry) {
        Stream<String> partners = stored(expiry)
                .flatMap(member -> member.claims.values().stream())
                .filter(Claim::isHeld)
                .flatMap(claim -> claim.ends().stream())
                .map(member -> member.name);
        List<String> named = Stream.concat(expiry.identifiers().stream(), partners)
                .distinct()
                .limit(IDENTIFIERS_MAX)
                .toList();
        return new Event(expiry.op(), expiry.id(), expiry.ts(), named);
    }

    public Policy policy() {
        return policy;
    }

    public boolean isLinked(Pair pair) {
        Claim claim = claims.find(spellings.key(pair));
        return claim != null && claim.linked;
    }

    /** The number of pairs in a shortest chain between two identifiers, if there is a chain. */
    public OptionalInt distance(String from, String to) {
        Member start = find(from);
        Integer pairs = start == null ? null : Profiles.reachableFrom(start).get(find(to));
        return pairs == null ? OptionalInt.empty() : OptionalInt.of(pairs);
    }

    private @Nullable Member find(String identifier) {
        return profiles.find(spellings.key(identifier));
    }

    private Outcome follow(Policy newPolicy) {
        policy = newPolicy;
        spellings.follow(policy);
        claims.follow(policy);
        profiles.follow(policy);
        return Outcome.of(Status.APPLIED);
    }

    private Outcome applyOnce(Event event) {
        List<String> keys = keysOf(event);
        boolean isRemembered = !NEVER_DUPLICATES.contains(event.op());
        if (isRemembered && !remembered.add(new Event(event.op(), event.id(), Event.NO_TS, keys))) {
            return Outcome.of(Status.DUPLICATE);
        }
        if (TAKE_PHONES_AWAY.contains(event.op())
                && !(event.isOfRevert() && Set.of(Op.UNLINK, Op.HOLD).contains(event.op()))) {
            stored(event).forEach(member -> claims.rememberPhones(member.profile, event.op()));
        }
        return switch (event.op()) {
            case LINK, RELEASE -> claimWhatCounts(event);
            case RETRY -> claim(event, Event.pairsOf(keys));
            case UNLINK -> unlink(Event.pairsOf(keys), event);
            case HOLD -> hold(Event.pairsOf(keys), event);
            case BLOCK -> block(event);
            case UNBLOCK -> unblock(event);
            case PART -> part(event);
            case EXPIRE -> expire(event);
            case ERASE -> erase(event, keys);
            case UNSUPPRESS -> {
                int before = floors.suppressions();
                boolean liftedAll = true;
                for (String key : keys) {
                    liftedAll &= floors.unsuppress(key, event.ts() == 0 ? Long.MAX_VALUE : event.ts());
                }
                yield liftedAll
                        ? new Outcome(
                                Status.APPLIED, Map.of(), false, Set.of(), before - floors.suppressions(), Set.of())
                        : Outcome.of(Status.STALE);
            }
            case CONCEAL -> Outcome.of(Status.APPLIED);
            case DETACH -> {
                Stream.ofNullable(claims.find(Event.pairsOf(keys).getFirst()))
                        .filter(Claim::isHeld)
                        .forEach(claims::delete);
                yield Outcome.of(Status.APPLIED);
            }
        };
    }

    private Outcome claimWhatCounts(Event event) {
        boolean isKnownById = event.op() == Op.LINK && event.id() != null;
        Event name = Event.of(
                Op.LINK, String.valueOf(event.id()), event.identifiers().toArray(String[]::new));
        claims.isResent = isKnownById && !remembered.add(name);
        claims.isResentConfirmation = isKnownById && event.confirmed() && !remembered.add(name.asConfirmed());
        boolean releasesErased =
                event.op() == Op.RELEASE && event.identifiers().stream().anyMatch(this::isErased);
        List<String> admitted = releasesErased ? List.of() : floors.admit(withoutResent(event), event.ts(), horizons);
        boolean isAnchored = anchorAmong(event.identifiers().stream().filter(each -> !policy.isAlias(each)))
                .map(spellings::key)
                .filter(admitted::contains)
                .filter(best -> event.identifiers().stream()
                        .filter(each -> !policy.isAlias(each) && Identifiers.areRankedByPolicy(best, each))
                        .allMatch(rival -> admitted.contains(spellings.key(rival))))
                .isPresent();
        List<String> counted = event.identifiers().stream()
                .filter(each -> admitted.contains(spellings.key(each)) && (isAnchored || !policy.isAlias(each)))
                .toList();
        List<String> expired = event.identifiers().stream()
                .filter(each -> horizons.cover(each, event.ts()) && !isBelowFloor(each, event.ts()))
                .toList();
        Set<String> ignored = expired.stream().filter(each -> !isErased(each)).collect(Collectors.toSet());
        if (counted.isEmpty()) {
            List<String> barred = event.identifiers().stream()
                    .filter(each -> !policy.isAlias(each)
                            || expired.contains(each)
                            || isErased(each)
                            || isBelowFloor(each, event.ts()))
                    .toList();
            Status status =
                    barred.isEmpty() ? Status.ALIASES_ALONE : expired.equals(barred) ? Status.EXPIRED : Status.ERASED;
            return new Outcome(status, Map.of(), false, ignored);
        }
        List<String> anchors =
                counted.stream().filter(each -> !policy.isAlias(each)).toList();
        List<String> fresh = counted.stream()
                .filter(each -> event.op() != Op.LINK
                        || find(each) != null
                        || !(claims.isResent
                                || (policy.isAlias(each)
                                        && claims.isStale(Pair.of(anchorOf(each, anchors, event), each), event))))
                .toList();
        Event rest = fresh.equals(event.identifiers())
                ? event
                : new Event(event.op(), event.id(), event.ts(), fresh, event.confirmed());
        Outcome outcome = claim(rest, Event.pairsOf(keysOf(rest)));
        boolean isStale = outcome.status() == Status.APPLIED && fresh.size() < counted.size();
        return new Outcome(isStale ? Status.STALE : outcome.status(), outcome.held(), false, ignored);
    }

    private Optional<String> anchorAmong(Stream<String> strongestFirst) {
        return strongestFirst.min(Comparator.comparingInt(each -> Member.ownerClassOf(each, policy)));
    }

    /** The key of the strongest, unless the link has come before and found another the strongest, under another policy. */
    private String anchorOf(String alias, List<String> others, Event event) {
        String best = spellings.key(anchorAmong(others.stream()).orElseThrow());
        return others.stream()
                .map(spellings::key)
                .filter(rival -> event.op() == Op.LINK
                        && Identifiers.areRankedByPolicy(best, rival)
                        && claims.hasSeen(Pair.of(rival, alias), event)
                        && !claims.hasSeen(Pair.of(best, alias), event))
                .findFirst()
                .orElse(best);
    }

    /** Those without an alias, and then each alias with its anchor. */
    private List<Pair> pairsTried(List<Pair> all, List<Member> named, Event event) {
        List<String> aliases = named.stream()
                .filter(member -> member.isAlias)
                .map(member -> member.key)
                .toList();
        List<String> others = named.stream()
                .filter(member -> !member.isAlias)
                .map(member -> member.name)
                .toList();
        return Stream.concat(
                        all.stream()
                                .filter(pair -> !aliases.contains(pair.stronger()) && !aliases.contains(pair.weaker())),
                        aliases.stream()
                                .filter(_ -> !others.isEmpty())
                                .map(alias -> Pair.of(anchorOf(alias, others, event), alias)))
                .toList();
    }

    /** A link that has come before brings nobody back. */
    private List<String> withoutResent(Event link) {
        List<String> keys = keysOf(link);
        List<String> gone = keys.stream()
                .filter(key -> claims.isResent && erased.contains(key))
                .toList();
        return gone.stream().anyMatch(Floors::isPerson)
                ? List.of()
                : keys.stream().filter(key -> !gone.contains(key)).toList();
    }

    /** Repair is not told of the splits, so nobody gains what a removed member had. */
    private Outcome expire(Event event) {
        horizons.raise(Objects.requireNonNull(event.id()), event.ts());
        List<Member> named = stored(event).toList();
        List<Member> due = due(event).toList();
        // An entry reads only what it names, so a member stays until entries have named all its held partners.
        for (Member member : due.reversed()) {
            for (Member partner : named) {
                Claim claim = member.claims.get(partner);
                if (claim != null && claim.isHeld()) {
                    claims.delete(claim);
                    partner.noteExpiryOf(member);
                }
            }
        }
        List<Member> leaving = due.stream()
                .filter(member -> member.claims.values().stream().noneMatch(Claim::isHeld))
                .toList();
        for (Member member : leaving) {
            claims.noteExpiry(member);
            member.claims.keySet().forEach(partner -> partner.noteExpiryOf(member));
        }
        Stream<Member> aliases = leaving.stream().flatMap(Member::aliases).filter(alias -> alias.claims.size() == 1);
        remove(Stream.concat(leaving.stream(), aliases).toList());
        return Outcome.of(Status.APPLIED);
    }

    /** The stored identifiers that an expiry names, and that were last seen before it. */
    public Set<String> dueUnder(Event expiry) {
        return due(expiry).map(member -> member.name).collect(Collectors.toSet());
    }

    private Stream<Member> due(Event expiry) {
        return stored(expiry)
                .filter(member -> Horizons.typeOf(member.key).equals(expiry.id()) && member.seen < expiry.ts());
    }

    private Outcome erase(Event event, List<String> keys) {
        var targets = new LinkedHashSet<Member>();
        stored(event).forEach(member -> targets.addAll(event.onlyNamed() ? List.of(member) : member.profile.all));
        targets.addAll(targets.stream().flatMap(Member::aliases).toList());
        Set<Member> direct = Set.copyOf(targets);
        targets.addAll(targets.stream().flatMap(this::heldAliasesOf).toList());
        var heldPartners = new HashSet<String>();
        var others = new HashSet<String>();
        keys.forEach(key -> floors.raise(key, event.ts()));
        for (Member target : targets) {
            floors.raise(target.key, Math.max(event.ts(), target.seen));
            others.add(target.name);
            target.claims.forEach((partner, claim) -> {
                floors.raise(target.key, claim.mark);
                if (direct.contains(target)) {
                    (claim.isHeld() ? heldPartners : others).add(partner.name);
                }
            });
        }
        if (event.suppress()) {
            long since = event.datesItsSuppression() ? event.ts() : Long.MIN_VALUE;
            keys.forEach(key -> floors.suppress(key, since));
            targets.stream().filter(Member::isLoginOrEmail).forEach(target -> floors.suppress(target.key, since));
        }
        remove(targets);
        targets.forEach(target -> spellings.forget(target.key));
        targets.forEach(target -> erased.add(target.key));
        erased.addAll(keys);
        heldPartners.removeAll(others);
        return new Outcome(Status.APPLIED, Map.of(), false, Set.of(), targets.size(), heldPartners);
    }

    /** Those that were its own until a block. */
    private Stream<Member> heldAliasesOf(Member anchor) {
        return anchor.claims.values().stream()
                .filter(claim -> claim.reason == HoldReason.BLOCKED)
                .filter(claim -> claim.hasLinked)
                .map(claim -> claim.otherThan(anchor))
                .filter(alias -> alias.isAlias
                        && policy.isAlias(alias.name)
                        && alias.profile.all.size() == 1
                        && !blocks.has(alias));
    }

    private void remove(Collection<Member> leaving) {
        for (Member member : leaving) {
            List.copyOf(member.claims.values()).forEach(claims::delete);
            repair.forget(member);
        }
        profiles.remove(leaving);
    }

    /** In the order of the event's own spelling. */
    private List<String> keysOf(Event event) {
        return event.identifiers().stream().map(spellings::key).distinct().toList();
    }

    private Outcome claim(Event event, List<Pair> allPairs) {
        List<Member> named = event.op() == Op.RETRY
                ? stored(event).toList()
                : event.identifiers().stream()
                        .map(each -> see(each, event.ts()))
                        .toList();
        List<Pair> pairs = new ArrayList<>(event.op() == Op.RETRY ? allPairs : pairsTried(allPairs, named, event));
        for (Pair pair : List.copyOf(pairs)) {
            if (claims.keepsOnlyAMark(pair, event)) {
                pairs.removeIf(each -> each.equals(pair) && claims.find(pair) == null);
                continue;
            }
            switch (event.op()) {
                case LINK -> claims.link(pair, event, named.getFirst());
                case RELEASE -> claims.release(pair, event.ts());
                default -> claims.retry(pair, event);
            }
        }
        profiles.settleIds(named);
        return outcomeOf(pairs);
    }

    private Member see(String identifier, long ts) {
        if ((!claims.isResent && spellings.learn(identifier)) || isErased(identifier)) {
            blocks.respell(spellings.key(identifier), identifier);
        }
        Member member = profiles.see(spellings.key(identifier), shown(identifier), policy.isAlias(identifier));
        member.seen = Math.max(member.seen, ts);
        erased.remove(member.key);
        return member;
    }

    private Outcome hold(List<Pair> pairs, Event event) {
        List<Claim> parted = pairs.stream()
                .map(claims::find)
                .filter(claim -> claim != null && (claim.cut || claim.linked))
                .toList();
        for (Claim claim : parted) {
            if (event.isOfRevert()) {
                claim.keepFor(null);
            } else if (claim.linked) {
                claims.suspend(claim, Rivals.holderOf(claim.first.profile));
            }
            if (claim.cut) {
                claim.uncut();
                claims.putInLine(claim);
            }
        }
        List<Claim> links = pairs.stream()
                .map(claims::find)
                .filter(claim -> claim != null && claim.isLinked())
                .toList();
        links.forEach(link -> claims.hold(link, HoldReason.SHARED));
        links.forEach(link -> link.deferred = event.saysItWas("deferred"));
        if (event.saysItWas("doubted")) {
            links.forEach(claims::dateConfirmation);
            links.forEach(link -> link.doubted = true);
        }
        links.stream()
                .filter(link -> event.saysItWas("first") && link.isOfMatches())
                .forEach(link -> link.ends().forEach(Member::trustMatch));
        profiles.disconnect(links);
        return Outcome.of(Status.APPLIED);
    }

    private Outcome unlink(List<Pair> pairs, Event event) {
        List<Claim> links = new ArrayList<>();
        pairs.stream()
                .map(claims::find)
                .filter(claim -> claim != null && claim.claimant != null && !claim.hasAlias())
                .flatMap(claim -> claim.ends().stream())
                .forEach(end -> repair.noteSplit(Rivals.claimable(end.profile).toList(), position));
        pairs.forEach(pair -> claims.retract(pair, event).forEach(links::add));
        List<Member> named = stored(event).toList();
        named.stream()
                .filter(alias -> alias.isAlias && !event.isOfRevert())
                .filter(alias -> named.stream()
                                .filter(other -> other.profile.id == alias.profile.id)
                                .count()
                        > 1)
                .flatMap(alias -> alias.links().stream())
                .toList()
                .forEach(link -> links.add(claims.detach(link, event.ts())));
        repair.noteSplit(profiles.disconnect(links), position);
        return new Outcome(Status.APPLIED, Map.of(), pairs.stream().anyMatch(this::inOneProfile));
    }

    private Outcome block(Event event) {
        event.identifiers().forEach(each -> blocks.add(spellings.key(each), listedAs(each), event.ts()));
        List<Claim> provisional = stored(event)
                .filter(member -> member.introduced)
                .flatMap(member -> member.profile.all.stream())
                .flatMap(member -> member.links().stream())
                .filter(link -> link.provisional)
                .distinct()
                .toList();
        List<Claim> cut =
                linksOf(event).filter(link -> !provisional.contains(link)).toList();
        provisional.forEach(
                link -> claims.hold(link, blocks.hasAnEndOf(link) ? HoldReason.BLOCKED : HoldReason.SHARED));
        stored(event).forEach(claims::cut);
        List<Claim> links = Stream.concat(provisional.stream(), cut.stream()).toList();
        repair.noteSplit(profiles.disconnect(links), position);
        return Outcome.of(Status.APPLIED);
    }

    private Outcome unblock(Event event) {
        boolean liftedAll = true;
        for (String identifier : event.identifiers()) {
            Member member = find(identifier);
            if (!blocks.lift(spellings.key(identifier), listedAs(identifier), event.ts())) {
                liftedAll = false;
            } else if (member != null) {
                repair.noteUnblock(member, position);
            }
        }
        return Outcome.of(liftedAll ? Status.APPLIED : Status.STALE);
    }

    /** Repair is not told of this split, so whoever contests an introduction gains nothing by it. */
    private Outcome part(Event event) {
        List<Claim> links = linksOf(event).filter(link -> link.provisional).toList();
        links.forEach(link -> claims.hold(link, HoldReason.SHARED));
        profiles.disconnect(links);
        return Outcome.of(Status.APPLIED);
    }

    /** An identifier that has no profile is listed as it was spelt. */
    private String listedAs(String identifier) {
        return find(identifier) == null ? identifier : shown(identifier);
    }

    private Stream<Member> stored(Event event) {
        return event.identifiers().stream().map(this::find).filter(Objects::nonNull);
    }

    private Stream<Claim> linksOf(Event event) {
        return stored(event).flatMap(member -> member.links().stream());
    }

    private boolean inOneProfile(Pair pair) {
        Profile a = resolve(pair.stronger());
        Profile b = resolve(pair.weaker());
        return a != null && b != null && a.id == b.id;
    }

    private Outcome outcomeOf(List<Pair> pairs) {
        var held = new TreeMap<Pair, HoldReason>();
        boolean allStand = true;
        for (Pair pair : pairs) {
            Claim claim = claims.find(pair);
            if (claim == null) {
                allStand = false;
            } else if (claim.reason != null) {
                held.put(claim.shown(), claim.reason);
            }
        }
        if (!held.isEmpty()) {
            return new Outcome(Status.HELD, held, false);
        }
        return Outcome.of(allStand ? Status.APPLIED : Status.STALE);
    }
}
