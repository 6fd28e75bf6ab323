package io.idgraph.control.node;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The time that most of this node and a few peers agree on, to within a round trip. Readings are kept as offsets from the
 * monotonic clock, so a step of this machine's wall clock shows at once, and a dead peer's last reading still settles a
 * dispute, but keeps none open. The {@link ClockJury} confirms that time, or overrules it.
 */
public final class ClusterClock {
    /** Each of the clocks in a reading is rounded down. */
    private static final long ROUNDING_MILLIS = 2;

    /** Sound clocks take longer than this to drift a millisecond apart. */
    private static final long MILLIS_PER_DRIFT = 2_000;

    private static final long SILENT_MILLIS_WHEN_DEAD = 10_000;
    private static final long UNSURE_MILLIS_WHEN_LISTED = 15_000;

    private final Loop loop;
    private final String zone;
    private final Map<String, Reading> readings = new TreeMap<>();
    private volatile ClockVote.@Nullable Span agreed;
    private volatile ClockVote.@Nullable Span agreedIfSure;
    private ClockVote.@Nullable Span ofPeers;
    private boolean hasMajority;
    private @Nullable Verdict verdict;
    private long sureAtMillis;

    /** The whole cluster's time. It counts while the peers show that, or what they showed then, and so no clock was set. */
    private record Verdict(ClockVote.Span span, ClockVote.@Nullable Span ofPeers) {
        boolean holdsFor(ClockVote.@Nullable Span now) {
            return now == null
                    ? ofPeers == null
                    : span.isNear(now.middle()) || (ofPeers != null && ofPeers.isNear(now.middle()));
        }
    }

    /** @param confirmed whether most of that node's own peers agree with it */
    private record Reading(String zone, ClockVote.Span span, long atMillis, boolean confirmed) {
        ClockVote.Span spanAt(long millis) {
            long drift = (millis - atMillis) / MILLIS_PER_DRIFT;
            return new ClockVote.Span(span.least() - drift, span.most() + drift);
        }
    }

    public ClusterClock(Loop loop, String zone) {
        this.loop = loop;
        this.zone = zone;
        sureAtMillis = loop.millis();
    }

    /** This machine's time, unless the readings rule that out. Any thread. */
    public long nowMillis() {
        ClockVote.Span span = agreed;
        if (span == null) {
            throw new ServiceException(Failure.UNAVAILABLE, "this node cannot tell whether its clock is right");
        }
        return timeWithin(span);
    }

    private long timeWithin(ClockVote.Span span) {
        long before = loop.millis();
        long own = loop.wallMillis();
        long after = loop.millis();
        return span.isNear(own - after)
                ? Math.clamp(own, before + span.least(), after + span.most())
                : after + span.middle();
    }

    OptionalLong agreedMillis() {
        return agreed == null ? OptionalLong.empty() : OptionalLong.of(nowMillis());
    }

    /** The agreed time, or else this machine's. Any thread. */
    long roughMillis() {
        ClockVote.Span span = agreed;
        return span == null ? loop.wallMillis() : timeWithin(span);
    }

    long fastestMillis() {
        return loop.millis()
                + readings.values().stream()
                        .mapToLong(reading -> reading.span().middle())
                        .reduce(ownOffset(), Math::max);
    }

    /** The time, if most of the whole cluster's clocks show it. Any thread. */
    OptionalLong sureMillis() {
        ClockVote.Span span = agreedIfSure;
        return span == null ? OptionalLong.empty() : OptionalLong.of(timeWithin(span));
    }

    /** Whether the peers' time is the whole cluster's. */
    boolean isConfirmed() {
        ClockVote.Span sure = ofCluster();
        return sure != null && ofPeers != null && sure.isNear(ofPeers.middle());
    }

    /** The result takes the cluster's vote. Clocks that are silent or slow to answer make no verdict, and undo none. */
    Consumer<ClockVote> beginPoll() {
        ClockVote.Span before = ofPeers;
        return vote -> {
            ClockVote.Span span = vote.result();
            if (span != null) {
                verdict = new Verdict(span, before);
            } else if (verdict != null && vote.disputes(verdict.span())) {
                verdict = null;
            }
            settle();
        };
    }

    /** For a peer's {@link #take}. */
    public ByteWriter reading(ByteWriter out) {
        return out.i64(loop.wallMillis()).string(zone).bool(hasMajority && isRight());
    }

    public List<Problem> problems() {
        if (readings.isEmpty()) {
            return List.of();
        }
        if (isRight()) {
            return ofCluster() != null || loop.millis() - sureAtMillis < UNSURE_MILLIS_WHEN_LISTED
                    ? List.of()
                    : List.of(new Problem(
                            "clock",
                            "too few of the cluster's clocks confirm its time, so links and events without a ts get 503,"
                                    + " and expiry, purges, routine snapshots and pruning wait."
                                    + " Start or decommission the nodes that are down, or set the clocks"));
        }
        ClockVote.Span span = agreed;
        long peers = span != null
                ? span.middle()
                : readings.values().stream()
                        .map(reading -> reading.span().middle())
                        .max(Comparator.comparingLong(offset -> Math.abs(offset - ownOffset())))
                        .orElseThrow();
        long skew = ownOffset() - peers;
        String difference =
                "its clock is " + Math.round(Math.abs(skew) / 1000.0) + " s " + (skew < 0 ? "behind" : "ahead of");
        return List.of(
                new Problem(
                        "clock",
                        span != null
                                ? difference + " its peers', so it goes by theirs. Set the clock"
                                : difference
                                        + " a peer's and no majority says which is right, so it takes no events. Set the clocks"));
    }

    boolean hasReadings() {
        return !readings.isEmpty();
    }

    boolean hasReadingsOf(List<String> peers) {
        return readings.keySet().containsAll(peers);
    }

    boolean isRight() {
        ClockVote.Span span = agreed;
        return span != null && span.isNear(ownOffset());
    }

    /** A slow answer says little, so it only narrows the last one, unless it shows that the clock was set. */
    void take(String peer, ByteReader reading, long askedMillis) {
        long now = loop.millis();
        ClockVote.Span span = spanOf(reading.i64(), askedMillis);
        Reading last = readings.get(peer);
        if (last != null) {
            ClockVote.Span before = last.spanAt(now);
            var both = new ClockVote.Span(Math.max(span.least(), before.least()), Math.min(span.most(), before.most()));
            span = both.least() <= both.most() ? both : span;
        }
        readings.put(peer, new Reading(reading.string(), span, now, reading.bool()));
        agree();
    }

    /** For an answer that has just come. */
    ClockVote.Span spanOf(long wall, long askedMillis) {
        return new ClockVote.Span(wall - loop.millis() - ROUNDING_MILLIS, wall - askedMillis + ROUNDING_MILLIS);
    }

    /** Forgets all other peers, once enough of these have been read to take their place. One zone cannot take another's. */
    void keepOnly(List<String> peers) {
        Set<String> zones = peers.stream()
                .map(readings::get)
                .filter(Objects::nonNull)
                .map(Reading::zone)
                .collect(Collectors.toSet());
        boolean hasEnough = peers.stream().filter(readings::containsKey).count() >= 2;
        if (hasEnough
                && readings.entrySet()
                        .removeIf(read -> !peers.contains(read.getKey())
                                && (zones.size() >= 2
                                        || zones.contains(read.getValue().zone())))) {
            agree();
        }
    }

    private ClockVote.@Nullable Span vote(Collection<Reading> peers) {
        long own = ownOffset();
        List<ClockVote.Voice> voices = new ArrayList<>();
        voices.add(new ClockVote.Voice(zone, new ClockVote.Span(own - ROUNDING_MILLIS, own + ROUNDING_MILLIS)));
        peers.forEach(reading -> voices.add(new ClockVote.Voice(reading.zone(), reading.spanAt(loop.millis()))));
        return new ClockVote(voices).result();
    }

    private void agree() {
        ClockVote.Span majority = vote(readings.values());
        List<Reading> living = readings.values().stream()
                .filter(reading -> loop.millis() - reading.atMillis() < SILENT_MILLIS_WHEN_DEAD)
                .toList();
        if (majority == null && !living.isEmpty()) {
            majority = vote(living);
        }
        hasMajority = majority != null;
        ofPeers = hasMajority
                ? majority
                : readings.values().stream()
                        .filter(Reading::confirmed)
                        .map(reading -> reading.spanAt(loop.millis()))
                        .findFirst()
                        .orElse(null);
        settle();
    }

    private void settle() {
        ClockVote.Span sure = ofCluster();
        agreed = sure == null || isConfirmed() ? ofPeers : sure;
        agreedIfSure = sure == null ? null : agreed;
        if (sure != null) {
            sureAtMillis = loop.millis();
        } else {
            verdict = null;
        }
    }

    private ClockVote.@Nullable Span ofCluster() {
        return verdict != null && verdict.holdsFor(ofPeers) ? verdict.span() : null;
    }

    private long ownOffset() {
        return loop.wallMillis() - loop.millis();
    }
}
