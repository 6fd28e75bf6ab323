package io.idgraph.cluster.state;

import io.idgraph.graph.state.Erasures;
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
 * @param archivePurgedTo the last position of the reaches that have left the archive
 * @param countedIn the folder of the archive for which that was worked out, or 0. Since level 2
 */
public record Purges(
        long version,
        List<Dated> waiting,
        List<Shipped> shipped,
        Reach done,
        List<Dated> inArchive,
        long archivePurgedTo,
        long countedIn) {
    public static final Purges NONE = new Purges(0, List.of(), List.of(), new Reach(0, 0), List.of(), 0, 0);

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
                in.varint(),
                in.hasMore() ? in.i64() : 0);
    }

    /** Nothing may follow it. */
    public ByteWriter writeTo(ByteWriter out) {
        done.writeTo(out.varint(version).list(waiting, Dated::writeTo).list(shipped, Shipped::writeTo));
        out.list(inArchive, Dated::writeTo).varint(archivePurgedTo);
        return countedIn == 0 ? out : out.i64(countedIn);
    }

    /** In a form that something may follow. */
    ByteWriter writeWhole(ByteWriter out) {
        writeTo(out);
        return countedIn == 0 ? out.i64(0) : out;
    }

    /** The position through which no node's files have erased values. It falls while a redelivery awaits its own purge. */
    public long offNodes(Erasures erasures) {
        return offWith(done.last(), erasures);
    }

    /** The same for the archive. */
    public long offArchive(Erasures erasures) {
        return offWith(archivePurgedTo, erasures);
    }

    private long offWith(long droppedThrough, Erasures erasures) {
        return Math.min(Math.min(done.erasure(), droppedThrough), erasures.unrepeatedAfter(droppedThrough));
    }

    /** A new folder gets nothing that was purged, but earlier ones beside it may have that. So it awaits a listing. */
    public Purges countingIn(long folder) {
        if (folder == 0 || folder == countedIn) {
            return this;
        }
        Stream<Dated> doubted =
                archivePurgedTo == 0 ? Stream.empty() : Stream.of(new Dated(new Reach(0, archivePurgedTo), 0));
        return new Purges(
                version + 1,
                waiting,
                shipped,
                done,
                Stream.concat(doubted, inArchive.stream()).toList(),
                0,
                folder);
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
                        archivePurgedTo,
                        countedIn);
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
        return new Purges(version + 1, waiting, with(shipped, added), done, inArchive, archivePurgedTo, countedIn);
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
        return new Purges(
                version + 1, left, shippedLeft, reach, thinned(with(inArchive, dated)), archivePurgedTo, countedIn);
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
                gone.isEmpty() ? archivePurgedTo : gone.getLast().reach().last();
        return left.equals(inArchive) && bounded.equals(shipped)
                ? this
                : new Purges(version + 1, waiting, bounded, done, thinned(left), purgedTo, countedIn);
    }

    /** Without each one whose neighbours are close together. The next then stands for it too. */
    private static List<Dated> thinned(List<Dated> all) {
        List<Dated> kept = new ArrayList<>();
        long first = all.stream()
                .mapToLong(Dated::millis)
                .filter(millis -> millis > 0)
                .findFirst()
                .orElse(0);
        for (Dated next : all) {
            long close = (next.millis() - first) / (4 * STEPS_PER_DELAY);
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
