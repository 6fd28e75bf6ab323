package io.idgraph.connectors.file;

import io.idgraph.wire.LittleEndian;
import java.util.Arrays;

/** Counts different hashes: exactly while they are few, and then by how close the lowest lie. */
final class Distinct {
    private static final int EXACT_MAX = 128;

    private long[] lowest = {};

    /** Never negative. The same in every run, so that a file always gets the same verdict. */
    static long hash(String text) {
        long hash = 0;
        for (int i = 0; i < text.length(); i++) {
            hash = (hash ^ (hash >>> 29) ^ text.charAt(i)) * 0x9E3779B97F4A7C15L;
        }
        return mix(hash);
    }

    static long hash(byte[] bytes) {
        long hash = bytes.length;
        for (int i = 0; i < bytes.length; i += Long.BYTES) {
            hash = (hash ^ (hash >>> 29) ^ LittleEndian.getPadded(bytes, i)) * 0x9E3779B97F4A7C15L;
        }
        return mix(hash);
    }

    static long mix(long bits) {
        return ((bits ^ (bits >>> 32)) * 0xBF58476D1CE4E5B9L) >>> 1;
    }

    void add(long hash) {
        int place = -Arrays.binarySearch(lowest, hash) - 1;
        if (place >= 0 && place < EXACT_MAX) {
            lowest = Arrays.copyOf(lowest, Math.min(EXACT_MAX, lowest.length + 1));
            System.arraycopy(lowest, place, lowest, place + 1, lowest.length - place - 1);
            lowest[place] = hash;
        }
    }

    long count() {
        return lowest.length < EXACT_MAX
                ? lowest.length
                : Math.round((EXACT_MAX - 1) * (double) Long.MAX_VALUE / lowest[EXACT_MAX - 1]);
    }
}
