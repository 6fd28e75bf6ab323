package io.idgraph.graph.profile;

/** How the arrays of a profile grow. */
final class Growth {
    private Growth() {}

    /** By half, not twofold: big profiles keep their slack for as long as they live. */
    static int capacity(int current, int needed) {
        return Math.max(needed, current + current / 2);
    }
}
