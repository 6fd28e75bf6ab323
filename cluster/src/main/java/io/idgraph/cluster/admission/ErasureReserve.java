package io.idgraph.cluster.admission;

/**
 * The erasures that a tenant may still send once it has no room, even for retractions. It counts erasures and not bytes, so
 * nothing else can use it up. Each identifier leaves about 100 bytes behind, and usually frees more.
 */
public final class ErasureReserve {
    private static final int IDENTIFIERS_PER_TENANT = 100_000;
    private static final int IDENTIFIERS_PER_LOOP = 4 * IDENTIFIERS_PER_TENANT;

    private final OfLoop ofLoop;
    private int used;

    /** What the tenants that one loop leads have used together. */
    static final class OfLoop {
        private int used;
    }

    ErasureReserve(OfLoop ofLoop) {
        this.ofLoop = ofLoop;
    }

    /** The last request may pass the limits. */
    public boolean isLeft() {
        return used < IDENTIFIERS_PER_TENANT && ofLoop.used < IDENTIFIERS_PER_LOOP;
    }

    public void use(int identifiers) {
        used += identifiers;
        ofLoop.used += identifiers;
    }

    /** For when the tenant has room again, or is no longer led here. */
    public void refill() {
        use(-used);
    }
}
