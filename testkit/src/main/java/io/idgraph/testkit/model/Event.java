package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An event. Its identifiers are kept strongest first and without repeats, however they were given. */
public record Event(Op op, @Nullable String id, long ts, List<String> identifiers, Set<Flag> flags) implements Entry {
    /** The {@code ts} of an event sent without one. */
    public static final long NO_TS = Long.MIN_VALUE;

    public Event {
        var sorted = new TreeSet<>(Identifiers.STRONGEST_FIRST);
        sorted.addAll(identifiers);
        identifiers = List.copyOf(sorted);
        // In the order of their declaration, so that an event prints the same in every run.
        flags = flags.isEmpty() ? Set.of() : Collections.unmodifiableSet(EnumSet.copyOf(flags));
    }

    public Event(Op op, @Nullable String id, long ts, List<String> identifiers) {
        this(op, id, ts, identifiers, Set.of());
    }

    public Event(Op op, @Nullable String id, long ts, List<String> identifiers, boolean confirmed) {
        this(op, id, ts, identifiers, confirmed ? Set.of(Flag.CONFIRMED) : Set.of());
    }

    public static Event link(long ts, String... identifiers) {
        return new Event(Op.LINK, null, ts, List.of(identifiers));
    }

    public static Event unlink(String id, long ts, String... identifiers) {
        return new Event(Op.UNLINK, id, ts, List.of(identifiers));
    }

    public static Event erase(String id, long ts, String... identifiers) {
        return new Event(Op.ERASE, id, ts, List.of(identifiers));
    }

    /** An event without a time. */
    public static Event of(Op op, String id, String... identifiers) {
        return new Event(op, id, NO_TS, List.of(identifiers));
    }

    public Event asConfirmed() {
        return with(Flag.CONFIRMED);
    }

    public Event with(Flag flag) {
        var more = EnumSet.of(flag);
        more.addAll(flags);
        return new Event(op, id, ts, identifiers, more);
    }

    public Event naming(List<String> others) {
        return new Event(op, id, ts, others, flags);
    }

    public boolean is(Flag flag) {
        return flags.contains(flag);
    }

    public boolean confirmed() {
        return is(Flag.CONFIRMED);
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
        return (op == Op.BLOCK || op == Op.RETRY) && id != null && id.startsWith("auto-");
    }

    public Event withoutTs() {
        var others = EnumSet.complementOf(EnumSet.of(Flag.RECEIVED));
        others.retainAll(flags);
        return new Event(op, id, NO_TS, identifiers, others);
    }
}
