package io.idgraph.graph.result;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of a row of events. They stay bytes until somebody asks, since two replicas of three never do.
 * This is a stored format: a tenant's log keeps them.
 *
 * <pre>
 * run      the first position as a varint; events at consecutive positions; END_OF_RUN
 * event    a byte: the status, plus STILL_CONNECTED or ALSO_STALE. After HELD: a blob of holds. If LEFT_OUT was
 *          added too: a blob of identifiers. If ERASURE was: a blob with an {@link Erasure}.
 *          From the sixth edition, a link with both STILL_CONNECTED and LEFT_OUT begins that blob with a varint,
 *          which has a bit for the place of each identifier that it left out as erased.
 *          A status above 3 has HIGH_STATUS in place of its third bit, and HIGHER_STATUS of its fourth
 *          From the seventh edition, a link that asked is followed by its stamps
 * stamp    STAMP; a byte with the identifier's place; the version as a varint; unless that is 0, the ID in 8 bytes
 * holds    a list of identifiers; then for each held pair a byte with its ends' places in that list, and a byte
 *          whose low three bits are its reason. Only release 0.4.0 set the others
 * </pre>
 */
public final class Outcomes {
    public static final Outcomes NONE = new Outcomes(0, new byte[0]);

    private static final Status[] STATUSES = Status.values();
    private static final HoldReason[] REASONS = HoldReason.values();
    private static final int REASON_MASK = 7;
    private static final int STATUS_MASK = 3;
    private static final int STILL_CONNECTED = 4;
    private static final int ALSO_STALE = 8;
    private static final int HIGH_STATUS = 16;
    private static final int LEFT_OUT = 32;
    private static final int SOME_ERASED = STILL_CONNECTED | LEFT_OUT;
    private static final int ERASURE = 64;
    private static final int HIGHER_STATUS = 128;
    private static final int STAMP = 0xFE;
    private static final int END_OF_RUN = 0xFF;

    private final int count;
    private final byte[] bytes;
    // Threads may race to fill this in: they compute the same, and a record's fields are final.
    private @Nullable Index index;

    private record Index(long[] positions, int[] offsets, boolean hasLeftOut) {}

    private Outcomes(int count, byte[] bytes) {
        this.count = count;
        this.bytes = bytes;
    }

    public static Outcomes concat(List<Outcomes> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        ByteWriter out = new ByteWriter();
        int count = 0;
        for (Outcomes part : parts) {
            count += part.count;
            out.raw(part.bytes);
        }
        return new Outcomes(count, out.toBytes());
    }

    public static Outcomes read(ByteReader in) {
        return new Outcomes(in.count(), in.blob());
    }

    /** Passes over what {@link #writeTo} wrote. */
    public static void skip(ByteReader in) {
        in.count();
        in.skip(in.count());
    }

    public void writeTo(ByteWriter out) {
        out.varint(count).blob(bytes);
    }

    public int count() {
        return count;
    }

    public int byteSize() {
        return bytes.length;
    }

    /** A copy of the outcomes from {@code from} up to, but without, {@code to}. */
    public Outcomes slice(int from, int to) {
        var out = new ByteWriter();
        for (int event = from; event < to; event++) {
            int start = index().offsets[event];
            var end = new ByteReader(bytes, start + 1, bytes.length - start - 1);
            skipDetails(bytes[start], end);
            out.varint(position(event))
                    .raw(bytes, start, end.position() - start)
                    .u8(END_OF_RUN);
        }
        return new Outcomes(to - from, out.toBytes());
    }

    public long position(int event) {
        return index().positions[event];
    }

    public Status status(int event) {
        return statusOf(bytes[index().offsets[event]]);
    }

    /** True only for an unlink, if other links keep the ends of one of its pairs in one profile. */
    public boolean stillConnected(int event) {
        return (bytes[index().offsets[event]] & SOME_ERASED) == STILL_CONNECTED;
    }

    /** For a link of which the rest counted: a bit for the place of each identifier that it left out as erased. */
    public int erasedPlaces(int event) {
        int start = index().offsets[event];
        return (bytes[start] & SOME_ERASED) == SOME_ERASED
                ? (int) omissionsAt(start).varint()
                : 0;
    }

    /** For a link: whether one of its pairs stayed retracted, which a held pair hides from the status. */
    public boolean metRetraction(int event) {
        return status(event) == Status.STALE || (bytes[index().offsets[event]] & ALSO_STALE) != 0;
    }

    /** Empty unless the status is {@link Status#HELD}. */
    public List<HeldPair> held(int event) {
        if (status(event) != Status.HELD) {
            return List.of();
        }
        List<HeldPair> pairs = new ArrayList<>();
        int start = index().offsets[event] + 1;
        ByteReader holds = new ByteReader(bytes, start, bytes.length - start).nested();
        List<Identifier> ends = holds.list(Identifier::read);
        while (holds.hasMore()) {
            int places = holds.u8();
            pairs.add(HeldPair.of(
                    ends.get(places / Event.IDENTIFIERS_MAX),
                    ends.get(places % Event.IDENTIFIERS_MAX),
                    REASONS[holds.u8() & REASON_MASK]));
        }
        return pairs;
    }

    /** Null unless the event is an erasure that was applied, or such an unsuppress from the sixth edition on. */
    public @Nullable Erasure erasure(int event) {
        int start = index().offsets[event] + 1;
        return (bytes[start - 1] & ERASURE) == 0
                ? null
                : Erasure.read(new ByteReader(bytes, start, bytes.length - start).nested());
    }

    public boolean hasLeftOut() {
        return index().hasLeftOut;
    }

    /** The identifiers that a link or release left out, since it was below their horizons. */
    public List<Identifier> leftOut(int event) {
        int start = index().offsets[event];
        if ((bytes[start] & LEFT_OUT) == 0) {
            return List.of();
        }
        ByteReader packed = omissionsAt(start);
        if ((bytes[start] & SOME_ERASED) == SOME_ERASED) {
            packed.varint();
        }
        List<Identifier> identifiers = new ArrayList<>();
        while (packed.hasMore()) {
            identifiers.add(Identifier.read(packed));
        }
        return identifiers;
    }

    /** Empty unless the event is a link that asked, under the seventh edition. */
    public List<Stamp> stamps(int event) {
        int start = index().offsets[event];
        ByteReader in = new ByteReader(bytes, start + 1, bytes.length - start - 1);
        skipBlobs(bytes[start], in);
        List<Stamp> stamps = new ArrayList<>(1);
        while (in.skipIf(STAMP)) {
            int place = in.u8();
            long version = in.varint();
            stamps.add(new Stamp(place, version == 0 ? null : ProfileIds.textOf(in.i64()), version));
        }
        return stamps;
    }

    private ByteReader omissionsAt(int start) {
        ByteReader in = new ByteReader(bytes, start + 1, bytes.length - start - 1);
        skipBlobs(bytes[start] & ~LEFT_OUT, in);
        return in.nested();
    }

    private static Status statusOf(int code) {
        return STATUSES[(code & STATUS_MASK) | (code & HIGH_STATUS) >> 2 | (code & HIGHER_STATUS) >> 4];
    }

    private static int codeOf(Status status) {
        return (status.ordinal() & STATUS_MASK)
                | (status.ordinal() << 2 & HIGH_STATUS)
                | (status.ordinal() << 4 & HIGHER_STATUS);
    }

    private static void skipDetails(int code, ByteReader in) {
        skipBlobs(code, in);
        while (in.skipIf(STAMP)) {
            in.skip(1);
            in.skip(in.varint() == 0 ? 0 : Long.BYTES);
        }
    }

    private static void skipBlobs(int code, ByteReader in) {
        if (statusOf(code) == Status.HELD) {
            in.skip(in.count());
        }
        if ((code & (LEFT_OUT | ERASURE)) != 0) {
            in.skip(in.count());
        }
    }

    private Index index() {
        Index known = index;
        if (known == null) {
            known = buildIndex();
            index = known;
        }
        return known;
    }

    private Index buildIndex() {
        long[] positions = new long[count];
        int[] offsets = new int[count];
        int codes = 0;
        ByteReader in = new ByteReader(bytes);
        for (int event = 0; in.hasMore(); ) {
            long position = in.varint();
            for (int code = in.u8(); code != END_OF_RUN; code = in.u8()) {
                positions[event] = position++;
                offsets[event++] = in.position() - 1;
                codes |= code;
                skipDetails(code, in);
            }
        }
        return new Index(positions, offsets, (codes & LEFT_OUT) != 0);
    }

    /** Hands out outcomes a few at a time, from the first on. */
    public static final class Cutter {
        private final ByteReader in;
        private long position;

        public Cutter(Outcomes outcomes) {
            in = new ByteReader(outcomes.bytes);
            position = in.varint();
        }

        public Outcomes next(int count) {
            var out = new ByteWriter(count + 32);
            writeNext(count, out);
            return read(out.reader());
        }

        /** Writes the next ones as {@link #writeTo} would. */
        public void writeNext(int count, ByteWriter out) {
            enterNextRun();
            long firstPosition = position;
            int start = in.position();
            for (int left = count; left > 0; left--) {
                enterNextRun();
                skipDetails(in.u8(), in);
                position++;
            }
            int length = in.position() - start;
            out.varint(count).varint(ByteWriter.varintBytes(firstPosition) + length + 1);
            out.varint(firstPosition).raw(in.array(), start, length).u8(END_OF_RUN);
        }

        private void enterNextRun() {
            if (in.skipIf(END_OF_RUN)) {
                position = in.varint();
            }
        }
    }

    /** Puts outcomes in a row that lie in other arrays, with no object for each. */
    public static final class Joiner {
        private final ByteWriter out;
        private int count;

        public Joiner(int expectedBytes) {
            out = new ByteWriter(expectedBytes);
        }

        /** Takes the content of the blob that {@link #writeTo} wrote. */
        public void add(int events, byte[] array, int offset, int length) {
            count += events;
            out.raw(array, offset, length);
        }

        public int count() {
            return count;
        }

        public Outcomes build() {
            return new Outcomes(count, out.toBytes());
        }
    }

    /** Collects one run of outcomes at a time. */
    public static final class Builder {
        private final ByteWriter out = new ByteWriter(24);
        private final ByteWriter heldPairs = new ByteWriter(0);
        private final ByteWriter heldEnds = new ByteWriter(0);
        private final ByteWriter leftOut = new ByteWriter(0);
        private final IntArrayList heldEndNumbers = new IntArrayList();
        private int erasedPlaces;
        private int count;

        public void start(long firstPosition) {
            out.resize(0);
            out.varint(firstPosition);
            count = 0;
        }

        /**
         * Gives a place to an end of a held pair, by a number that tells it from the event's other ends. Each is written
         * once. Written for each pair, the outcomes could be fifteen times their batch.
         */
        public int placeOf(int number, byte[] array, int offset, int length) {
            if (!heldEndNumbers.contains(number)) {
                heldEndNumbers.add(number);
                heldEnds.raw(array, offset, length);
            }
            return heldEndNumbers.indexOf(number);
        }

        /** Notes a held pair for the event that is added next. */
        public void noteHeld(int placeA, int placeB, HoldReason reason) {
            heldPairs.u8(placeA * Event.IDENTIFIERS_MAX + placeB).constant(reason);
        }

        /** Notes an identifier that the event which is added next has left out. */
        public void noteLeftOut(byte[] array, int offset, int length) {
            leftOut.raw(array, offset, length);
        }

        /** For the event that is added next. */
        public void noteErased(int places) {
            erasedPlaces = places;
        }

        public void add(Status status) {
            add(status, false);
        }

        public void add(Status status, boolean alsoStale) {
            int omissions = erasedPlaces != 0 ? SOME_ERASED : leftOut.size() > 0 ? LEFT_OUT : 0;
            out.u8(codeOf(status) | (alsoStale ? ALSO_STALE : 0) | omissions);
            count++;
            if (status == Status.HELD) {
                // An event has so few identifiers that their count is a varint of one byte.
                out.varint(1 + heldEnds.size() + heldPairs.size()).u8(heldEndNumbers.size());
                out.raw(heldEnds.array(), 0, heldEnds.size()).raw(heldPairs.array(), 0, heldPairs.size());
                heldEndNumbers.clear();
                heldEnds.resize(0);
                heldPairs.resize(0);
            }
            if (omissions == SOME_ERASED) {
                out.blob(new ByteWriter().varint(erasedPlaces).followedBy(leftOut.reader()));
            } else if (omissions == LEFT_OUT) {
                out.nested(leftOut.reader());
            }
            erasedPlaces = 0;
            leftOut.resize(0);
        }

        /** For the link that was added last. The ID is {@link ProfileIds#scrambled}. */
        public void addStamp(int place, long id, long version) {
            out.u8(STAMP).u8(place).varint(version).i64(id);
        }

        public void addStampOfNobody(int place) {
            out.u8(STAMP).u8(place).varint(0);
        }

        public void addErasure(Erasure erasure) {
            out.u8(Status.APPLIED.ordinal() | ERASURE)
                    .nested(new ByteWriter().add(erasure::writeTo).reader());
            count++;
        }

        public void addUnlink(boolean stillConnected) {
            out.u8(Status.APPLIED.ordinal() | (stillConnected ? STILL_CONNECTED : 0));
            count++;
        }

        public int byteSize() {
            return out.size();
        }

        public Outcomes build() {
            return new Outcomes(count, out.u8(END_OF_RUN).toBytes());
        }
    }
}
