package io.idgraph.platform.system;

/**
 * Tells whether a connection still carries full-size packets both ways. After a wrong MTU small messages pass and large
 * ones stall it, so it would look sound until it had work to do.
 */
final class PathCheck {
    /** More than a jumbo frame. */
    static final int PING_BYTES = 10 << 10;

    private final int patienceTicks;
    private int ticksSincePing;
    private boolean awaitsEcho;
    private boolean hasEchoed;

    PathCheck(PeerTimeouts timeouts) {
        patienceTicks = timeouts.silenceTicks() / 2;
    }

    /** Returns whether a ping is to be sent now. */
    boolean tick() {
        ticksSincePing++;
        if (awaitsEcho || (hasEchoed && ticksSincePing < patienceTicks)) {
            return false;
        }
        awaitsEcho = true;
        ticksSincePing = 0;
        return true;
    }

    void echoed() {
        awaitsEcho = false;
        hasEchoed = true;
    }

    boolean isSound() {
        return hasEchoed && !(awaitsEcho && ticksSincePing >= patienceTicks);
    }
}
