package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one member knows of the partners it has been paired with but is not linked to now: how many there are, and
 * which of them are held. The pairs themselves are in the pair table, which cannot be searched by one end.
 */
public final class UnlinkedPairs {
    /** Room for about 450 partners. A hub's list is dropped when it outgrows this, which keeps its holds cheap. */
    static final int LIST_BYTES_MAX = 8192;

    private static final int OBJECT_BYTES = 56;
    private static final long NO_TIME = 0;
    private static final byte[] NO_LIST = {};

    /** Comes first, where the earlier forms have the number of partners, which is never 0. */
    private static final int WITH_ARRIVALS = 0;
    /** Follows that, in the same way. */
    private static final int WITH_RESERVATIONS = 0;
    /** An earliest mark may be a wrong clock's, so it stands for no more partners than a hub soon outweighs. */
    private static final int PARTNERS_AT_EARLIEST_MARK_MAX = 200;

    static final UnlinkedPairs NONE = new UnlinkedPairs(0, 0, 0, 0, NO_LIST, NO_TIME, 0, 0, 0, 0, Arrivals.NONE);

    private final long partners;
    private final long logins;
    private final long emails;
    private final long held;

    /** All the held partners, end to end, or none of them. The reserved ones come first, and then the cut ones. */
    private final byte[] heldList;

    private final long earliestMark;
    private final long doubtedEmails;
    private final long cutEmails;
    private final long cutLogins;
    private final long reservations;
    private final Arrivals arrivals;

    private UnlinkedPairs(
            long partners,
            long logins,
            long emails,
            long held,
            byte[] heldList,
            long earliestMark,
            long doubtedEmails,
            long cutEmails,
            long cutLogins,
            long reservations,
            Arrivals arrivals) {
        this.partners = partners;
        this.logins = logins;
        this.emails = emails;
        this.held = held;
        this.heldList = heldList;
        this.earliestMark = earliestMark;
        this.doubtedEmails = doubtedEmails;
        this.cutEmails = cutEmails;
        this.cutLogins = cutLogins;
        this.reservations = reservations;
        this.arrivals = arrivals;
    }

    public long partners() {
        return partners;
    }

    /** Only logins and emails are counted by kind. */
    public long partners(Kind kind) {
        return kind == Kind.LOGIN ? logins : emails;
    }

    public long held() {
        return held;
    }

    /** How many of the emails were, or are, held in doubt. */
    public long doubtedEmails() {
        return doubtedEmails;
    }

    /** How many of the logins, or emails, a block has cut in a way that parted a person, and are still held. */
    public long cut(Kind kind) {
        return kind == Kind.LOGIN ? cutLogins : cutEmails;
    }

    /** The same for both together. */
    long cuts() {
        return cutLogins + cutEmails;
    }

    /** How many of the held pairs reserve their ends for each other. */
    public long reservations() {
        return reservations;
    }

    /** About when these partners came. */
    public Arrivals arrivals() {
        return earliestMark == NO_TIME
                ? arrivals
                : arrivals.with(earliestMark, (int) Math.min(partners, PARTNERS_AT_EARLIEST_MARK_MAX));
    }

    /** The lowest positive mark with which a partner came, or 0. Only the second edition of the rules keeps it. */
    public long earliestMark() {
        return earliestMark;
    }

    /** Null if there have been too many to list. */
    public @Nullable List<Identifier> heldPartners() {
        return heldPartners(0, Long.MAX_VALUE);
    }

    /** The partners that {@link #reservations} counts, or null if there have been too many to list. */
    public @Nullable List<Identifier> reservedPartners() {
        return heldPartners(0, reservations);
    }

    /** The same for {@link #cuts}. */
    public @Nullable List<Identifier> cutPartners() {
        return heldPartners(reservations, cuts());
    }

    private @Nullable List<Identifier> heldPartners(long first, long count) {
        if (!isListed()) {
            return null;
        }
        List<Identifier> list = new ArrayList<>();
        for (int at = startOf(first); at < heldList.length && list.size() < count; ) {
            list.add(Identifier.at(heldList, at));
            at += PackedIdentifier.length(heldList, at);
        }
        return list;
    }

    /** These, after the pair with the partner at {@code offset} has gone from one state to another. */
    UnlinkedPairs with(byte[] array, int offset, Kind kind, Holds.Change change) {
        int more = change.morePartners();
        int moreHeld = change.moreHeld();
        long mark = change.earliestMark();
        long earliest = mark > NO_TIME && (earliestMark == NO_TIME || mark < earliestMark) ? mark : earliestMark;
        boolean notesArrival = change.arrivalMark() != Marks.NONE;
        return new UnlinkedPairs(
                partners + more,
                logins + (kind == Kind.LOGIN ? more : 0),
                // A hash that came before the upgrade was not counted.
                Math.max(0, emails + (kind == Kind.EMAIL ? more : 0)),
                held + moreHeld,
                listAfter(array, offset, kind, change),
                notesArrival ? NO_TIME : earliest,
                doubtedEmails + (kind == Kind.EMAIL ? change.moreDoubted() : 0),
                // Nor was a cut.
                Math.max(0, cutEmails + (kind == Kind.EMAIL ? change.moreCut() : 0)),
                Math.max(0, cutLogins + (kind == Kind.LOGIN ? change.moreCut() : 0)),
                reservations + change.moreReserved(),
                notesArrival ? arrivals().with(change.arrivalMark(), more) : arrivals);
    }

    boolean holdsOnly(byte[] array, int offset, Kind kind) {
        return partners == 1
                && emails == (kind == Kind.EMAIL ? 1 : 0)
                && heldList.length > 0
                && PackedIdentifier.equal(heldList, 0, array, offset);
    }

    int listBytes() {
        return heldList.length;
    }

    int heapBytes() {
        return OBJECT_BYTES + heldList.length + arrivals.heapBytes();
    }

    static UnlinkedPairs read(ByteReader in, boolean withTime) {
        boolean withArrivals = in.skipIf(WITH_ARRIVALS);
        boolean withReservations = withArrivals && in.skipIf(WITH_RESERVATIONS);
        return new UnlinkedPairs(
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.blob(),
                withTime ? in.varint() : NO_TIME,
                withArrivals ? in.varint() : 0,
                withArrivals ? in.varint() : 0,
                withArrivals ? in.varint() : 0,
                withReservations ? in.varint() : 0,
                withArrivals ? Arrivals.read(in) : Arrivals.NONE);
    }

    void writeTo(ByteWriter out, boolean withTime) {
        boolean withArrivals = doubtedEmails > 0 || cuts() > 0 || reservations > 0 || !arrivals.isEmpty();
        if (withArrivals) {
            out.u8(WITH_ARRIVALS);
        }
        if (reservations > 0) {
            out.u8(WITH_RESERVATIONS);
        }
        out.varint(partners).varint(logins).varint(emails).varint(held).blob(heldList);
        if (withTime) {
            out.varint(earliestMark);
        }
        if (withArrivals) {
            out.varint(doubtedEmails).varint(cutEmails).varint(cutLogins);
            arrivals.writeTo(reservations > 0 ? out.varint(reservations) : out);
        }
    }

    private byte[] listAfter(byte[] array, int offset, Kind kind, Holds.Change change) {
        if (!isListed()) {
            return NO_LIST;
        }
        if (change.moreHeld() > 0) {
            boolean isCut = change.moreCut() > 0 && (kind == Kind.LOGIN || kind == Kind.EMAIL);
            int at = isCut || change.moreReserved() > 0 ? startOf(reservations) : heldList.length;
            return insert(heldList, at, array, offset);
        }
        if (change.moreHeld() < 0) {
            return listWithout(array, offset);
        }
        if (change.moreReserved() < 0) {
            byte[] others = listWithout(array, offset);
            return insert(others, others.length, array, offset);
        }
        return heldList;
    }

    private int startOf(long place) {
        int at = 0;
        for (long passed = 0; passed < place && at < heldList.length; passed++) {
            at += PackedIdentifier.length(heldList, at);
        }
        return at;
    }

    private static byte[] insert(byte[] list, int at, byte[] array, int offset) {
        int length = PackedIdentifier.length(array, offset);
        if (list.length + length > LIST_BYTES_MAX) {
            return NO_LIST;
        }
        byte[] longer = Arrays.copyOf(list, list.length + length);
        System.arraycopy(list, at, longer, at + length, list.length - at);
        System.arraycopy(array, offset, longer, at, length);
        return longer;
    }

    private byte[] listWithout(byte[] array, int offset) {
        for (int at = 0; at < heldList.length; at += PackedIdentifier.length(heldList, at)) {
            if (PackedIdentifier.equal(heldList, at, array, offset)
                    || HashedEmails.areAddressAndHash(heldList, at, array, offset)) {
                int length = PackedIdentifier.length(heldList, at);
                byte[] shorter = Arrays.copyOf(heldList, heldList.length - length);
                System.arraycopy(heldList, at + length, shorter, at, shorter.length - at);
                return shorter;
            }
        }
        return heldList;
    }

    private boolean isListed() {
        return held == 0 || heldList.length > 0;
    }
}
