package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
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
 * @param inArchive earlier values of {@code done} that the archive may still have, each dated after the last object that can have its values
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

    /** The time is by the cluster's agreed clock. */
    public record Dated(Reach reach, long millis) {
        static Dated read(ByteReader in) {
            return new Dated(Reach.read(in), in.zigzag());
        }

        void writeTo(ByteWriter out) {
            reach.writeTo(out).zigzag(millis);
        }
    }

    /** No object that this folder of the archive gets after the date has values of the reach. */
    public record Shipped(Dated dated, long folder) {

        static Shipped read(ByteReader in) {
            return new Shipped(Dated.read(in), in.i64());
        }

        void writeTo(ByteWriter out) {
            dated.writeTo(out);
            out.i64(folder);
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

    public Purges shipped(Reach reach, long nowMillis, long folder) {
        var added = new Shipped(new Dated(reach, nowMillis), folder);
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
    public Purges purged(Reach reach, long nowMillis, long folder) {
        if (reach.last() <= done.last()) {
            return this;
        }
        List<Dated> left = waiting.stream()
                .filter(one -> one.reach().last() > reach.last())
                .toList();
        List<Shipped> shippedLeft = shipped.stream()
                .filter(one -> one.dated().reach().last() > reach.last())
                .toList();
        var dated = new Dated(reach, shippedAt(reach, folder).orElse(nowMillis));
        return new Purges(version + 1, left, shippedLeft, reach, with(thinned(inArchive), dated), archivePurgedTo);
    }

    /** For an archive that has nothing with values from before this time. */
    public Purges archivePrunedBefore(long millis) {
        int gone =
                (int) inArchive.stream().takeWhile(one -> one.millis() < millis).count();
        return gone == 0
                ? this
                : new Purges(
                        version + 1,
                        waiting,
                        shipped,
                        done,
                        List.copyOf(inArchive.subList(gone, inArchive.size())),
                        inArchive.get(gone - 1).reach().erasure());
    }

    /** Without the last, if that is close to the one before it. The next then stands for it too. */
    private static List<Dated> thinned(List<Dated> all) {
        if (all.size() < 2) {
            return all;
        }
        List<Dated> earlier = all.subList(0, all.size() - 1);
        long gap = all.getLast().millis() - earlier.getLast().millis();
        return gap < (all.getLast().millis() - all.getFirst().millis()) / (4 * STEPS_PER_DELAY) ? earlier : all;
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
