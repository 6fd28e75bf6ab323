package io.idgraph.checks.storms;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Something that a storm measured, and the range in which it should lie. */
public record Figure(String name, double value, double least, double most) {
    /** A figure with no goal. */
    static Figure of(String name, double value) {
        return atMost(name, value, Double.POSITIVE_INFINITY);
    }

    static Figure atMost(String name, double value, double most) {
        return new Figure(name, value, Double.NEGATIVE_INFINITY, most);
    }

    static Figure atLeast(String name, double value, double least) {
        return new Figure(name, value, least, Double.POSITIVE_INFINITY);
    }

    static Figure of(String name, long count) {
        return of(name, (double) count);
    }

    static Figure atMost(String name, long count, double most) {
        return atMost(name, (double) count, most);
    }

    static Figure atLeast(String name, long count, double least) {
        return atLeast(name, (double) count, least);
    }

    public boolean isMet() {
        return value >= least && value <= most;
    }

    @Override
    public String toString() {
        String measured = "%-38s %9s".formatted(name, text(value));
        String verdict = isMet() ? "  met, " : "  MISSED, ";
        if (Double.isFinite(most)) {
            return measured + verdict + "at most " + text(most);
        }
        return Double.isFinite(least) ? measured + verdict + "at least " + text(least) : measured;
    }

    private static String text(double number) {
        return BigDecimal.valueOf(number)
                .setScale(2, RoundingMode.HALF_UP)
                .stripTrailingZeros()
                .toPlainString();
    }
}
