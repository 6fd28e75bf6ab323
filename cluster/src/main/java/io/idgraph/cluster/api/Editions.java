package io.idgraph.cluster.api;

import io.idgraph.control.api.Feature;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;

/** Which rules go with which level of the cluster. */
public final class Editions {
    /** Every node reads this one, so messages name it. Only a shard's leader puts a tenant under a later one. */
    public static final Edition COMMON = Edition.FOURTH;

    /** For a tenant whose log has given it no policy. Its leader upgrades it like any other. */
    public static final Policy COMMON_POLICY = Policy.defaultOf(COMMON);

    /** Why a recovery or restore leaves out the end of an archived tenant. */
    public static final String REST_IS_LATER =
            "the rest was archived at a later level, and comes back only if you run idgraph upgrade finalize first";

    /** Only the later rules can tell whom such erasures took, so no consent gets past this. */
    public static final String ERASURES_ARE_LATER =
            "its latest erasures may have been archived only at a later level; run idgraph upgrade finalize first";

    private Editions() {}

    public static Edition at(int level) {
        if (Feature.SEVENTH_EDITION.isOnAt(level)) {
            return Edition.SEVENTH;
        }
        return Feature.SIXTH_EDITION.isOnAt(level) ? Edition.SIXTH : Edition.FIFTH;
    }

    /** A node of the last release would stop at a tenant of a later edition. */
    public static void requireAt(int level, Edition edition) {
        if (!at(level).isAtLeast(edition)) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "the tenant is from a cluster at a later level; run idgraph upgrade finalize first");
        }
    }
}
