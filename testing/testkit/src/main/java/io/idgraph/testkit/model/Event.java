package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An event. Its identifiers are kept strongest first and without repeats, however they were given. */
public record Event(
        Op op,
        @Nullable String id,
        long ts,
        List<String> identifiers,
        boolean confirmed,
        boolean onlyNamed,
        boolean suppress)
        implements Entry {
    /** The {@code ts} of an event sent without one. */
    public static final long NO_TS = Long.MIN_VALUE;

    public Event {
        var sorted = new TreeSet<>(Identifiers.STRONGEST_FIRST);
        sorted.addAll(identifiers);
        identifiers = List.copyOf(sorted);
    }

    public Event(Op op, @Nullable String id, long ts, List<String> identifiers) {
        this(op, id, ts, identifiers, false);
    }

    public Event(Op op, @Nullable String id, long ts, List<String> identifiers, boolean confirmed) {
        this(op, id, ts, identifiers, confirmed, false, false);
    }

    public static Event erase(String id, long ts, List<String> identifiers, boolean onlyNamed, boolean suppress) {
        return new Event(Op.ERASE, id, ts, identifiers, false, onlyNamed, suppress);
    }

    public static Event link(long ts, String... identifiers) {
        return new Event(Op.LINK, null, ts, List.of(identifiers));
    }

    public static Event unlink(String id, long ts, String... identifiers) {
        return new Event(Op.UNLINK, id, ts, List.of(identifiers));
    }

    public static Event expire(String type, long horizon, List<String> identifiers) {
        return new Event(Op.EXPIRE, type, horizon, identifiers);
    }

    /** An event without a time. */
    public static Event of(Op op, String id, String... identifiers) {
        return new Event(op, id, NO_TS, List.of(identifiers));
    }

    public Event asConfirmed() {
        return new Event(op, id, ts, identifiers, true);
    }

    /** Every pair of the identifiers, in the order in which they are handled. */
    public List<Pair> pairs() {
        return pairsOf(identifiers);
    }

    static List<Pair> pairsOf(List<String> identifiers) {
        var pairs = new ArrayList<Pair>();
        for (int i = 0; i < identifiers.size(); i++) {
            for (int j = i + 1; j < identifiers.size(); j++) {
                pairs.add(Pair.of(identifiers.get(i), identifiers.get(j)));
            }
        }
        return pairs;
    }

    /** Whether automatic repair made it. */
    public boolean isAutomatic() {
        return (op == Op.BLOCK || op == Op.PART || op == Op.RETRY) && id != null && id.startsWith("auto-");
    }

    /** Whether its ID is a revert's, and has this word for what its pair was. */
    boolean saysItWas(String word) {
        return isOfRevert() && (id + "-").contains("-" + word + "-");
    }

    boolean isOfRevert() {
        return id != null
                && id.matches(
                        "revert-(?![0-9]+$)(new-|weld-)?[0-9]+(-(deferred|doubted|first|freed|idgraph|introduced|overtook|unconfirmed))*");
    }

    /** Whether no client sent it. */
    public boolean isFromSystem() {
        return isAutomatic()
                || op == Op.EXPIRE
                || op == Op.CONCEAL
                || op == Op.DETACH
                || (id != null && id.startsWith("auto-restore-"));
    }

    /** A restore carries a suppression's time in an entry of its own. Its other erasures have their floors' times. */
    boolean datesItsSuppression() {
        return !isFromSystem() || (id != null && id.startsWith("auto-restore-suppression-"));
    }

    public Event with(@Nullable String otherId, List<String> others) {
        return new Event(op, otherId, ts, others, confirmed, onlyNamed, suppress);
    }

    public Event withoutTs() {
        return ts == NO_TS ? this : new Event(op, id, NO_TS, identifiers, confirmed, onlyNamed, suppress);
    }
}
