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
 * @param done what has left every replica's files
 * @param inArchive earlier values of {@code done} that the archive may still have, each dated when it was reached
 */
public record Purges(long version, List<Dated> waiting, Reach done, List<Dated> inArchive, long archivePurgedTo) {
    public static final Purges NONE = new Purges(0, List.of(), new Reach(0, 0), List.of(), 0);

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

    public static Purges read(ByteReader in) {
        return new Purges(in.varint(), in.list(Dated::read), Reach.read(in), in.list(Dated::read), in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        done.writeTo(out.varint(version).list(waiting, Dated::writeTo));
        return out.list(inArchive, Dated::writeTo).varint(archivePurgedTo);
    }

    /** Dates what is new, at most once a step, which keeps the list short. */
    public Purges seeing(Reach reach, long nowMillis, int afterHours) {
        Dated last = waiting.isEmpty() ? new Dated(done, 0) : waiting.getLast();
        long step = stepMillis(afterHours);
        return reach.last() <= last.reach().last() || nowMillis / step == last.millis() / step
                ? this
                : new Purges(version + 1, with(waiting, new Dated(reach, nowMillis)), done, inArchive, archivePurgedTo);
    }

    /**
     * The furthest that is due, of those whose erasures have left the tenant's tables. All fall due at whole steps, so
     * that many tenants share one rewrite of the files.
     */
    public Optional<Reach> due(long nowMillis, int afterHours, long concealedThrough) {
        long latest = nowMillis - nowMillis % stepMillis(afterHours) - delayMillis(afterHours);
        return waiting.stream()
                .takeWhile(one -> one.millis() <= latest && one.reach().erasure() <= concealedThrough)
                .map(Dated::reach)
                .reduce((_, later) -> later);
    }

    public Purges purged(Reach reach, long nowMillis) {
        if (reach.last() <= done.last()) {
            return this;
        }
        List<Dated> left = waiting.stream()
                .filter(one -> one.reach().last() > reach.last())
                .toList();
        return new Purges(
                version + 1, left, reach, with(thinned(inArchive), new Dated(reach, nowMillis)), archivePurgedTo);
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

    private static List<Dated> with(List<Dated> list, Dated added) {
        return Stream.concat(list.stream(), Stream.of(added)).toList();
    }

    private static long delayMillis(int afterHours) {
        return Math.max(DELAY_MILLIS_MIN, Duration.ofHours(afterHours).toMillis());
    }

    private static long stepMillis(int afterHours) {
        return Math.min(STEP_MILLIS_MAX, delayMillis(afterHours) / STEPS_PER_DELAY);
    }
}
