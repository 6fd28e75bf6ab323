package io.idgraph.graph.policy;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.FirstClaim;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.Member;
import io.idgraph.graph.profile.Tally;

/** One end of a pair with its profile, as far as that decides whether the pair may link. */
public interface Party {
    Tally profile();

    /** What the end counts as. */
    Kind kind();

    Strength level(Limits limits);

    Member member();

    default boolean isAlias() {
        return member().is(History.ALIAS);
    }

    /** Whether it is of a type such as a loyalty card, and no alias or vendor's name for a browser. */
    boolean isOfOwnType();

    /** See {@link Member#personOf}. */
    Member person();

    /** See {@link Member#phoneOf}. Only the sixth edition may ask. */
    Member phone();

    /** Nobody has one before the seventh edition. */
    FirstClaim firstClaim();
}
