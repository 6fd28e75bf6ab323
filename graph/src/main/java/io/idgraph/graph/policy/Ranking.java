package io.idgraph.graph.policy;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.profile.Seniors.Role;
import io.idgraph.graph.profile.Standing;
import io.idgraph.graph.table.Fingerprint;
import java.util.Comparator;
import java.util.List;

/**
 * Which of several identifiers stands best for a person, under a tenant's policy. A weaker one may be somebody else's, as
 * a shared tablet is.
 */
public final class Ranking implements Comparator<Identifier>, Seniors.Standings {
    /** That of the default policy, which goes by the types alone. */
    public static final Ranking DEFAULT = of(Policy.DEFAULT);

    private final WeakTypes weakTypes;
    private final List<String> aliasTypes;
    private final boolean lowersEmails;
    private final boolean lowersAny;

    public Ranking(List<String> weakTypes, List<String> aliasTypes, boolean hashedEmails) {
        this.weakTypes = new WeakTypes(Edition.CURRENT, weakTypes, hashedEmails);
        this.aliasTypes = List.copyOf(aliasTypes);
        lowersEmails = weakTypes.contains(Kind.EMAIL.type()) || weakTypes.contains(Kind.EMAIL_HASH);
        lowersAny = lowersEmails || !this.weakTypes.ownTypes().isEmpty();
    }

    public static Ranking of(Policy policy) {
        return new Ranking(policy.weakTypes(), policy.aliasTypes(), policy.hashedEmails());
    }

    public Standing standingOf(byte[] packed, int offset) {
        boolean isAlias = !aliasTypes.isEmpty()
                && PackedIdentifier.kind(packed, offset) == Kind.OTHER
                && aliasTypes.contains(PackedIdentifier.type(packed, offset));
        // A fingerprint stands for nobody.
        return isAlias || Fingerprint.isAt(packed, offset) ? Standing.ALIAS : standingIfNoAlias(packed, offset);
    }

    /** A policy only lowers emails and own types. A browser stands for nobody, though it may be unshared. */
    @Override
    public Standing standingIfNoAlias(byte[] packed, int offset) {
        Standing usual = Role.of(packed, offset).standing();
        return usual == Standing.STRONG && lowersAny && weakTypes.include(packed, offset) ? Standing.WEAK : usual;
    }

    /** Whether no profile with these has another owner than under the default policy. */
    public boolean isUsualFor(boolean ownTypes) {
        return !(ownTypes ? lowersAny : lowersEmails);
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
