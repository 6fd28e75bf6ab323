package io.idgraph.graph.state;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;

/**
 * The times that a tenant's links and releases have had, since the fifth edition. Each is at most the tenant's
 * <i>present</i>, or came from a fast clock and is among the {@link Times} kept for each of its identifiers.
 */
public final class EventTimes {
    private static final long SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

    private static final long OVERTAKEN_MILLIS = Duration.ofDays(1).toMillis();

    /** The home's slice has no IDs. */
    private static final Table FAST = Table.IDS;

    /** Beyond these identifiers, a fast clock moves the present. */
    private static final int FAST_MAX = 1 << 20;

    private static final int SWEPT_PER_NEW = 4;

    private final Slice kept;
    private long present = Marks.NONE;
    private long sweptTo;

    /** The highest time that may have come before the fifth edition. */
    private long unnotedTo = Marks.NONE;

    EventTimes(Slice kept) {
        this.kept = kept;
    }

    /** For each event, before it is applied. */
    public void note(EventCursor event) {
        if (event.ts() <= present || !event.op().sees()) {
            return;
        }
        if (!isFast(event)) {
            present = event.ts();
            return;
        }
        for (int i = 0; i < event.identifierCount(); i++) {
            long key = kept.keys().identifier(event.array(), event.identifierOffset(i), event.identifierLength(i));
            noteFast(key, timesOf(event));
        }
    }

    public static boolean isFast(EventCursor event) {
        Origin origin = event.origin();
        return origin != null ? event.ts() > origin.receivedAt() + SKEW_MILLIS : event.is(Flags.UNSURE);
    }

    /** What a floor must cover to keep this event out, and those that it may have overtaken. */
    public static Times timesOf(EventCursor event) {
        return event.is(Flags.UNSURE)
                ? new Times(Marks.NONE, event.ts() - OVERTAKEN_MILLIS, event.ts())
                : Times.upTo(event.ts());
    }

    /** All that the links of the identifier with this key may have had, given the highest. */
    public Times usedBy(long key, long highest) {
        Times known = fastOf(key).and(Times.upTo(Math.max(present, unnotedTo)));
        return known.include(highest) && highest > known.allUpTo()
                ? new Times(known.allUpTo(), known.spanStart(), highest)
                : Times.upTo(highest);
    }

    public long present() {
        return present;
    }

    long prefetch() {
        return present;
    }

    void follow(Policy before, Policy next) {
        if (!before.edition().isAtLeast(Edition.FIFTH)) {
            boolean isNew = next.editionSince() == 0;
            present = isNew ? Marks.NONE : next.editionSince() + SKEW_MILLIS;
            unnotedTo = isNew ? Marks.NONE : next.editionSince() + Event.UNSURE_AHEAD_MILLIS_MAX;
        }
    }

    void writeTo(ByteWriter out) {
        out.zigzag(present).varint(sweptTo).zigzag(unnotedTo);
    }

    void restore(ByteReader in) {
        present = in.zigzag();
        sweptTo = in.varint();
        unnotedTo = in.zigzag();
    }

    private void noteFast(long key, Times more) {
        Times before = fastOf(key);
        if (before.equals(Times.NONE)) {
            forgetSomePassed();
        }
        if (kept.size(FAST) < FAST_MAX) {
            kept.putRecord(FAST, key, before.and(more).writeTo(new ByteWriter()));
        } else {
            present = more.last();
        }
    }

    /** By a range of keys, since the length of a walk differs among replicas. */
    private void forgetSomePassed() {
        long end = Math.min(Keys.END, sweptTo + SWEPT_PER_NEW * Keys.END / (kept.size(FAST) + 1));
        for (long from = sweptTo; from < end; ) {
            from = kept.walk(FAST, from, SWEPT_PER_NEW, key -> {
                if (key < end && fastOf(key).last() <= present) {
                    kept.deleteRecord(FAST, key);
                }
            });
        }
        sweptTo = end % Keys.END;
    }

    private Times fastOf(long key) {
        ByteReader record = kept.record(FAST, key);
        return record.hasMore() ? Times.read(record) : Times.NONE;
    }
}
