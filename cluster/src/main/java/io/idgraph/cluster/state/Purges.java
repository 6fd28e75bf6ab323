package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * When a tenant's erasures came, and how far their values have left the disks and the archive. The rules have no clock,
 * so the home's leader works out each next state, and commits it whole.
 *
 * @param waiting oldest first, each dated when the leader saw it
 * @param shipped those of the waiting of which the archive gets no more values
 * @param done what has left every replica's files
 * @param inArchive earlier values of {@code done} that the archive may still have, each dated no earlier than any object
 *     that has its values. These dates, and those of {@code shipped}, come from listings of the archive and never from a
 *     clock, which may have gone back
 */
public record Purges(
        long version,
        List<Dated> waiting,
        List<Shipped> shipped,
        Reach done,
        List<Dated> inArchive,
        long archivePurgedTo) {
    public static final Purges NONE = new Purges(0, List.of(), List.of(), new Reach(0, 0), List.of(), 0);

    /** Even a purge at once leaves mirrors, retries and the archive this long to get the erasure. */
    private static final long DELAY_MILLIS_MIN = 10_000;

    /** Until the archive has been listed, an object of any date may have the values. */
    private static final long UNLISTED = Long.MAX_VALUE;

    private static final long STEP_MILLIS_MAX = Duration.ofHours(1).toMillis();
    private static final int STEPS_PER_DELAY = 16;

    /** The positions of an erasure, and of an event that named an erased value again. Either may be 0. */
    public record Reach(long erasure, long mention) {
        public static Reach read(ByteReader in) {
            return new Reach(in.varint(), in.varint());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.varint(erasure).varint(mention);
        }

        public long last() {
            return Math.max(erasure, mention);
        }
    }

    public record Dated(Reach reach, long millis) {
        static Dated read(ByteReader in) {
            return new Dated(Reach.read(in), in.zigzag());
        }

        void writeTo(ByteWriter out) {
            reach.writeTo(out).zigzag(millis);
        }
    }

    /** No object in this folder of the archive with a later date has values of the reach. */
    public record Shipped(Dated dated, long folder) {

        static Shipped read(ByteReader in) {
            return new Shipped(Dated.read(in), in.i64());
        }

        void writeTo(ByteWriter out) {
            dated.writeTo(out);
            out.i64(folder);
        }
    }

    /**
     * The earliest and latest date among the objects in the archive that may have a tenant's erased values.
     *
     * @param through what {@link #awaitedIn} gave before the listing began
     */
    public record Listing(long through, long earliestMillis, long latestMillis) {
        public static final Listing NO_ARCHIVE = new Listing(Long.MAX_VALUE, Long.MAX_VALUE, 0);

        public static Listing read(ByteReader in) {
            return new Listing(in.varint(), in.zigzag(), in.zigzag());
        }

        public void writeTo(ByteWriter out) {
            out.varint(through).zigzag(earliestMillis).zigzag(latestMillis);
        }

        private Dated bound(Dated one) {
            return one.reach().last() <= through ? new Dated(one.reach(), Math.min(one.millis(), latestMillis)) : one;
        }

        private boolean lacks(Dated one) {
            return one.reach().last() <= through && bound(one).millis() < earliestMillis;
        }
    }

    public static Purges read(ByteReader in) {
        return new Purges(
                in.varint(),
                in.list(Dated::read),
                in.list(Shipped::read),
                Reach.read(in),
                in.list(Dated::read),
                in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        done.writeTo(out.varint(version).list(waiting, Dated::writeTo).list(shipped, Shipped::writeTo));
        return out.list(inArchive, Dated::writeTo).varint(archivePurgedTo);
    }

    /** Dates what is new, at most once a step, which keeps the list short. */
    public Purges seeing(Reach reach, long nowMillis, int afterHours) {
        Dated last = waiting.isEmpty() ? new Dated(done, 0) : waiting.getLast();
        long step = stepMillis(afterHours);
        return reach.last() <= last.reach().last() || nowMillis / step == last.millis() / step
                ? this
                : new Purges(
                        version + 1,
                        with(waiting, new Dated(reach, nowMillis)),
                        shipped,
                        done,
                        inArchive,
                        archivePurgedTo);
    }

    /**
     * The furthest that is due, of those whose erasures have left the tenant's tables. All fall due at whole steps, so
     * that many tenants share one rewrite of the files.
     */
    public Optional<Reach> due(long nowMillis, int afterHours, long concealedThrough) {
        return seenBy(nowMillis - nowMillis % stepMillis(afterHours) - delayMillis(afterHours), concealedThrough);
    }

    /** The furthest that has waited half its hours, unless it is shipped. By then no deposed leader is still uploading it. */
    public Optional<Reach> halfway(long nowMillis, int afterHours, long concealedThrough, long folder) {
        return seenBy(nowMillis - delayMillis(afterHours) / 2, concealedThrough)
                .filter(reach -> afterHours > 0 && shippedAt(reach, folder).isEmpty());
    }

    public Purges shipped(Reach reach, long folder) {
        var added = new Shipped(new Dated(reach, UNLISTED), folder);
        return new Purges(version + 1, waiting, with(shipped, added), done, inArchive, archivePurgedTo);
    }

    private Optional<Long> shippedAt(Reach reach, long folder) {
        return shipped.stream()
                .filter(one -> one.folder() == folder && one.dated().reach().last() >= reach.last())
                .map(one -> one.dated().millis())
                .findFirst();
    }

    private Optional<Reach> seenBy(long latest, long concealedThrough) {
        return waiting.stream()
                .takeWhile(one -> one.millis() <= latest && one.reach().erasure() <= concealedThrough)
                .map(Dated::reach)
                .reduce((_, later) -> later);
    }

    /** A new folder of the archive gets the log anew, so what was shipped to another does not count. */
    public Purges purged(Reach reach, long folder) {
        if (reach.last() <= done.last()) {
            return this;
        }
        List<Dated> left = waiting.stream()
                .filter(one -> one.reach().last() > reach.last())
                .toList();
        List<Shipped> shippedLeft = shipped.stream()
                .filter(one -> one.dated().reach().last() > reach.last())
                .toList();
        var dated = new Dated(reach, shippedAt(reach, folder).orElse(UNLISTED));
        return new Purges(version + 1, left, shippedLeft, reach, thinned(with(inArchive, dated)), archivePurgedTo);
    }

    /** The last position whose values this folder may still have, but gets no more of. It is 0 if there is none. */
    public long awaitedIn(long folder) {
        return Stream.concat(
                        inArchive.stream(),
                        shipped.stream().filter(one -> one.folder() == folder).map(Shipped::dated))
                .mapToLong(one -> one.reach().last())
                .reduce(0, Math::max);
    }

    public Purges listed(Listing listing, long folder) {
        List<Dated> gone = inArchive.stream().takeWhile(listing::lacks).toList();
        List<Dated> left =
                inArchive.stream().skip(gone.size()).map(listing::bound).toList();
        List<Shipped> bounded = shipped.stream()
                .map(one -> one.folder() == folder ? new Shipped(listing.bound(one.dated()), folder) : one)
                .toList();
        long purgedTo =
                gone.isEmpty() ? archivePurgedTo : gone.getLast().reach().erasure();
        return left.equals(inArchive) && bounded.equals(shipped)
                ? this
                : new Purges(version + 1, waiting, bounded, done, thinned(left), purgedTo);
    }

    /** Without each one whose neighbours are close together. The next then stands for it too. */
    private static List<Dated> thinned(List<Dated> all) {
        List<Dated> kept = new ArrayList<>();
        for (Dated next : all) {
            long close = (next.millis() - all.getFirst().millis()) / (4 * STEPS_PER_DELAY);
            if (kept.size() >= 2 && next.millis() - kept.get(kept.size() - 2).millis() <= close) {
                kept.removeLast();
            }
            kept.add(next);
        }
        return List.copyOf(kept);
    }

    private static <T> List<T> with(List<T> list, T added) {
        return Stream.concat(list.stream(), Stream.of(added)).toList();
    }

    private static long delayMillis(int afterHours) {
        return Math.max(DELAY_MILLIS_MIN, Duration.ofHours(afterHours).toMillis());
    }

    private static long stepMillis(int afterHours) {
        return Math.min(STEP_MILLIS_MAX, delayMillis(afterHours) / STEPS_PER_DELAY);
    }
}
