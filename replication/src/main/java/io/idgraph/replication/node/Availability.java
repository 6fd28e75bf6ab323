package io.idgraph.replication.node;

/** Whether this node should be given groups to lead. */
public final class Availability {
    /** Groups that go within this time of one another go for one reason. */
    private static final long SPELL_MILLIS = 2_000;

    private static final long FIRST_PROBATION_MILLIS = 30_000;
    private static final long LONGEST_PROBATION_MILLIS = 600_000;

    private long slowAtMillis = Long.MIN_VALUE / 2;
    private long probationMillis;
    private boolean isLoading = true;
    private boolean isRetiring;

    public boolean isLoading() {
        return isLoading;
    }

    public void finishedLoading() {
        isLoading = false;
    }

    public boolean isRetiring() {
        return isRetiring;
    }

    public boolean isOnProbation(long nowMillis) {
        return nowMillis < slowAtMillis + probationMillis;
    }

    /** A machine that is slow by fits would otherwise get its groups back from the balancer after each. One fit is free. */
    public void wasTooSlow(long nowMillis) {
        if (nowMillis - slowAtMillis > SPELL_MILLIS) {
            boolean isRelapse = nowMillis - slowAtMillis < probationMillis + LONGEST_PROBATION_MILLIS;
            probationMillis =
                    isRelapse ? Math.clamp(2 * probationMillis, FIRST_PROBATION_MILLIS, LONGEST_PROBATION_MILLIS) : 0;
        }
        slowAtMillis = nowMillis;
    }

    public void retire() {
        isRetiring = true;
    }
}
