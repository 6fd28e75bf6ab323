package io.idgraph.control.node;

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

    /** Divides evenly among the few clocks that a zone has here. */
    private static final int ZONE_WEIGHT = 720_720;

    private final List<Voice> voices;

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
        this.voices = voices;
    }

    /** Where the middle clock of the majority is, or null if there is no majority. */
    @Nullable
    Span result() {
        List<Voice> agreeing = voices.stream()
                .map(one -> voices.stream()
                        .filter(other -> other.span().isNear(one.span().middle()))
                        .toList())
                .max(Comparator.comparingLong(this::weightOf).thenComparingInt(List::size))
                .orElseThrow();
        long lead = 2 * weightOf(agreeing) - weightOf(voices);
        // Of two zones neither outweighs the other, but a single clock is still outvoted.
        boolean hasMajority = lead > 0 || (lead == 0 && agreeing.size() > 1 && agreeing.size() == voices.size() - 1);
        return hasMajority ? new Span(median(agreeing, Span::least), -median(agreeing, span -> -span.most())) : null;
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
        return some.stream()
                .mapToLong(voice -> ZONE_WEIGHT / countIn(voice.zone()))
                .sum();
    }

    private long countIn(String zone) {
        return zone.isEmpty()
                ? 1
                : voices.stream().filter(voice -> voice.zone().equals(zone)).count();
    }
}
