package io.idgraph.graph.policy;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.VendorTypes;
import io.idgraph.graph.profile.Tally;
import io.idgraph.graph.result.HoldReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A policy's reasons to hold a pair of which neither end is blocked. They need only counts, never members. */
public final class Limits {
    private static final int LINKED_PAIRS_PER_MEMBER = 8;

    private record TypeLimit(Kind kind, String type, int most) {
        int countIn(Tally profile, Edition edition) {
            return kind == Kind.OTHER ? profile.countOwnType(type) : edition.count(profile, kind);
        }
    }

    private final Edition edition;
    private final boolean confirmsEmails;
    private final int maxSize;
    private final TypeLimit[] typeLimits;
    private final boolean[] weakKinds = new boolean[Kind.values().length];
    private final List<String> weakTypes;

    public Limits(Policy policy) {
        edition = policy.edition();
        confirmsEmails = policy.confirmEmails() && edition != Edition.FIRST;
        maxSize = policy.maxProfileSize();
        typeLimits = policy.limits().entrySet().stream()
                .map(limit -> new TypeLimit(Kind.of(limit.getKey()), limit.getKey(), limit.getValue()))
                .toArray(TypeLimit[]::new);
        weakTypes = policy.weakTypes();
        weakTypes.stream().map(Kind::of).forEach(kind -> weakKinds[kind.ordinal()] = kind != Kind.OTHER);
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
            int inA = limit.countIn(a, edition);
            int inB = inA == 0 ? 0 : limit.countIn(b, edition);
            if (inB > 0 && inA + inB > limit.most) {
                return HoldReason.TYPE_LIMIT;
            }
        }
        return weakEnd && (bothHave(a, b, Kind.LOGIN) || bothHave(a, b, Kind.EMAIL)) ? HoldReason.SHARED : null;
    }

    /**
     * Whether a pair between two profiles would give somebody a second email, which may well be a friend's. Its ends
     * count as these kinds.
     */
    public boolean needsConfirming(Kind endInA, Tally a, Kind endInB, Tally b) {
        return confirmsEmails
                && ((endInA == Kind.EMAIL && hasLoginAndEmail(b)) || (endInB == Kind.EMAIL && hasLoginAndEmail(a)));
    }

    private static boolean hasLoginAndEmail(Tally profile) {
        return profile.count(Kind.LOGIN) > 0 && profile.count(Kind.EMAIL) > 0;
    }

    private boolean tooManyPairs(int linkedPairs) {
        return linkedPairs > LINKED_PAIRS_PER_MEMBER * maxSize;
    }

    private boolean bothHave(Tally a, Tally b, Kind kind) {
        return edition.count(a, kind) > 0 && edition.count(b, kind) > 0;
    }
}
