package io.idgraph.platform;

/**
 * How a loop fared for CPU over some period. Each figure is a share, from 0 to 1.
 *
 * @param running the time that the loop had a core
 * @param waiting the time that it had work and no core
 * @param ofAllCores what its whole node used of the cores that it is meant to have
 */
public record CpuUse(double running, double waiting, double ofAllCores) {
    public static final CpuUse UNKNOWN = new CpuUse(0, 0, 0);

    private static final double SATURATED = 0.8;
    private static final double OF_ALL_CORES_WHEN_STARVED = 2 / 3.0;

    /** The share that it used of the time that it could have had. */
    public double busy() {
        return running == 0 ? 0 : running / Math.max(running, 1 - waiting);
    }

    /**
     * Whether it is hardly ever idle, because something outside its node has the cores. A node that fills its cores itself is
     * only overloaded, and its work would overload the next one too.
     */
    public boolean isStarved() {
        return running + waiting > SATURATED && waiting > running && ofAllCores < OF_ALL_CORES_WHEN_STARVED;
    }
}
