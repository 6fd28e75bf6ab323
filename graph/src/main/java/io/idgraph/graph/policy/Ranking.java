package io.idgraph.graph.policy;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Seniors.Role;
import io.idgraph.graph.profile.Standing;
import java.util.Comparator;
import java.util.List;

/**
 * Which of several identifiers stands best for a person, under a tenant's policy. A weaker one may be somebody else's, as
 * a shared tablet is.
 */
public final class Ranking implements Comparator<Identifier> {
    /** That of the default policy, which goes by the types alone. */
    public static final Ranking DEFAULT = of(Policy.DEFAULT);

    private final WeakTypes weakTypes;
    private final List<String> aliasTypes;

    public Ranking(List<String> weakTypes, List<String> aliasTypes, boolean hashedEmails) {
        this.weakTypes = new WeakTypes(Edition.CURRENT, weakTypes, hashedEmails);
        this.aliasTypes = List.copyOf(aliasTypes);
    }

    public static Ranking of(Policy policy) {
        return new Ranking(policy.weakTypes(), policy.aliasTypes(), policy.hashedEmails());
    }

    public Standing standingOf(byte[] packed, int offset) {
        Kind kind = PackedIdentifier.kind(packed, offset);
        if (kind == Kind.OTHER && !aliasTypes.isEmpty() && aliasTypes.contains(PackedIdentifier.type(packed, offset))) {
            return Standing.ALIAS;
        }
        return switch (weakTypes.levelOf(packed, offset)) {
            case STRONG -> kind == Kind.LOGIN ? Standing.LOGIN : Standing.STRONG;
            case WEAK -> Standing.WEAK;
            case BROWSER -> Standing.BROWSER;
        };
    }

    /** Negative if the first is the stronger. Of one standing, a phone comes before a type of the tenant's own, as an email does. */
    public int compare(byte[] one, int offset, byte[] other, int otherOffset) {
        int byStanding = standingOf(one, offset).compareTo(standingOf(other, otherOffset));
        return byStanding != 0
                ? byStanding
                : Boolean.compare(isOfOwnType(one, offset), isOfOwnType(other, otherOffset));
    }

    /** Whether two policies can rank these in different orders. Neither may be an alias. */
    public static boolean dependsOnPolicy(byte[] one, int offset, byte[] other, int otherOffset) {
        Role role = Role.of(one, offset);
        Role rival = Role.of(other, otherOffset);
        return (role == Role.OWN_TYPE || rival == Role.OWN_TYPE) && isRankedByPolicy(role) && isRankedByPolicy(rival);
    }

    private static boolean isRankedByPolicy(Role role) {
        return role != Role.LOGIN && role != Role.BROWSER;
    }

    private static boolean isOfOwnType(byte[] packed, int offset) {
        return Role.of(packed, offset) == Role.OWN_TYPE;
    }

    @Override
    public int compare(Identifier one, Identifier other) {
        return compare(one.packed(), 0, other.packed(), 0);
    }
}
