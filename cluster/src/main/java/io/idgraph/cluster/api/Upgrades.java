package io.idgraph.cluster.api;

import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;

/**
 * Until when earlier releases, which read less of an event, may have taken a tenant's events. Each time is 0 if they never
 * did, and {@link Long#MAX_VALUE} while the tenant has not been upgraded.
 */
public record Upgrades(
        long firstEditionUntil, long thirdEditionUntil, long fourthEditionUntil, long fifthEditionUntil) {
    public static final Upgrades NONE = new Upgrades(0, 0, 0, 0);
    public static final Upgrades PENDING = new Upgrades(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    /** Whether the tenant has yet to come under the edition of a cluster at this level. */
    public boolean isPendingAt(int level) {
        return (Editions.at(level).isAtLeast(Edition.SIXTH) ? fifthEditionUntil : fourthEditionUntil) == Long.MAX_VALUE;
    }

    public static Upgrades of(Policy policy) {
        var upgrades = new Upgrades(
                policy.edition() == Edition.FIRST ? Long.MAX_VALUE : policy.upgradedAt(),
                policy.edition().isAtLeast(Edition.FOURTH) ? policy.thirdEditionUntil() : Long.MAX_VALUE,
                policy.edition().isAtLeast(Edition.FIFTH) ? policy.fourthEditionUntil() : Long.MAX_VALUE,
                policy.edition().isAtLeast(Edition.SIXTH) ? policy.fifthEditionUntil() : Long.MAX_VALUE);
        return upgrades.equals(NONE) ? NONE : upgrades;
    }
}
