package io.idgraph.graph.state;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a tenant keeps under an erased identifier's fingerprint. This is a stored format.
 *
 * @param changedAt the position at which its time or its suppression last changed
 * @param periods oldest first. The earlier ones tell which entries of the log must conceal the identifier
 * @param suppressedAt the time of its suppression, or {@link #UNDATED}. Its own cannot tell, since refused links raise it
 * @param erasedTs its time as the last erasure left it. Before the fifth edition, refused links raised this too
 * @param ignored links with these times leave it out too, until it returns
 */
public record ErasureTombstone(
        Fingerprint of, long changedAt, List<Period> periods, long suppressedAt, long erasedTs, IgnoredSpans ignored) {
    /** It is not suppressed, or has been since before the fifth edition. */
    static final long UNDATED = Long.MIN_VALUE;

    /** Announces the suppression's time, where the number of periods would be. A second announces the erased time, and a third the ignored ones. */
    private static final int DATED = 0;

    /** Beyond these, the log conceals the identifier in its oldest entries, even where it counted. */
    private static final int PERIODS_MAX = 128;

    private static final State[] STATES = State.values();

    /** The ordinals are stored. */
    public enum State {
        ERASED,
        SUPPRESSED,
        /** A later link has made it a member again. */
        RETURNED
    }

    /** From this position on, links and releases with these times leave the identifier out. */
    public record Period(long position, Times times, State state) {
        /** Announces times that have a gap, where the state would be. */
        private static final int WITH_GAP = 0x7F;

        public Period(long position, long ts, State state) {
            this(position, Times.upTo(ts), state);
        }

        private static Period read(ByteReader in, long changedAt) {
            long position = changedAt + in.zigzag();
            Times all = Times.upTo(in.zigzag());
            return new Period(position, in.skipIf(WITH_GAP) ? Times.read(in) : all, in.constant(STATES));
        }

        private void writeTo(ByteWriter out, long changedAt) {
            out.zigzag(position - changedAt).zigzag(times.last());
            if (times.haveGap()) {
                times.writeTo(out.u8(WITH_GAP));
            }
            out.constant(state);
        }
    }

    public ErasureTombstone(Fingerprint of, long changedAt, List<Period> periods) {
        this(of, changedAt, periods, UNDATED, periods.getLast().times.last(), IgnoredSpans.NONE);
    }

    public static ErasureTombstone read(ByteReader in) {
        return read(Fingerprint.read(in), in);
    }

    public void writeTo(ByteWriter out) {
        writeBody(of.writeTo(out));
    }

    public long ts() {
        return times().last();
    }

    public Times times() {
        return periods.getLast().times;
    }

    public State state() {
        return periods.getLast().state;
    }

    /** The positions of its first erasure, and of each that followed a return. */
    public List<Long> removals() {
        return periods.stream()
                .filter(period -> period.state != State.RETURNED)
                .map(Period::position)
                .toList();
    }

    /** False if an erasure of the identifier at this position cannot have acted. */
    public boolean mayBeErasedAt(long position) {
        Period period = periodAt(position);
        return changedAt >= position && period != null && period.state != State.RETURNED;
    }

    /** Whether the entry at this position came after an erasure of the identifier, and does not count it. */
    public boolean conceals(long position, Event entry) {
        Period before = periodAt(position - 1);
        return before != null
                && ((entry.op().sees() && before.times.include(entry.ts()))
                        || (before.state != State.RETURNED
                                && Objects.requireNonNull(periodAt(position)).state != State.RETURNED));
    }

    static ErasureTombstone read(Fingerprint of, ByteReader in) {
        long changedAt = in.varint();
        long suppressedAt = in.skipIf(DATED) ? in.zigzag() : UNDATED;
        Long erasedTs = in.skipIf(DATED) ? in.zigzag() : null;
        IgnoredSpans ignored = in.skipIf(DATED) ? IgnoredSpans.read(in) : IgnoredSpans.NONE;
        List<Period> periods = in.list(from -> Period.read(from, changedAt));
        if (periods.isEmpty()) {
            throw new MalformedException("a floor has no time");
        }
        return new ErasureTombstone(
                of,
                changedAt,
                periods,
                suppressedAt,
                erasedTs == null ? periods.getLast().times.last() : erasedTs,
                ignored);
    }

    ByteWriter writeBody(ByteWriter out) {
        out.varint(changedAt);
        if (suppressedAt != UNDATED || erasedTs != ts() || !ignored.isEmpty()) {
            out.u8(DATED).zigzag(suppressedAt);
        }
        if (erasedTs != ts() || !ignored.isEmpty()) {
            out.u8(DATED).zigzag(erasedTs);
        }
        if (!ignored.isEmpty()) {
            ignored.writeTo(out.u8(DATED));
        }
        return out.list(periods, (period, to) -> period.writeTo(to, changedAt));
    }

    /** Its times only grow. */
    ErasureTombstone after(long position, Times more, State state) {
        List<Period> next = new ArrayList<>(periods);
        boolean staysAbsent = state != State.RETURNED && state() != State.RETURNED;
        next.add(new Period(staysAbsent ? next.removeLast().position : position, times().and(more), state));
        if (next.size() > PERIODS_MAX) {
            next.subList(1, 3).clear();
        }
        return new ErasureTombstone(
                of,
                state == State.RETURNED ? changedAt : position,
                next,
                state == State.SUPPRESSED ? suppressedAt : UNDATED,
                erasedTs,
                ignored);
    }

    ErasureTombstone ignoring(long position, IgnoredSpans more) {
        return new ErasureTombstone(
                of,
                state() == State.RETURNED ? changedAt : position,
                periods,
                suppressedAt,
                erasedTs,
                ignored.and(more));
    }

    /** For the floors of two histories: both had erased her, and here she has come back after all that the other erased. */
    boolean hasReturnedSince(ErasureTombstone other) {
        return state() == State.RETURNED
                && periods.getFirst().position == other.periods.getFirst().position
                && other.erasedTs <= times().allUpTo();
    }

    /** Every link that it covers now counts as erased. */
    ErasureTombstone allErased() {
        return new ErasureTombstone(of, changedAt, periods, suppressedAt, ts(), ignored);
    }

    /** A suppression from before the fifth edition is no newer than its floor was then, nor than the upgrade. */
    long liftableFrom(Policy policy) {
        return suppressedAt == UNDATED && policy.edition().isAtLeast(Edition.FIFTH)
                ? Math.min(erasedTs, policy.fourthEditionUntil())
                : suppressedAt;
    }

    ErasureTombstone withSuppressionAt(long ts) {
        return new ErasureTombstone(of, changedAt, periods, Math.max(ts, suppressedAt), erasedTs, ignored);
    }

    private @Nullable Period periodAt(long position) {
        return periods.reversed().stream()
                .filter(period -> period.position <= position)
                .findFirst()
                .orElse(null);
    }
}
