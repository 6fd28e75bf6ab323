package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form in which the first three editions stored a member's holds. It stays until its profile next changes.
 *
 * @param heldList all the held partners, or none of them. The reserved ones come first, and then the cut ones
 * @param earliestMark the lowest positive mark with which a partner came, or 0. Only the second edition keeps it
 * @param doubtedEmails how many of the emails were, or are, held in doubt
 * @param cutEmails how many a block has cut in a way that parted a person, and are still held
 * @param reservations how many of the held pairs reserve their ends for each other
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing compares them.
public record UnlinkedPairs(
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
        Arrivals notedArrivals)
        implements MemberHolds {
    public static final long NO_TIME = 0;

    private static final int OBJECT_BYTES = 56;
    /** Comes first, where the earlier forms have the number of partners, which is never 0. */
    private static final int WITH_ARRIVALS = 0;
    /** Follows that, in the same way. */
    private static final int WITH_RESERVATIONS = 0;
    /** An earliest mark may be a wrong clock's, so it stands for no more partners than a hub soon outweighs. */
    private static final int PARTNERS_AT_EARLIEST_MARK_MAX = 200;

    /** Only logins and emails are counted by kind. */
    public long partners(Kind kind) {
        return kind == Kind.LOGIN ? logins : emails;
    }

    public long cut(Kind kind) {
        return kind == Kind.LOGIN ? cutLogins : cutEmails;
    }

    public long cuts() {
        return cutLogins + cutEmails;
    }

    /** About when these partners came. */
    public Arrivals arrivals() {
        return earliestMark == NO_TIME
                ? notedArrivals
                : notedArrivals.with(earliestMark, (int) Math.min(partners, PARTNERS_AT_EARLIEST_MARK_MAX));
    }

    public boolean isListed() {
        return held == 0 || heldList.length > 0;
    }

    /** Null if there have been too many to list. */
    public @Nullable List<Identifier> heldPartners() {
        return heldPartners(0, Long.MAX_VALUE);
    }

    public @Nullable List<Identifier> heldPartners(long first, long most) {
        return isListed() ? PackedList.read(heldList, first, most) : null;
    }

    @Override
    public int listBytes() {
        return heldList.length;
    }

    @Override
    public int heapBytes() {
        return OBJECT_BYTES + heldList.length + notedArrivals.heapBytes();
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

    @Override
    public void writeTo(ByteWriter out, boolean withTime) {
        boolean withArrivals = doubtedEmails > 0 || cuts() > 0 || reservations > 0 || !notedArrivals.isEmpty();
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
            notedArrivals.writeTo(reservations > 0 ? out.varint(reservations) : out);
        }
    }
}
