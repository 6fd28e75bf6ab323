package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The counts by which a profile is held against a tenant's limits. */
public interface Tally {
    int EMAILS_LISTED_MAX = 64;

    int size();

    int linkedPairs();

    /** The members that count as a built-in type. No count includes aliases. */
    int count(Kind kind);

    default int aliases() {
        return size()
                - count(Kind.LOGIN)
                - count(Kind.EMAIL)
                - count(Kind.PHONE)
                - count(Kind.OTHER)
                - count(Kind.DEVICE)
                - count(Kind.COOKIE);
    }

    /** How many of those are known only by their hash. */
    int countHashes(Kind kind);

    /** The members of vendors' types that mean a device, or a cookie. They count as {@link Kind#OTHER}. */
    int countVendors(Kind kind);

    /** The members of a type that is not built in. */
    int countOwnType(String type);

    /** The hashes of the members that count as emails, or null if those are over {@link #EMAILS_LISTED_MAX}. */
    @Nullable
    Set<Identifier> emailHashes();
}
