package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Kind;

/** The counts by which a profile is held against a tenant's limits. */
public interface Tally {
    int size();

    int linkedPairs();

    /** The members that count as a built-in type. */
    int count(Kind kind);

    /** How many of those are known only by their hash. */
    int countHashes(Kind kind);

    /** The members of a type that is not built in. */
    int countOwnType(String type);
}
