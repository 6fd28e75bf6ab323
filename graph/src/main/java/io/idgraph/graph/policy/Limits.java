package io.idgraph.graph.policy;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.VendorTypes;
import io.idgraph.graph.profile.Tally;
import io.idgraph.graph.result.HoldReason;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A policy's reasons to hold a pair of which neither end is blocked. */
public final class Limits {
    private static final int LINKED_PAIRS_PER_MEMBER = 8;

    private record TypeLimit(Kind kind, String type, int most) {}

    private final Edition edition;
    private final boolean confirmsEmails;
    /** Whether an address and its hash are two identifiers, and yet one email. */
    private final boolean matchesHashes;

    private final int maxSize;
    private final TypeLimit[] typeLimits;
    private final boolean[] weakKinds = new boolean[Kind.values().length];
    private final List<String> weakTypes;

    public Limits(Policy policy) {
        edition = policy.edition();
        confirmsEmails = policy.confirmEmails() && edition != Edition.FIRST;
        matchesHashes = edition.isAtLeast(Edition.THIRD) && !policy.hashedEmails();
        maxSize = policy.maxProfileSize();
        typeLimits = policy.limits().entrySet().stream()
                .map(limit -> new TypeLimit(kindNamed(limit.getKey(), policy), limit.getKey(), limit.getValue()))
                .toArray(TypeLimit[]::new);
        weakTypes = policy.weakTypes();
        weakTypes.stream()
                .map(type -> kindNamed(type, policy))
                .forEach(kind -> weakKinds[kind.ordinal()] = kind != Kind.OTHER);
    }

    /** Where an address and its hash are one identifier, no result may depend on which of the two has come. */
    private static Kind kindNamed(String type, Policy policy) {
        boolean isEmail =
                policy.edition().isAtLeast(Edition.THIRD) && policy.hashedEmails() && type.equals(Kind.EMAIL_HASH);
        return isEmail ? Kind.EMAIL : Kind.of(type);
    }

    public boolean confirmsEmails() {
        return confirmsEmails;
    }

    /** Whether the reasons between two profiles need their {@link Tally#emailHashes}, which reads their members. */
    public boolean matchesHashes() {
        return matchesHashes;
    }

    public boolean isWeak(byte[] array, int offset) {
        if (weakKinds[edition.kindOf(array, offset).ordinal()]) {
            return true;
        }
        if (PackedIdentifier.kind(array, offset) != Kind.OTHER) {
            return false;
        }
        String type = PackedIdentifier.type(array, offset);
        Kind vendors = edition != Edition.FIRST ? VendorTypes.kindOf(type) : null;
        return weakTypes.contains(type) || (vendors != null && weakKinds[vendors.ordinal()]);
    }

    /** Why one more pair may not be linked inside a profile, or null. */
    public @Nullable HoldReason reasonWithin(Tally profile) {
        return tooManyPairs(profile.linkedPairs() + 1) ? HoldReason.EDGE_LIMIT : null;
    }

    /** Why not even an operator may join two profiles, or null. */
    public @Nullable HoldReason capBetween(Tally a, Tally b) {
        if (a.size() + b.size() > maxSize) {
            return HoldReason.PROFILE_SIZE;
        }
        return tooManyPairs(a.linkedPairs() + b.linkedPairs() + 1) ? HoldReason.EDGE_LIMIT : null;
    }

    /** Why a pair may not join two profiles, or null. {@code weakEnd} is whether either end {@link #isWeak}. */
    public @Nullable HoldReason reasonBetween(Tally a, Tally b, boolean weakEnd) {
        HoldReason cap = capBetween(a, b);
        if (cap != null) {
            return cap;
        }
        for (TypeLimit limit : typeLimits) {
            if (together(a, b, limit.kind, limit.type) > limit.most) {
                return HoldReason.TYPE_LIMIT;
            }
        }
        return weakEnd && (bothBring(a, b, Kind.LOGIN) || bothBring(a, b, Kind.EMAIL)) ? HoldReason.SHARED : null;
    }

    /** Whether this identifier would give somebody a second email, which may well be a friend's. */
    public boolean isSecondEmail(byte[] array, int offset, Tally other) {
        if (!confirmsEmails
                || edition.kindOf(array, offset) != Kind.EMAIL
                || other.count(Kind.LOGIN) == 0
                || other.count(Kind.EMAIL) == 0) {
            return false;
        }
        Set<Identifier> known = matchesHashes ? other.emailHashes() : null;
        return known == null || !known.contains(HashedEmails.hashOfAny(array, offset));
    }

    private boolean tooManyPairs(int linkedPairs) {
        return linkedPairs > LINKED_PAIRS_PER_MEMBER * maxSize;
    }

    private boolean bothBring(Tally a, Tally b, Kind kind) {
        return together(a, b, kind, kind.type()) > 0;
    }

    /** How many of a type two profiles have together, or 0 unless each has one that the other lacks. */
    private int together(Tally a, Tally b, Kind kind, String type) {
        int inA = count(a, kind, type);
        int inB = inA == 0 ? 0 : count(b, kind, type);
        if (inB == 0) {
            return 0;
        }
        boolean mayMatch = matchesHashes && kind == Kind.EMAIL && a.countHashes(kind) + b.countHashes(kind) > 0;
        Set<Identifier> ofA = mayMatch ? a.emailHashes() : null;
        Set<Identifier> ofB = ofA == null ? null : b.emailHashes();
        if (ofA == null || ofB == null) {
            return inA + inB;
        }
        int common = (int) ofA.stream().filter(ofB::contains).count();
        return common == ofA.size() || common == ofB.size() ? 0 : ofA.size() + ofB.size() - common;
    }

    private int count(Tally profile, Kind kind, String type) {
        return kind == Kind.OTHER ? profile.countOwnType(type) : edition.count(profile, kind);
    }
}
