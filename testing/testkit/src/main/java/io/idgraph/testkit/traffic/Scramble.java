package io.idgraph.testkit.traffic;

import java.math.BigInteger;

/** Reversible mixing of numbers. */
final class Scramble {
    private static final long ODD = 0xd6e8feb86659fd93L;
    private static final long ODD_INVERSE =
            BigInteger.valueOf(ODD).modInverse(BigInteger.TWO.pow(Long.SIZE)).longValue();
    private static final long PRIME_ABOVE_ANY_INT = 2_654_435_761L;

    private Scramble() {}

    static long mix(long value) {
        return fold(fold(fold(value) * ODD) * ODD);
    }

    static long unmix(long mixed) {
        return fold(fold(fold(mixed) * ODD_INVERSE) * ODD_INVERSE);
    }

    static long mix(long seed, long value) {
        return mix(mix(seed + ODD) + value);
    }

    /** A permutation of the numbers below {@code count} that takes neighbours apart. */
    static int shuffle(int index, int count) {
        return (int) (index * PRIME_ABOVE_ANY_INT % count);
    }

    private static long fold(long value) {
        return value ^ (value >>> Integer.SIZE);
    }
}
