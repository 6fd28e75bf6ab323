package io.idgraph.cluster.api;

import io.idgraph.control.api.TenantEntry;

/**
 * What is known of a tenant whose changes are followed.
 *
 * @param after no change up to this position is wanted
 */
public record Followed(TenantEntry tenant, long after, State state) {
    public enum State {
        /** Its home has not said. */
        UNASKED,
        /** It has no later change, and {@code after} is past every event that was acknowledged before asking. */
        QUIET,
        /** A page of its changes may hold some, or fail. */
        WORTH_READING,
        UNREACHABLE
    }

    public Followed in(State next) {
        return new Followed(tenant, after, next);
    }
}
