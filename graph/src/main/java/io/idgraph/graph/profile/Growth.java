package io.idgraph.graph.profile;

/** How the arrays of a profile grow. */
final class Growth {
    private Growth() {}

    static long withUsualSlack(long used) {
        return used + used / 4;
    }

    /** By half, not twofold: big profiles keep their slack for as long as they live. */
    static int capacity(int current, int needed) {
        return Math.max(needed, current + current / 2);
    }
}
