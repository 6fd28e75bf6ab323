package io.idgraph.testkit.model;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stored identifier. */
final class Member {
    static final Comparator<Member> OLDEST_FIRST = Comparator.comparingLong(member -> member.birth);
    static final Comparator<Member> OWNER_FIRST =
            Comparator.comparingInt(Member::ownerClass).thenComparing(OLDEST_FIRST);

    private static final int BROWSERS = 3;

    /** A revert takes nothing off so many partners of one kind. */
    private static final int COUNTLESS = 31;

    /** The same text for each of its spellings. */
    final String key;

    final String kind;
    final long birth;
    final boolean isAlias;

    /** Its linked and held pairs, by their other ends. */
    final Map<Member, Claim> claims = LinkedHashMap.newLinkedHashMap(1);

    /** For a login, the kinds of contact that it has named, and somebody else had first. */
    final Set<String> lostContacts = HashSet.newHashSet(0);

    /** For a login or a guest's email, the kinds that were held apart from it as unconfirmed. */
    final Set<String> heldContacts = HashSet.newHashSet(0);

    /** As answers spell it. */
    String name;

    Profile profile;

    /** For a login, the first email that shared its profile, and the reverse. */
    @Nullable
    Member match;

    /** The highest time of a link or release in which it counted. */
    long seen = Long.MIN_VALUE;

    /** If its identifier comes again, that is another member. */
    boolean removed;

    /** How many of its pairs were retracted while they stood, and have not come back. */
    int retracted;

    boolean introduced;
    boolean contested;
    boolean heldAsAFirstPhone;

    /** For a phone, the first login that named it, unless that pair was reverted, or the last that is known to have had it. */
    @Nullable
    Member namedBy;

    /** For a phone, whether it was in that login's profile. */
    boolean wasWithLogin;

    boolean distrustsMatch;

    private int ownerClass;

    private final Map<String, Integer> everPaired = HashMap.newHashMap(1);

    Member(String key, String name, boolean isAlias, long birth, long profileId, long version) {
        this.key = key;
        this.name = name;
        this.birth = birth;
        this.isAlias = isAlias;
        kind = Identifiers.kindOfType(Identifiers.typeOf(key)).intern();
        profile = new Profile(profileId, this, version);
    }

    boolean is(String wanted) {
        return kind.equals(wanted);
    }

    boolean isLoginOrEmail() {
        return is("login") || is("email");
    }

    boolean isEmailOrPhone() {
        return is("email") || is("phone");
    }

    /** Or an alias, whatever the policy's weak types are. */
    boolean isBrowser() {
        return ownerClass() >= BROWSERS;
    }

    Strength level(Policy policy) {
        return Strength.of(Identifiers.typeOf(key), policy);
    }

    int everPairedWith(String partnerKind) {
        return everPaired.getOrDefault(partnerKind, 0);
    }

    /** It still knows that it has met more than one phone. */
    void noteExpiryOf(Member partner) {
        if (partner.is("phone")) {
            everPaired.computeIfPresent("phone", (_, count) -> count <= 2 || count >= COUNTLESS ? count : count - 1);
        }
    }

    void countPartner(Member partner) {
        if (isAlias || partner.isAlias) {
            return;
        }
        everPaired.merge(partner.kind, 1, Integer::sum);
        if (namedBy == null && is("phone") && partner.is("login")) {
            namedBy = partner;
        }
    }

    void uncountPartner(Member partner) {
        everPaired.computeIfPresent(partner.kind, (_, count) -> count == 0 || count >= COUNTLESS ? count : count - 1);
        if (partner.equals(namedBy)) {
            namedBy = null;
        }
    }

    void distrustMatch() {
        distrustsMatch |= match != null;
    }

    void trustMatch() {
        distrustsMatch = false;
    }

    boolean trustsAsMatch(@Nullable Member other) {
        return !distrustsMatch && Objects.equals(other, match);
    }

    Stream<Member> aliases() {
        return links().stream().map(link -> link.otherThan(this)).filter(other -> other.isAlias);
    }

    List<Claim> links() {
        return claims.values().stream().filter(Claim::isLinked).toList();
    }

    int ownerClass() {
        return ownerClass;
    }

    void follow(Policy policy) {
        ownerClass = isAlias ? BROWSERS + 1 : ownerClassOf(key, policy);
    }

    static int ownerClassOf(String identifier, Policy policy) {
        String type = Identifiers.typeOf(identifier);
        return switch (Identifiers.kindOfType(type)) {
            case "login" -> 0;
            case "phone" -> 2;
            case "device", "cookie" -> BROWSERS;
            default -> Strength.of(type, policy) == Strength.STRONG ? 1 : 2;
        };
    }
}
