package io.idgraph.graph.state;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The floors of a tenant's erased identifiers. They are kept at the home, as the pairs of the giants' slice, so that no
 * link has one more key to look up in the slices.
 */
public final class Erasures {
    private static final int RECENT_MAX = 1 << 15;

    private final Slice table;
    private final Counters counters;
    private final Blocklist blocklist;
    private final Redeliveries redeliveries = new Redeliveries();
    private long highestFloor = Marks.NONE;
    private long highestReturnedFloor = Marks.NONE;
    private long suppressed;
    private long first;
    private long latest;
    private long lastMention;
    private long concealedThrough;
    private long lastLeavingPairs;
    private @Nullable EventBatch begun;

    // Not stored: the changes after a position, which spare most walks the whole table.
    private final LongArrayList recentKeys = new LongArrayList(0);
    private final LongArrayList recentPositions = new LongArrayList(0);
    private long recentAfter;

    Erasures(Slice table, Counters counters, Blocklist blocklist) {
        this.table = table;
        this.counters = counters;
        this.blocklist = blocklist;
    }

    public boolean isEmpty() {
        return first == 0;
    }

    /** The position of the first erasure, or 0. */
    public long first() {
        return first;
    }

    /** The position of the newest erasure, or 0. */
    public long latest() {
        return latest;
    }

    /** The position of the newest entry that named an erased value without counting it, or 0. */
    public long lastMention() {
        return lastMention;
    }

    /** The tenant's tables have no value of any erasure up to this position. */
    public long concealedThrough() {
        return concealedThrough;
    }

    /** Takes no position. The entries that conceal those erasures' retracted pairs must be in the log already. */
    public void noteConcealed(long position) {
        concealedThrough = Math.clamp(position, concealedThrough, latest);
    }

    /** The erasure that has lost some of its held pairs, and is not in the log yet. Only before the seventh edition. */
    public @Nullable EventBatch begun() {
        return begun;
    }

    /** Takes no position. Null says that it has come. */
    public void begin(@Nullable EventBatch erasure) {
        begun = erasure;
    }

    /** The position of the newest erasure that has left held pairs behind, or 0. */
    public long lastLeavingPairs() {
        return lastLeavingPairs;
    }

    /** A member that was erased ahead of its held pairs. They are filed under its age. */
    public record Leaver(long erasedAt, long age) {}

    public void noteLeaver(Identifier identifier, long age) {
        Fingerprint fingerprint = Fingerprint.of(table.keys(), identifier);
        lastLeavingPairs = counters.position;
        List<Leaver> all = new ArrayList<>(leaversOf(identifier.packed(), 0));
        all.add(new Leaver(lastLeavingPairs, age));
        ByteWriter value = new ByteWriter()
                .list(all, (one, out) -> out.varint(one.erasedAt).varint(one.age));
        table.putPair(fingerprint.key(), nameOfLeavers(fingerprint), value.toBytes());
    }

    /** Those that the packed identifier here has been, oldest first. */
    public List<Leaver> leaversOf(byte[] packed, int offset) {
        ErasureTombstone floor = lastLeavingPairs == 0 ? null : floorOf(packed, offset);
        byte[] stored = floor == null ? null : table.pair(floor.of().key(), nameOfLeavers(floor.of()));
        return stored == null ? List.of() : new ByteReader(stored).list(in -> new Leaver(in.varint(), in.varint()));
    }

    public void noteMention() {
        lastMention = counters.position;
    }

    /** For an entry that has the very values which this floor's erasure removed. Since the fifth edition. */
    public void noteRedelivery(ErasureTombstone floor) {
        noteMention();
        redeliveries.add(floor.periods().getFirst().position(), counters.position);
    }

    /** The entries after a position bring back no values of the erasures up to the result. */
    public long unrepeatedAfter(long position) {
        return redeliveries.firstErasureAfter(position) - 1;
    }

    public boolean suppressesAny() {
        return suppressed > 0;
    }

    /** That of the packed identifier here, or null if it was never erased. */
    public @Nullable ErasureTombstone floorOf(byte[] packed, int offset) {
        boolean mayHave = !isEmpty()
                && table.contains(
                        Table.PAIRS, table.keys().identifier(packed, offset, PackedIdentifier.length(packed, offset)));
        return mayHave ? floorOf(Fingerprint.of(table.keys(), Identifier.at(packed, offset))) : null;
    }

    public @Nullable ErasureTombstone floorOf(Fingerprint fingerprint) {
        byte[] stored = table.pair(fingerprint.key(), nameOf(fingerprint));
        return stored == null ? null : ErasureTombstone.read(fingerprint, new ByteReader(stored));
    }

    /** Whether the packed identifier here has been erased, and has not come back. */
    public boolean isErased(byte[] packed, int offset) {
        ErasureTombstone floor = floorOf(packed, offset);
        return floor != null && floor.state() != ErasureTombstone.State.RETURNED;
    }

    /** Whether the packed identifier here has a floor that includes this time. */
    public boolean covers(byte[] packed, int offset, long ts) {
        ErasureTombstone floor = ts > highestFloor ? null : floorOf(packed, offset);
        return floor != null && floor.times().include(ts);
    }

    /** Whether the packed identifier here has a floor that covers this time and all earlier ones. */
    public boolean coversAllUpTo(byte[] packed, int offset, long ts) {
        ErasureTombstone floor = ts > highestFloor ? null : floorOf(packed, offset);
        return floor != null && ts <= floor.times().allUpTo();
    }

    /** The floors of the identifiers with this key. */
    public List<ErasureTombstone> floorsAt(long key) {
        List<ErasureTombstone> floors = new ArrayList<>(0);
        table.pairsAt(key, (_, name, value) -> {
            if (name.length == Long.BYTES) {
                floors.add(
                        ErasureTombstone.read(new Fingerprint(key, new ByteReader(name).i64()), new ByteReader(value)));
            }
        });
        return floors;
    }

    /** Visits the floors that have changed after a position, as {@link Slice#walk} visits keys. */
    public long walkChanged(long after, long fromKey, int aboutCount, Consumer<ErasureTombstone> visitor) {
        LongConsumer visit = key -> floorsAt(key).stream()
                .filter(floor -> floor.changedAt() > after)
                .forEach(visitor);
        if (after < recentAfter) {
            return table.walk(Table.PAIRS, fromKey, aboutCount, visit);
        }
        long[] keys = IntStream.range(0, recentKeys.size())
                .filter(i -> recentPositions.getLong(i) > after)
                .mapToLong(recentKeys::getLong)
                .filter(key -> key >= fromKey)
                .sorted()
                .distinct()
                .limit(aboutCount + 1L)
                .toArray();
        Arrays.stream(keys).limit(aboutCount).forEach(visit);
        return keys.length > aboutCount ? keys[aboutCount] : Keys.END;
    }

    /** For an identifier that is no member, or is about to be removed. A suppression stays. */
    public void erase(Identifier identifier, Times times, boolean suppresses) {
        Fingerprint fingerprint = Fingerprint.of(table.keys(), identifier);
        ErasureTombstone old = floorOf(fingerprint);
        boolean wasSuppressed = old != null && old.state() == ErasureTombstone.State.SUPPRESSED;
        ErasureTombstone.State state =
                suppresses || wasSuppressed ? ErasureTombstone.State.SUPPRESSED : ErasureTombstone.State.ERASED;
        suppressed += suppresses && !wasSuppressed ? 1 : 0;
        latest = counters.position;
        first = isEmpty() ? latest : first;
        put(
                old == null
                        ? new ErasureTombstone(
                                        fingerprint, latest, List.of(new ErasureTombstone.Period(latest, times, state)))
                                .ignoring(latest, takeIgnored(fingerprint))
                        : old.after(latest, times, state).allErased());
        unlistBlock(identifier);
    }

    /** Its floor gets them, now or when it is erased, so that they are archived with it. Since the sixth edition. */
    public void noteIgnored(Identifier identifier, IgnoredSpans.Span span) {
        var times = new IgnoredSpans(List.of(span));
        Fingerprint fingerprint = Fingerprint.of(table.keys(), identifier);
        ErasureTombstone floor = floorOf(fingerprint);
        if (floor == null) {
            ByteWriter all = takeIgnored(fingerprint).and(times).writeTo(new ByteWriter());
            table.putPair(fingerprint.key(), nameOfIgnored(fingerprint), all.toBytes());
        } else if (!floor.ignored().and(times).equals(floor.ignored())) {
            put(floor.ignoring(counters.position, times));
        }
    }

    /** For a link that a suppression has refused, so that it stays refused afterwards. */
    public void raise(ErasureTombstone floor, Times times, Edition edition) {
        boolean isFifth = edition.isAtLeast(Edition.FIFTH);
        ErasureTombstone raised =
                floor.after(counters.position, isFifth ? times : Times.upTo(times.last()), floor.state());
        put(isFifth ? raised : raised.allErased());
    }

    /** For one that has just been suppressed. */
    public void dateSuppression(Identifier identifier, long ts) {
        put(Objects.requireNonNull(floorOf(Fingerprint.of(table.keys(), identifier)))
                .withSuppressionAt(ts));
    }

    public long suppressions() {
        return suppressed;
    }

    /** Returns false if a newer suppression stays. One without a time, as a restore sends it, lifts any. */
    public boolean unsuppress(Identifier identifier, long ts, Policy policy) {
        ErasureTombstone floor = floorOf(identifier.packed(), 0);
        if (floor != null && floor.state() == ErasureTombstone.State.SUPPRESSED) {
            if (ts != 0 && ts < floor.liftableFrom(policy)) {
                return false;
            }
            suppressed--;
            put(floor.after(counters.position, Times.NONE, ErasureTombstone.State.ERASED));
        }
        return true;
    }

    /** For each identifier that becomes a member. */
    public void noteCreated(byte[] packed, int offset) {
        ErasureTombstone floor = floorOf(packed, offset);
        if (floor != null) {
            put(floor.after(counters.position, Times.NONE, ErasureTombstone.State.RETURNED));
            highestReturnedFloor = Math.max(highestReturnedFloor, floor.ts());
            listBlock(Identifier.at(packed, offset));
        }
    }

    /** Moves what the blocklist knows of an erased identifier here, where it has no text. */
    public void unlistBlock(Identifier erased) {
        byte[] entry = blocklist.take(erased);
        if (entry != null) {
            Fingerprint fingerprint = Fingerprint.of(table.keys(), erased);
            table.putPair(fingerprint.key(), nameOfBlock(fingerprint), entry);
        }
    }

    /** Undoes {@link #unlistBlock}. */
    public void listBlock(Identifier erased) {
        Fingerprint fingerprint = Fingerprint.of(table.keys(), erased);
        byte[] entry = table.pair(fingerprint.key(), nameOfBlock(fingerprint));
        if (entry != null) {
            table.deletePair(fingerprint.key(), nameOfBlock(fingerprint));
            blocklist.put(erased, new ByteReader(entry));
        }
    }

    /** Whether the identifier is erased, and under a block. */
    public boolean isBlocked(Identifier identifier) {
        if (isEmpty()) {
            return false;
        }
        Fingerprint fingerprint = Fingerprint.of(table.keys(), identifier);
        return Blocklist.isBlock(table.pair(fingerprint.key(), nameOfBlock(fingerprint)));
    }

    /** Visits those, as {@link Slice#walk} visits keys. */
    public long walkBlocked(long fromKey, int aboutCount, Consumer<Fingerprint> visitor) {
        return table.walkPairs(fromKey, aboutCount, (key, name, value) -> {
            if (name.length == Long.BYTES + 1 && Blocklist.isBlock(value)) {
                visitor.accept(new Fingerprint(key, new ByteReader(name).i64()));
            }
        });
    }

    /** A bit for each identifier whose own floor includes the event's time. */
    public int coveredOf(EventCursor event) {
        int covered = 0;
        for (int i = 0; event.ts() <= highestFloor && i < event.identifierCount(); i++) {
            covered |= covers(event.array(), event.identifierOffset(i), event.ts()) ? 1 << i : 0;
        }
        return covered;
    }

    /** A bit for each identifier of a link or release that a floor leaves out. A login or an email takes the others along. */
    int leftOutOf(EventCursor event) {
        int covered = coveredOf(event);
        boolean isOfPerson = covered != 0 && event.is(Flags.OF_ERASED_PERSON);
        for (int rest = covered; rest != 0 && !isOfPerson; rest &= rest - 1) {
            int offset = event.identifierOffset(Integer.numberOfTrailingZeros(rest));
            isOfPerson = PackedIdentifier.countsAs(event.array(), offset).isPerson();
        }
        return isOfPerson ? (1 << event.identifierCount()) - 1 : covered;
    }

    /** The same if all its identifiers are members. Only one that has returned can then have a floor. */
    int leftOutOfRepeat(EventCursor event) {
        return event.ts() > highestReturnedFloor ? 0 : leftOutOf(event);
    }

    long bytes() {
        return 2L * Long.BYTES * recentKeys.elements().length;
    }

    void writeTo(ByteWriter out, Edition edition) {
        out.zigzag(highestFloor).varint(suppressed).varint(first).varint(latest);
        out.varint(lastMention).varint(concealedThrough).zigzag(highestReturnedFloor);
        if (edition.isAtLeast(Edition.FIFTH)) {
            redeliveries.writeTo(out);
        }
        if (edition.isAtLeast(Edition.SEVENTH)) {
            out.varint(lastLeavingPairs);
        }
    }

    void restore(ByteReader in, Edition edition) {
        highestFloor = in.zigzag();
        suppressed = in.varint();
        first = in.varint();
        latest = in.varint();
        lastMention = in.varint();
        concealedThrough = in.varint();
        highestReturnedFloor = in.zigzag();
        if (edition.isAtLeast(Edition.FIFTH)) {
            redeliveries.restore(in);
        }
        lastLeavingPairs = edition.isAtLeast(Edition.SEVENTH) ? in.varint() : 0;
        recentAfter = counters.barsChangedAt;
    }

    private void put(ErasureTombstone floor) {
        highestFloor = Math.max(highestFloor, floor.ts());
        counters.noteBar(floor.ts(), floor.changedAt());
        if (recentKeys.size() == RECENT_MAX) {
            recentAfter = recentPositions.getLong(RECENT_MAX / 2);
            recentKeys.removeElements(0, RECENT_MAX / 2);
            recentPositions.removeElements(0, RECENT_MAX / 2);
        }
        recentKeys.add(floor.of().key());
        recentPositions.add(counters.position);
        table.putPair(
                floor.of().key(),
                nameOf(floor.of()),
                floor.writeBody(new ByteWriter()).toBytes());
    }

    private IgnoredSpans takeIgnored(Fingerprint fingerprint) {
        byte[] stored = table.pair(fingerprint.key(), nameOfIgnored(fingerprint));
        if (stored == null) {
            return IgnoredSpans.NONE;
        }
        table.deletePair(fingerprint.key(), nameOfIgnored(fingerprint));
        return IgnoredSpans.read(new ByteReader(stored));
    }

    private static byte[] nameOfLeavers(Fingerprint fingerprint) {
        return Arrays.copyOf(nameOf(fingerprint), Long.BYTES + 3);
    }

    private static byte[] nameOfIgnored(Fingerprint fingerprint) {
        return Arrays.copyOf(nameOf(fingerprint), Long.BYTES + 2);
    }

    private static byte[] nameOf(Fingerprint fingerprint) {
        return new ByteWriter(Long.BYTES).i64(fingerprint.digest()).toBytes();
    }

    private static byte[] nameOfBlock(Fingerprint fingerprint) {
        return Arrays.copyOf(nameOf(fingerprint), Long.BYTES + 1);
    }
}
