package io.idgraph.control.node;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The time that most of this node and a few peers agree on. Readings are kept as offsets from the monotonic clock, so a
 * step of this machine's wall clock shows at once, and a dead peer's last reading still settles a dispute.
 */
public final class ClusterClock {
    static final long TOLERANCE_MILLIS = 1_000;

    private static final long UNKNOWN = Long.MIN_VALUE;

    private final Loop loop;
    private final Map<String, Reading> readings = new TreeMap<>();
    private volatile long agreedOffset = UNKNOWN;
    private boolean hasMajority;

    /** @param confirmed whether most of that node's own peers agree with it */
    private record Reading(long offset, boolean confirmed) {}

    public ClusterClock(Loop loop) {
        this.loop = loop;
    }

    /** Any thread. */
    public long nowMillis() {
        long offset = agreedOffset;
        if (offset == UNKNOWN) {
            throw new ServiceException(Failure.UNAVAILABLE, "this node cannot tell whether its clock is right");
        }
        long own = loop.wallMillis();
        long agreed = loop.millis() + offset;
        return areNear(own, agreed) ? own : agreed;
    }

    OptionalLong agreedMillis() {
        return agreedOffset == UNKNOWN ? OptionalLong.empty() : OptionalLong.of(nowMillis());
    }

    /** For a peer's {@link #take}. */
    public ByteWriter reading(ByteWriter out) {
        return out.i64(loop.wallMillis()).bool(hasMajority && isRight());
    }

    public List<Problem> problems() {
        if (readings.isEmpty() || isRight()) {
            return List.of();
        }
        long peers = agreedOffset != UNKNOWN
                ? agreedOffset
                : readings.values().stream()
                        .map(Reading::offset)
                        .max(Comparator.comparingLong(offset -> Math.abs(offset - ownOffset())))
                        .orElseThrow();
        long skew = ownOffset() - peers;
        String difference =
                "its clock is " + Math.round(Math.abs(skew) / 1000.0) + " s " + (skew < 0 ? "behind" : "ahead of");
        return List.of(
                new Problem(
                        "clock",
                        agreedOffset != UNKNOWN
                                ? difference + " its peers', so it goes by theirs. Set the clock"
                                : difference
                                        + " a peer's and no majority says which is right, so it takes no events. Set the clocks"));
    }

    boolean hasReadings() {
        return !readings.isEmpty();
    }

    boolean isRight() {
        return agreedOffset != UNKNOWN && areNear(ownOffset(), agreedOffset);
    }

    void take(String peer, ByteReader reading, long askedMillis) {
        readings.put(peer, new Reading(reading.i64() - (askedMillis + loop.millis()) / 2, reading.bool()));
        agree();
    }

    /** Forgets all other peers, once enough of these have been read to take their place. */
    void keepOnly(List<String> peers) {
        if (peers.stream().filter(readings::containsKey).count() >= 2
                && readings.keySet().retainAll(peers)) {
            agree();
        }
    }

    private void agree() {
        List<Long> offsets = Stream.concat(
                        Stream.of(ownOffset()), readings.values().stream().map(Reading::offset))
                .toList();
        Optional<Long> majority = offsets.stream()
                .filter(one -> 2
                                * offsets.stream()
                                        .filter(other -> areNear(one, other))
                                        .count()
                        > offsets.size())
                .findFirst();
        hasMajority = majority.isPresent();
        agreedOffset = majority.or(() -> readings.values().stream()
                        .filter(Reading::confirmed)
                        .map(Reading::offset)
                        .findFirst())
                .orElse(UNKNOWN);
    }

    private long ownOffset() {
        return loop.wallMillis() - loop.millis();
    }

    private static boolean areNear(long one, long other) {
        return Math.abs(one - other) <= TOLERANCE_MILLIS;
    }
}
