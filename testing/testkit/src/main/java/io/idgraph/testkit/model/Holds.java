package io.idgraph.testkit.model;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A policy's reasons to hold a pair of which neither end is blocked. It changes nothing. */
record Holds(Policy policy, boolean isOfRevert, boolean isFreed) {
    private static final int PAIRS_PER_MEMBER = 8;
    private static final int EMAILS_MATCHED_MAX = 64;

    Holds(Policy policy) {
        this(policy, false, false);
    }

    /** What holds even a released pair. */
    @Nullable
    HoldReason barrier(Claim claim) {
        Profile a = claim.first.profile;
        Profile b = claim.second.profile;
        if (claim.isApart()
                && claim.ends().stream()
                        .anyMatch(end -> end.isAlias && !end.links().isEmpty())) {
            return HoldReason.ALIAS_TAKEN;
        }
        if (claim.isApart() && claim.hasAlias() && Rivals.keepTheAliasOf(claim)) {
            return HoldReason.ALIAS_TAKEN;
        }
        if (claim.isApart() && a.all.size() + b.all.size() > policy.maxProfileSize()) {
            return HoldReason.PROFILE_SIZE;
        }
        int links = a.linkedPairs - a.aliases + (claim.isApart() ? b.linkedPairs - b.aliases : 0);
        return !claim.hasAlias() && links >= PAIRS_PER_MEMBER * policy.maxProfileSize() ? HoldReason.EDGE_LIMIT : null;
    }

    /** What a release overrides. */
    @Nullable
    HoldReason objection(Claim claim) {
        if (claim.returns() || claim.hasAlias()) {
            return null;
        }
        if (!claim.isApart()) {
            return claim.hasContestedEnd() && isInsideAnIntroduction(claim) ? HoldReason.SHARED : null;
        }
        for (var limit : policy.limits().entrySet()) {
            if (together(claim, policy.meaning(limit.getKey())) > limit.getValue()) {
                return HoldReason.TYPE_LIMIT;
            }
        }
        if (isShared(claim) && !mayIntroduce(claim)) {
            return HoldReason.SHARED;
        }
        return policy.confirmEmails() ? objectionToASecond(claim) : null;
    }

    private @Nullable HoldReason objectionToASecond(Claim claim) {
        boolean isVouchedFor = claim.confirmed || claim.cut;
        boolean carriesASecond = claim.deferred && bothHaveAContact(claim);
        if (!isVouchedFor && (mayBeAGift(claim) || Rivals.comeFirst(claim, isOfRevert))) {
            return HoldReason.UNCONFIRMED;
        }
        boolean replacesACutEmail = claim.deferred
                && claim.second.profile.count("email") > 0
                && claim.first.claims.entrySet().stream()
                        .anyMatch(tie -> tie.getKey().is("email") && tie.getValue().cut);
        return (carriesASecond || replacesACutEmail) && !claim.second.isEmailOrPhone() ? HoldReason.SHARED : null;
    }

    /** The kinds of contact that the login of this end's profile has held, once the pair is held as unconfirmed. */
    List<String> contactsHeldFrom(Member end, Claim claim) {
        return Stream.of("email", "phone")
                .filter(kind ->
                        bringsASecond(claim) && claim.otherThan(end).profile.count(kind) > 0)
                .filter(kind -> kind.equals("email") || end.profile.count(kind) > 0)
                .toList();
    }

    boolean keepsAFirstEmailOut(Member guest, Claim claim) {
        Profile other = claim.otherThan(guest).profile;
        return bringsASecond(claim)
                && guest.profile.count("email") > 0
                && other.count("login") > 0
                && other.count("email") == 0;
    }

    boolean mayBeAGift(Claim claim) {
        return claim.doubted || bringsASecond(claim);
    }

    private boolean bringsASecond(Claim claim) {
        if (isFreed) {
            return bothHaveAContact(claim) || hasNamedAnother(claim.first, claim);
        }
        return bothHaveAContact(claim)
                || claim.ends().stream()
                        .anyMatch(end -> passesAHeldClaim(end, claim)
                                || hasNamedAnother(end, claim)
                                || takesAHeldPhone(end.profile, claim.otherThan(end).profile)
                                || (!isOfRevert && hasHadAnotherEmail(end.profile, claim.otherThan(end).profile)));
    }

    private static boolean takesAHeldPhone(Profile own, Profile other) {
        return own.oldestLogin != null
                && other.oldestLogin == null
                && own.count("phone") == 0
                && other.oldestPhone().filter(phone -> phone.heldAsAFirstPhone).isPresent();
    }

    private static boolean hasHadAnotherEmail(Profile own, Profile other) {
        Member login = own.oldestLogin;
        return login != null
                && own.count("email") == 0
                && other.count("email") > 0
                && login.match != null
                && !login.distrustsMatch
                && !login.match.equals(other.person());
    }

    /** Whether this end's login would gain its only email or phone, though it has named a different one. */
    private static boolean hasNamedAnother(Member end, Claim claim) {
        Member login = end.profile.oldestLogin;
        Member far = claim.otherThan(end);
        return login != null
                && Stream.of("email", "phone")
                        .filter(kind -> end.profile.count(kind) == 0 && far.profile.count(kind) > 0)
                        .filter(kind -> (kind.equals("phone") && !login.introduced)
                                || !login.trustsAsMatch(far.profile.person()))
                        .anyMatch(kind -> login.everPairedWith(kind) > mayHaveNamed(end, far, kind));
    }

    /** How many of the far profile's emails or phones may be among those that the login has named. */
    private static int mayHaveNamed(Member end, Member far, String kind) {
        if (far.is(kind)) {
            return end.is("login") ? 1 : 0;
        }
        return far.profile.all.stream()
                .filter(member -> kind.equals("phone") && member.is(kind))
                .min(Member.OLDEST_FIRST)
                .map(phone -> Objects.equals(phone.namedBy, end.profile.oldestLogin) ? 1 : 0)
                .orElse(0);
    }

    private boolean bothHaveAContact(Claim claim) {
        return together(claim, "email") + together(claim, "phone") > 0;
    }

    private static boolean passesAHeldClaim(Member end, Claim claim) {
        Profile other = claim.otherThan(end).profile;
        Member person = end.profile.person();
        if (person != null && person.introduced) {
            String wanted = person.is("login") ? "email" : "login";
            if (end.profile.count(wanted) == 0 && other.count(wanted) > 0 && !person.trustsAsMatch(other.person())) {
                return true;
            }
        }
        return person != null
                && Stream.concat(
                                person.heldContacts.stream(),
                                person.lostContacts.stream().filter(_ -> !claim.hasLostAnEmail()))
                        .filter(kind -> end.profile.count(kind) == 0 && other.count(kind) > 0)
                        .filter(kind -> !kind.equals("phone")
                                || other.oldestPhone()
                                        .filter(phone -> phone.wasWithLogin && person.equals(phone.namedBy))
                                        .isEmpty())
                        .anyMatch(kind ->
                                (kind.equals("phone") && !person.introduced) || !person.trustsAsMatch(other.person()));
    }

    /** For a pair between two profiles. */
    boolean isShared(Claim claim) {
        Strength level = claim.level(policy);
        if (level == Strength.STRONG) {
            return false;
        }
        if (policy.weakJoins() == WeakJoins.ANY) {
            return together(claim, "login") > 0 || together(claim, "email") > 0;
        }
        Profile a = claim.first.profile;
        Profile b = claim.second.profile;
        return hasAbove(typesBeside(a, b), level) && hasAbove(typesBeside(b, a), level);
    }

    boolean isInsideAnIntroduction(Claim claim) {
        Profile profile = claim.first.profile;
        return !claim.isApart()
                && profile.owner.is("login")
                && profile.owner.introduced
                && profile.all.contains(profile.owner.match)
                && claim.level(policy) != Strength.STRONG;
    }

    boolean isInsideACutIntroduction(Claim claim) {
        Member left = onlyPerson(claim.first.profile);
        return !claim.isApart()
                && left != null
                && left.introduced
                && claim.level(policy) != Strength.STRONG
                && !claim.hasContestedEnd()
                && !left.profile.cuts().isEmpty();
    }

    /** Whether a profile that gains this one may thereby become somebody else's. */
    boolean disturbs(Profile gained) {
        return hasAbove(gained.types(), Strength.BROWSER) || !gained.cuts().isEmpty();
    }

    /** For a new pair of a plain link. The subject is that link's first identifier. */
    boolean isDoubtful(Claim claim, Member subject) {
        if (!policy.confirmEmails() || !subject.isLoginOrEmail()) {
            return false;
        }
        if (claim.ends().stream().anyMatch(end -> goesToACardsHolder(end, claim.otherThan(end), subject))) {
            return true;
        }
        List<Member> unknown =
                claim.ends().stream().filter(end -> !knows(subject, end)).toList();
        if (unknown.size() != 1 || !unknown.getFirst().isEmailOrPhone()) {
            return false;
        }
        Member stranger = unknown.getFirst();
        boolean isASecond = withPartners(subject).anyMatch(each -> each.is(stranger.kind) && knows(subject, each));
        if (!stranger.is("email")) {
            return isASecond;
        }
        return (isASecond && !hasOtherSpelling(subject, stranger))
                || isIntroducedElsewhere(subject, stranger)
                || isIntroducedElsewhere(stranger, subject);
    }

    private static boolean goesToACardsHolder(Member contact, Member card, Member subject) {
        Claim own = subject.claims.get(contact);
        return contact.isEmailOrPhone()
                && own != null
                && own.reason == HoldReason.UNCONFIRMED
                && Identifiers.rank(card.key) == Identifiers.OWN_TYPES
                && card.profile.person() != null
                && card.profile.id != subject.profile.id
                && card.profile.id != contact.profile.id;
    }

    private boolean hasOtherSpelling(Member subject, Member email) {
        return !policy.hashedEmails()
                && withPartners(subject)
                        .filter(each -> each.equals(subject) || Objects.requireNonNull(subject.claims.get(each)).linked)
                        .anyMatch(each -> each.is("email") && asHash(each).equals(asHash(email)));
    }

    private static Stream<Member> withPartners(Member member) {
        return Stream.concat(Stream.of(member), member.claims.keySet().stream());
    }

    private static boolean knows(Member subject, Member other) {
        Claim tie = subject.claims.get(other);
        return subject.equals(other) || (tie != null && (tie.linked || tie.cut));
    }

    private static boolean isIntroducedElsewhere(Member one, Member other) {
        return one.introduced && !other.equals(one.match);
    }

    private boolean mayIntroduce(Claim claim) {
        if (policy.weakJoins() != WeakJoins.FIRST || !claim.first.isLoginOrEmail()) {
            return false;
        }
        Member one = onlyPerson(claim.first.profile);
        Member other = onlyPerson(claim.second.profile);
        return one != null
                && other != null
                && !one.is(other.kind)
                && !claim.second.contested
                && Stream.of("login", "email", "phone").allMatch(kind -> claim.second.everPairedWith(kind) < 2)
                && isFreeFor(one, other)
                && isFreeFor(other, one);
    }

    private static @Nullable Member onlyPerson(Profile profile) {
        if (profile.count("login") + profile.count("email") != 1) {
            return null;
        }
        return profile.oldestLogin != null ? profile.oldestLogin : profile.oldestEmail;
    }

    private static boolean isFreeFor(Member one, Member other) {
        return one.everPairedWith("login") + one.everPairedWith("email") == 0
                && (one.match == null || one.match.equals(other));
    }

    private boolean hasAbove(Stream<String> types, Strength level) {
        return types.anyMatch(type -> Strength.of(type, policy).isAbove(level));
    }

    /** The types of a profile, without its emails if the other has them all in some spelling. */
    private Stream<String> typesBeside(Profile profile, Profile other) {
        boolean covered = matchesHashes(profile, other) && emailsOf(other).containsAll(emailsOf(profile));
        return profile.types()
                .filter(type -> !(covered && Identifiers.kindOfType(type).equals("email")));
    }

    /** How many of a type the two profiles have, or 0 unless each has one that the other lacks. */
    private int together(Claim claim, String type) {
        Profile a = claim.first.profile;
        Profile b = claim.second.profile;
        if (a.count(type) == 0 || b.count(type) == 0) {
            return 0;
        }
        if (!type.equals("email") || !matchesHashes(a, b)) {
            return a.count(type) + b.count(type);
        }
        Set<String> all = emailsOf(a);
        all.addAll(emailsOf(b));
        return all.equals(emailsOf(a)) || all.equals(emailsOf(b)) ? 0 : all.size();
    }

    private boolean matchesHashes(Profile a, Profile b) {
        return !policy.hashedEmails()
                && Stream.of(a, b).map(each -> each.count("email")).allMatch(n -> n > 0 && n <= EMAILS_MATCHED_MAX);
    }

    private static Set<String> emailsOf(Profile profile) {
        return profile.all.stream()
                .filter(member -> member.is("email"))
                .map(Holds::asHash)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static String asHash(Member email) {
        return email.key.startsWith("email:") ? Identifiers.hashed(email.key) : email.key;
    }
}
