package io.idgraph.control.node;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A vote among clocks in which each zone weighs the same, since the nodes of one machine, or under one time server, go
 * wrong together. A node without a zone is one by itself.
 */
final class ClockVote {
    static final long TOLERANCE_MILLIS = 1_000;

    /** A slower answer says too little about the time. */
    static final long CALL_MILLIS = TOLERANCE_MILLIS / 2;

    /** Divides evenly among up to 31 clocks. */
    private static final long ZONE_WEIGHT = 72_201_776_446_800L;

    private final List<Voice> voices;
    private final List<String> zonesOfAll;

    /** The least and the most that a clock can be ahead of this node's monotonic one. */
    record Span(long least, long most) {
        long middle() {
            return least + (most - least) / 2;
        }

        boolean isNear(long offset) {
            return Math.abs(middle() - offset) <= TOLERANCE_MILLIS;
        }
    }

    /** One node's clock. */
    record Voice(String zone, Span span) {}

    ClockVote(List<Voice> voices) {
        this(voices, voices.stream().map(Voice::zone).toList());
    }

    /** @param zonesOfAll the zone of each clock that has a vote, whether or not it was read */
    ClockVote(List<Voice> voices, List<String> zonesOfAll) {
        this.voices = voices;
        this.zonesOfAll = zonesOfAll;
    }

    /** Where the middle clock of the majority is, or null if there is no majority. */
    @Nullable
    Span result() {
        List<Voice> agreeing = voices.stream()
                .map(one -> voices.stream()
                        .filter(other -> other.span().isNear(one.span().middle()))
                        .toList())
                .max(Comparator.comparingLong(this::weightOf).thenComparingInt(List::size))
                .orElse(List.of());
        long lead = 2 * weightOf(agreeing)
                - zonesOfAll.stream().mapToLong(this::weightIn).sum();
        // Of two zones neither outweighs the other, but a single clock is still outvoted.
        boolean hasMajority =
                lead > 0 || (lead == 0 && agreeing.size() > 1 && agreeing.size() == zonesOfAll.size() - 1);
        return hasMajority ? new Span(median(agreeing, Span::least), -median(agreeing, span -> -span.most())) : null;
    }

    boolean disputes(Span time) {
        return voices.stream().anyMatch(voice -> !time.isNear(voice.span().middle()));
    }

    /** The lower one, if there are two. */
    private long median(List<Voice> among, ToLongFunction<Span> value) {
        return among.stream()
                .mapToLong(voice -> value.applyAsLong(voice.span()))
                .filter(limit -> 2
                                * weightOf(among.stream()
                                        .filter(voice -> value.applyAsLong(voice.span()) <= limit)
                                        .toList())
                        >= weightOf(among))
                .min()
                .orElseThrow();
    }

    private long weightOf(List<Voice> some) {
        return some.stream().mapToLong(voice -> weightIn(voice.zone())).sum();
    }

    private long weightIn(String zone) {
        return zone.isEmpty() ? ZONE_WEIGHT : ZONE_WEIGHT / Collections.frequency(zonesOfAll, zone);
    }
}
