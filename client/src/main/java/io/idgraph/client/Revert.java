package io.idgraph.client;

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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unlinks that undo a range of a tenant's log. Planning them reads the log and changes nothing. */
public final class Revert {
    private static final String ID = "revert-";

    /** It has the cluster take an unlink's pair off the counts that make a hub. */
    private static final String ID_OF_NEW = ID + "new-";

    static final String ID_OF_WELD = ID + "weld-";

    /** In an ID that needs no other word, which a person might otherwise choose for a ticket. */
    private static final List<String> OWN = List.of("idgraph");

    private static final String UNCONFIRMED = "unconfirmed";

    private static final Pattern ANY_ID = Pattern.compile(
            ID
                    + "(?![0-9]+$)(new-|weld-)?[0-9]+(-(deferred|doubted|first|freed|idgraph|introduced|overtook|unconfirmed))*");

    /** A pair to retract, with the positions at which the range first and last held or linked it. */
    record Wrong(List<String> pair, long since, long position, boolean isLinked, boolean isNew, List<String> was) {
        Event unlink() {
            return new Event(
                    "unlink",
                    idWith((isNew ? ID_OF_NEW : ID) + position, isNew || !was.isEmpty() ? was : OWN),
                    null,
                    pair);
        }

        /** Earlier releases' IDs could lack words. */
        boolean wasRetractedBy(LogEntry entry) {
            return (ID + position).equals(entry.id());
        }
    }

    /** What a pair was until the range confirmed it at this position. */
    private record Confirmation(LogEntry.Before before, long position) {
        Event withdrawal() {
            return new Event("retry", idWith(ID + position, before.was()), null, before.pair());
        }
    }

    /** As {@link Tenant#effectiveLog}. */
    public interface EffectiveLog {
        List<LogEntry> page(long after, int limit);
    }

    private final LogRange range;
    private final PairNames names;
    private final EarlierLinks earlierLinks;
    private final ClockSigns clocks;

    // All by the pair's name.
    private final Map<List<String>, Wrong> wrong = new LinkedHashMap<>();
    private final Set<List<String>> linkedByOthers = new HashSet<>();
    /** Linked when the range began, and taken apart in it. */
    private final Set<List<String>> older = new HashSet<>();
    /** Unlinked in the range by an entry that does not say whether they were linked. */
    private final Set<List<String>> unlinkedBlindly = new HashSet<>();
    /** Linked or held since, and perhaps linked when the range began. */
    private final Set<List<String>> unclear = new HashSet<>();

    /** Confirmed in the range while they stayed held or linked. */
    private final Map<List<String>, Confirmation> confirmations = new LinkedHashMap<>();

    /** The unlinks that an earlier release has sent. A second run must send what the first did. */
    private final Map<List<String>, Event> sentWithoutWords = new HashMap<>();

    private final Map<List<String>, Event> restorations = new LinkedHashMap<>();
    private final Set<List<String>> spared = new HashSet<>();

    private final Set<List<String>> doubts = new LinkedHashSet<>();
    private final Set<String> blocked = new LinkedHashSet<>();
    private final Map<String, String> stillBlocked = new LinkedHashMap<>();
    private long first;
    private long last;
    private long readThrough;
    private long entries;
    private boolean hasEarlierEnds;
    private boolean freesClaims;

    private Revert(LogRange range, PairNames names) {
        this.range = range;
        this.names = names;
        earlierLinks = new EarlierLinks(names);
        clocks = new ClockSigns(range);
    }

    /** {@link Tenant#planRevert} for a log from elsewhere, which is whole between the two positions. */
    public static Revert plan(LogRange range, EffectiveLog log, long keptFrom, long end) {
        return plan(range, log, keptFrom, end, false);
    }

    /** The same, with {@code hashed_emails} as the tenant's policy has it. */
    public static Revert plan(LogRange range, EffectiveLog log, long keptFrom, long end, boolean hashedEmails) {
        var names = new PairNames(hashedEmails);
        var reader = new RangeReader(log, keptFrom, end);
        Revert revert = new Revert(range, names).read(reader);
        if (revert.unclear.isEmpty()) {
            return revert;
        }
        var traced = new Revert(range, names);
        revert.unclear.forEach(name -> traced.earlierLinks.trace(name, keptFrom == 1));
        try {
            reader.after(keptFrom - 1)
                    .takeWhile(entry -> entry.position() < revert.first)
                    .forEach(traced.earlierLinks::follow);
        } catch (IdgraphException e) {
            if (e.status() != 410) {
                throw e;
            }
            return revert;
        }
        return traced.read(reader);
    }

    /**
     * Says that all of the range's pairs are wrong, so that the unconfirmed claims that they had held may link. Otherwise those
     * stay held until they are confirmed, since a stranger's claim would take the identifier of a right pair.
     */
    public Revert freeingClaims() {
        freesClaims = true;
        return this;
    }

    boolean freesClaims() {
        return freesClaims;
    }

    /** The range's first and last effective entry, whoever sent them. Both are 0 if it has none. */
    public LogRange positions() {
        return LogRange.ofPositions(first, last).sentWith(range.keyId());
    }

    /** The cluster puts back what the words say. */
    static String idWith(String id, List<String> was) {
        return was.isEmpty() ? id : id + "-" + String.join("-", was);
    }

    /** Held pairs come first, since a split has them tried again. Sending one twice changes nothing. */
    public List<Event> unlinks() {
        return wrong.values().stream()
                .sorted(Comparator.comparing(Wrong::isLinked).thenComparingLong(each -> -each.position()))
                .map(each -> sentWithoutWords.getOrDefault(names.of(each.pair()), each.unlink()))
                .toList();
    }

    /**
     * The events that take back what the range confirmed of older pairs. They go before the unlinks, whose splits would
     * let such a pair link. Sending one twice changes nothing.
     */
    public List<Event> withdrawals() {
        return confirmations.entrySet().stream()
                .filter(each -> !wrong.containsKey(each.getKey()))
                .map(each -> each.getValue().withdrawal())
                .toList();
    }

    public int heldPairs() {
        return wrong.size() - linkedPairs();
    }

    public int linkedPairs() {
        return (int) wrong.values().stream().filter(Wrong::isLinked).count();
    }

    /** How many pairs are not retracted, because the range only linked again what had been taken apart. */
    public int sparedPairs() {
        return spared.size();
    }

    /** How many effective entries the range has. None may mean a mistyped key ID or time zone. */
    public long entries() {
        return entries;
    }

    /** The identifiers that anybody blocked in the range, and its pairs' ends that are blocked since. Unlinks lift no block. */
    public Set<String> blocked() {
        return Collections.unmodifiableSet(blocked);
    }

    /** The pairs of which entries from before the fifth edition do not say whether they were linked before the range. */
    public Set<List<String>> doubts() {
        return Collections.unmodifiableSet(doubts);
    }

    /** Whether it is any revert's. */
    boolean hasSent(LogEntry entry) {
        return entry.id() != null
                && !entry.op().equals("link")
                && (ANY_ID.matcher(entry.id()).matches() || retractsWithoutWords(entry));
    }

    private boolean retractsWithoutWords(LogEntry entry) {
        Wrong retracted = entry.op().equals("unlink") ? wrong.get(names.of(entry.identifiers())) : null;
        return retracted != null && retracted.wasRetractedBy(entry);
    }

    /** Releases of the pairs from before the range that only the revert of a later range has left apart. */
    public List<Event> restorations() {
        return List.copyOf(restorations.values());
    }

    Collection<Wrong> wrongPairs() {
        return wrong.values();
    }

    boolean undoes(LogEntry entry, List<String> pair) {
        Wrong retracted = wrong.get(names.of(pair));
        return retracted != null && entry.position() <= retracted.position();
    }

    Event end(long tenantsPosition) {
        return RevertEnd.of(first, last, range.keyId(), tenantsPosition);
    }

    /** Whether any revert has finished since the range began. */
    boolean hasEarlierEnds() {
        return hasEarlierEnds;
    }

    /**
     * A pair that linked after the range owes that to a confirmation anywhere in it.
     *
     * @param senders the keys that held or linked it in the range, with null for the cluster itself
     */
    boolean isCovered(Wrong pair, Set<@Nullable String> senders, RevertEnd end) {
        return pair.position() <= last
                ? !senders.isEmpty() && senders.stream().allMatch(key -> end.covers(pair.since(), pair.position(), key))
                : end.covers(first, last, range.keyId());
    }

    boolean reverts(LogEntry entry) {
        return first <= entry.position() && entry.position() <= last && isOfKey(entry);
    }

    boolean wasLinkedBefore(List<String> name) {
        return older.contains(name);
    }

    boolean hasBlockedEnd(List<String> name) {
        return name.stream().anyMatch(stillBlocked::containsKey);
    }

    PairNames names() {
        return names;
    }

    long firstPosition() {
        return first;
    }

    /** Adds the pairs that have linked on the range's confirmations since it was planned. */
    void catchUp(RangeReader reader) {
        if (!confirmations.isEmpty()) {
            reader.after(readThrough).forEach(entry -> take(entry, false));
        }
    }

    private Revert read(RangeReader reader) {
        reader.read(range, entry -> take(entry, true), entry -> take(entry, false));
        if (entries > 0) {
            reader.after(readThrough).forEach(entry -> take(entry, false));
        }
        clocks.check(positions());
        addLaterBlocks();
        return this;
    }

    private boolean isOfKey(LogEntry entry) {
        return range.keyId() == null || range.keyId().equals(entry.keyId());
    }

    private void take(LogEntry entry, boolean isInRange) {
        readThrough = entry.position();
        clocks.follow(entry);
        if (isInRange) {
            first = first == 0 ? entry.position() : first;
            last = entry.position();
        } else if (first == 0) {
            return;
        }
        if (RevertEnd.in(entry).isPresent()) {
            hasEarlierEnds = true;
            return;
        }
        boolean isOfKey = isOfKey(entry);
        boolean isReverted = isInRange && isOfKey;
        entries += isReverted ? 1 : 0;
        switch (entry.op()) {
            case "block" -> takeBlock(entry, isInRange);
            case "unblock" -> names.of(entry.identifiers()).forEach(stillBlocked::remove);
            case "unlink", "hold" -> takeCut(entry, isReverted);
            default -> entry.linked().forEach(pair -> takeLink(entry, pair, isInRange, isOfKey));
        }
        for (List<String> pair : isReverted ? entry.held() : List.<List<String>>of()) {
            if (!wasLinked(names.of(pair))) {
                retract(entry, pair, false);
            }
        }
        takeConfirmations(entry, isReverted);
        earlierLinks.follow(entry);
    }

    private void takeConfirmations(LogEntry entry, boolean isReverted) {
        for (LogEntry.Before before : isReverted ? entry.before() : List.<LogEntry.Before>of()) {
            if (before.was().contains(UNCONFIRMED)) {
                confirmations.putIfAbsent(names.of(before.pair()), new Confirmation(before, entry.position()));
            }
        }
        boolean isWithdrawal =
                hasSent(entry) && Objects.requireNonNull(entry.id()).endsWith(UNCONFIRMED);
        if (isWithdrawal || (!isReverted && List.of("release", "unlink").contains(entry.op()))) {
            names.ofAllPairs(entry).forEach(confirmations::remove);
        }
    }

    /** Whether a held pair may owe this link to the range's confirmation. */
    private boolean linksByConfirmation(LogEntry entry, List<String> pair, long linkedUntil) {
        return confirmations.containsKey(names.of(pair))
                && linkedUntil == 0
                && !entry.op().equals("release")
                && !wasLinked(names.of(pair));
    }

    private void takeBlock(LogEntry entry, boolean isInRange) {
        if (isInRange) {
            blocked.addAll(entry.identifiers());
        }
        entry.identifiers().forEach(each -> stillBlocked.put(names.of(each), each));
    }

    private void takeLink(LogEntry entry, List<String> pair, boolean isInRange, boolean isOfKey) {
        List<String> name = names.of(pair);
        long until = earlierLinks.beforeLink(entry, pair);
        if (until == EarlierLinks.UNKNOWN || unlinkedBlindly.contains(name)) {
            unclear.add(name);
        }
        noteEndOfLink(name, until);
        restorations.remove(name);
        if (linksByConfirmation(entry, pair, until)) {
            retract(entry, pair, true);
            return;
        }
        if (!isInRange || !isOfKey) {
            if (older.contains(name) ? !isOfKey && entry.keyId() != null : isInRange) {
                linkedByOthers.add(name);
            }
            return;
        }
        // A cut pair returns without anybody's help. If it needed a wrong merge to, it is a weld.
        boolean returns = entry.wereCut().contains(pair) && !entry.op().equals("release");
        if (wrong.containsKey(name) || !(wasLinked(name) || returns || until == EarlierLinks.UNKNOWN)) {
            retract(entry, pair, true);
            return;
        }
        spared.add(name);
        if (until == EarlierLinks.UNKNOWN) {
            doubts.add(pair);
        }
    }

    private void takeCut(LogEntry entry, boolean isReverted) {
        if (hasSent(entry)) {
            if (retractsWithoutWords(entry)) {
                sentWithoutWords.put(
                        names.of(entry.identifiers()), new Event("unlink", entry.id(), null, entry.identifiers()));
            }
            entry.allPairs().forEach(pair -> takeOtherRevert(entry, pair));
        } else if (!isReverted) {
            for (List<String> name : names.ofAllPairs(entry)) {
                older.remove(name);
                linkedByOthers.remove(name);
                restorations.remove(name);
            }
        } else {
            for (List<String> pair : entry.allPairs()) {
                long until = earlierLinks.beforeCut(entry, pair);
                noteEndOfLink(names.of(pair), until);
                if (until == EarlierLinks.UNKNOWN) {
                    unlinkedBlindly.add(names.of(pair));
                }
            }
        }
    }

    private void takeOtherRevert(LogEntry cut, List<String> pair) {
        List<String> name = names.of(pair);
        if (linkedByOthers.contains(name) || wrong.containsKey(name)) {
            return;
        }
        if (older.contains(name) && earlierLinks.beforeCut(cut, pair) == cut.position()) {
            restorations.put(
                    name,
                    new Event("release", idWith(ID + cut.position(), OWN), Objects.requireNonNull(cut.ts()), pair));
        } else if (unclear.contains(name)) {
            doubts.add(pair);
        }
    }

    private void noteEndOfLink(List<String> name, long position) {
        if (first <= position && position <= last && !wrong.containsKey(name) && !linkedByOthers.contains(name)) {
            older.add(name);
        }
    }

    private boolean wasLinked(List<String> name) {
        return !wrong.containsKey(name) && (older.contains(name) || linkedByOthers.contains(name));
    }

    private void retract(LogEntry entry, List<String> pair, boolean isLinked) {
        List<String> name = names.of(pair);
        Wrong before = wrong.get(name);
        if (before == null && unlinkedBlindly.contains(name)) {
            unclear.add(name);
            doubts.add(pair);
        }
        long since = before == null ? entry.position() : before.since();
        boolean isNew = before == null ? !entry.wereHeld().contains(pair) : before.isNew();
        List<String> was = before != null && (before.isLinked() || !before.was().isEmpty())
                ? before.was()
                : entry.stateOf(pair).map(LogEntry.Before::was).orElse(List.of());
        Confirmation confirmation = confirmations.remove(name);
        if (confirmation != null && confirmation.before().was().contains("doubted") && !was.contains("doubted")) {
            was = Stream.concat(Stream.of("doubted"), was.stream()).toList();
        }
        sentWithoutWords.remove(name);
        wrong.put(name, new Wrong(pair, since, entry.position(), isLinked, isNew, was));
    }

    /** Repair blocks a hub only after the entries that made it one. */
    private void addLaterBlocks() {
        if (!stillBlocked.isEmpty()) {
            wrong.keySet().stream()
                    .flatMap(List::stream)
                    .map(stillBlocked::get)
                    .filter(Objects::nonNull)
                    .forEach(blocked::add);
        }
    }
}
