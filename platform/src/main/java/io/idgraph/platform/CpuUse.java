package io.idgraph.platform;

/**
 * How a loop fared for CPU over some period. Each figure is a share, from 0 to 1.
 *
 * @param running the time that the loop had a core
 * @param waiting the time that it had work and no core
 * @param stolen the part of that time in which no process had one: the hypervisor had it, or the node was stopped
 * @param ofAllCores what its whole node used of the cores that it is meant to have
 */
public record CpuUse(double running, double waiting, double stolen, double ofAllCores) {
    public static final CpuUse UNKNOWN = new CpuUse(0, 0, 0, 0);

    private static final double SATURATED = 0.8;
    private static final double OF_ALL_CORES_WHEN_STARVED = 2 / 3.0;

    /** With less, a loop has too little to do for its machine to be judged. */
    private static final double STOLEN_MIN = 0.1;

    private static final double STOLEN_PER_RUNNING = 2 / 3.0;

    /** A busy host steals less than this from several guests by turns, and leaders would only chase each other. */
    private static final double PLAINLY_STOLEN_PER_RUNNING = 1.2;

    private static final double BUSY = 0.5;

    /** The node's own traffic can keep other processes as busy as the node, but not this many times as busy. */
    private static final double CROWDED_OUT = 3;

    /** The share that it used of the time that it could have had. */
    public double busy() {
        return running == 0 ? 0 : running / Math.max(running, 1 - waiting);
    }

    /**
     * Whether its work waits because something outside its node has the cores. A node that fills its cores itself is
     * only overloaded, and its work would overload the next one too.
     */
    public boolean isStarved() {
        return isCrowdedOut(1) || isRobbed(STOLEN_PER_RUNNING);
    }

    /** The same beyond doubt, and for a loop so busy that its work would be done much sooner on any sound machine. */
    public boolean isPlainlyStarved() {
        return isCrowdedOut(CROWDED_OUT) || (isRobbed(PLAINLY_STOLEN_PER_RUNNING) && running + waiting > BUSY);
    }

    private boolean isRobbed(double stolenPerRunning) {
        return stolen > Math.max(STOLEN_MIN, stolenPerRunning * running) && ofAllCores < OF_ALL_CORES_WHEN_STARVED;
    }

    private boolean isCrowdedOut(double waitingPerRunning) {
        return running + waiting > SATURATED
                && waiting > waitingPerRunning * running
                && ofAllCores < OF_ALL_CORES_WHEN_STARVED;
    }
}
