package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.VendorTypes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A profile's oldest member of each role. They are looked for when first asked for, and kept up from then on. */
public final class Seniors {
    /** What a member is to its profile. Vendors' types are browsers, and the policy has no say. */
    public enum Role {
        LOGIN(Standing.LOGIN),
        EMAIL(Standing.STRONG),
        OWN_TYPE(Standing.STRONG),
        PHONE(Standing.WEAK),
        BROWSER(Standing.BROWSER),
        /** Only its profile knows that a member is one. */
        ALIAS(Standing.ALIAS);

        private final Standing standing;

        Role(Standing standing) {
            this.standing = standing;
        }

        public static Role of(byte[] packed, int offset) {
            return switch (PackedIdentifier.countsAs(packed, offset)) {
                case LOGIN -> LOGIN;
                case EMAIL -> EMAIL;
                case PHONE -> PHONE;
                case OTHER -> VendorTypes.kindOf(PackedIdentifier.type(packed, offset)) == null ? OWN_TYPE : BROWSER;
                case DEVICE, COOKIE -> BROWSER;
            };
        }

        /** Under the default policy. */
        public Standing standing() {
            return standing;
        }

        long rankOf(long age) {
            return Seniors.rankOf(standing, age);
        }
    }

    /** A policy's word on members. It may lower an email or an own type to {@link Standing#WEAK}, and no more. */
    public interface Standings {
        Standing standingIfNoAlias(byte[] packed, int offset);
    }

    private static final int CLASS_SHIFT = 60;
    private static final int ROLES = Role.values().length;
    private static final int UNKNOWN = IdentifierList.ABSENT;

    private final Profile profile;
    private final int[] oldest = new int[ROLES];
    private boolean anyKnown;

    /** Null unless the owner under it has been looked for. */
    private @Nullable Standings rankedBy;

    private int rankedOwner;

    Seniors(Profile profile) {
        this.profile = profile;
        Arrays.fill(oldest, UNKNOWN);
    }

    /** Or an alias's, which says even less about a person. */
    public static boolean isABrowsers(long rank) {
        return rank >= Role.BROWSER.rankOf(0);
    }

    public static long ageIn(long rank) {
        return rank & ((1L << CLASS_SHIFT) - 1);
    }

    /** Whether members of these ranks have the same claim to own, but for their ages. */
    public static boolean areOfOneClass(long rank, long otherRank) {
        return rank >> CLASS_SHIFT == otherRank >> CLASS_SHIFT;
    }

    /** The member whom the profile's ID follows. */
    public int owner(Standings standings) {
        int usual = owner();
        if (rank(usual, standings) == rank(usual)) {
            return usual;
        }
        if (!standings.equals(rankedBy) || !profile.has(rankedOwner)) {
            rankedBy = standings;
            rankedOwner = usual;
            for (int member = profile.nextMember(0);
                    member < profile.members().slots();
                    member = profile.nextMember(member + 1)) {
                considerAsOwner(member, standings);
            }
        }
        return rankedOwner;
    }

    /** Whether two policies can give the profile different owners. */
    public boolean hasRivalOwners() {
        int strong = count(Role.EMAIL) + count(Role.OWN_TYPE);
        return count(Role.LOGIN) == 0 && strong > 0 && strong + count(Role.PHONE) > 1;
    }

    public long rank(int member, Standings standings) {
        IdentifierList members = profile.members();
        return profile.isAlias(member)
                ? rank(member)
                : rankOf(standings.standingIfNoAlias(members.array(), members.offset(member)), profile.age(member));
    }

    /** The owner under the default policy. */
    public int owner() {
        if (count(Role.LOGIN) > 0) {
            return oldest(Role.LOGIN);
        }
        int email = oldest(Role.EMAIL);
        int own = oldest(Role.OWN_TYPE);
        if (email != UNKNOWN || own != UNKNOWN) {
            return own == UNKNOWN || (email != UNKNOWN && profile.age(email) < profile.age(own)) ? email : own;
        }
        return oldest(bestOfWeakRoles());
    }

    private Role bestOfWeakRoles() {
        return count(Role.PHONE) > 0 ? Role.PHONE : count(Role.BROWSER) > 0 ? Role.BROWSER : Role.ALIAS;
    }

    /** Of two members, the one with the lower rank has the better claim to own. No two ranks are equal. */
    public long rank(int member) {
        return roleOf(member).rankOf(profile.age(member));
    }

    /** {@link IdentifierList#ABSENT} if the profile has none. */
    public int oldest(Role role) {
        if (count(role) == 0) {
            return IdentifierList.ABSENT;
        }
        int found = oldest[role.ordinal()];
        if (!knows(role)) {
            found = UNKNOWN;
            for (int member = profile.nextMember(0);
                    member < profile.members().slots();
                    member = profile.nextMember(member + 1)) {
                if ((found == UNKNOWN || profile.age(member) < profile.age(found)) && roleOf(member) == role) {
                    found = member;
                }
            }
            oldest[role.ordinal()] = found;
            anyKnown = true;
        }
        return found;
    }

    void consider(int newcomer) {
        if (rankedBy != null && profile.has(rankedOwner) && rankedOwner != newcomer) {
            considerAsOwner(newcomer, rankedBy);
        } else {
            rankedBy = null;
        }
        if (anyKnown) {
            int role = roleOf(newcomer).ordinal();
            if (oldest[role] != UNKNOWN && profile.age(newcomer) < profile.age(oldest[role])) {
                oldest[role] = newcomer;
            }
        }
    }

    /** Whether {@link #owner} would need no pass over the members. */
    public boolean knowsOwner() {
        if (count(Role.LOGIN) > 0) {
            return knows(Role.LOGIN);
        }
        return count(Role.EMAIL) + count(Role.OWN_TYPE) > 0
                ? knows(Role.EMAIL) && knows(Role.OWN_TYPE)
                : knows(bestOfWeakRoles());
    }

    /** For each member in turn, after {@link #forget}. Nothing may be asked before the last. */
    void meet(int member) {
        keepOlder(roleOf(member).ordinal(), member);
    }

    /** Must come while the two are still twins. */
    void join(Seniors twin) {
        rankedBy = null;
        for (Role role : Role.values()) {
            boolean bothKnow = knows(role) && twin.knows(role);
            oldest[role.ordinal()] = bothKnow ? oldest(role) : UNKNOWN;
            if (bothKnow && twin.count(role) > 0) {
                keepOlder(role.ordinal(), twin.oldest(role));
            }
        }
    }

    void forget() {
        Arrays.fill(oldest, UNKNOWN);
        anyKnown = false;
        rankedBy = null;
    }

    private static long rankOf(Standing standing, long age) {
        return ((long) standing.ordinal() << CLASS_SHIFT) + age;
    }

    private void considerAsOwner(int member, Standings standings) {
        rankedOwner = rank(member, standings) < rank(rankedOwner, standings) ? member : rankedOwner;
    }

    private void keepOlder(int role, int member) {
        if (oldest[role] == UNKNOWN || profile.age(member) < profile.age(oldest[role])) {
            oldest[role] = member;
            anyKnown = true;
        }
    }

    private boolean knows(Role role) {
        int found = oldest[role.ordinal()];
        return count(role) == 0 || (found != UNKNOWN && profile.has(found));
    }

    private int count(Role role) {
        return switch (role) {
            case LOGIN -> profile.count(Kind.LOGIN);
            case EMAIL -> profile.count(Kind.EMAIL);
            case PHONE -> profile.count(Kind.PHONE);
            case OWN_TYPE -> profile.count(Kind.OTHER) - vendors();
            case BROWSER -> profile.count(Kind.DEVICE) + profile.count(Kind.COOKIE) + vendors();
            case ALIAS -> profile.aliases();
        };
    }

    private int vendors() {
        return profile.countVendors(Kind.DEVICE) + profile.countVendors(Kind.COOKIE);
    }

    private Role roleOf(int member) {
        return profile.isAlias(member)
                ? Role.ALIAS
                : Role.of(profile.members().array(), profile.members().offset(member));
    }
}
