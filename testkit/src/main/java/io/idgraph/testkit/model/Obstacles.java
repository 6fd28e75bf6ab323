package io.idgraph.testkit.model;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A policy's reasons to hold a pair of which neither end is blocked. */
record Obstacles(Policy policy) {
    private static final int PAIRS_PER_MEMBER = 8;
    private static final int EMAILS_MATCHED_MAX = 64;

    /** Of the vendors' types that the system knows, those that tests use. */
    private static final Map<String, String> VENDOR_TYPES = Map.of("ga_client_id", "cookie", "idfa", "device");

    @Nullable
    HoldReason between(String endA, Profile a, String endB, Profile b, boolean byOperator, boolean confirmed) {
        boolean twoProfiles = a.id != b.id;
        if (twoProfiles && a.members.size() + b.members.size() > policy.maxProfileSize()) {
            return HoldReason.PROFILE_SIZE;
        }
        int resultingPairs = a.linkedPairs + (twoProfiles ? b.linkedPairs : 0) + 1;
        if (resultingPairs > PAIRS_PER_MEMBER * policy.maxProfileSize()) {
            return HoldReason.EDGE_LIMIT;
        }
        if (!twoProfiles || byOperator) {
            return null;
        }
        for (var limit : policy.limits().entrySet()) {
            if (together(a, b, meaning(limit.getKey())) > limit.getValue()) {
                return HoldReason.TYPE_LIMIT;
            }
        }
        if ((isWeak(endA) || isWeak(endB)) && (together(a, b, "login") > 0 || together(a, b, "email") > 0)) {
            return HoldReason.SHARED;
        }
        boolean inDoubt = isSecondEmail(endA, b) || isSecondEmail(endB, a);
        return inDoubt && !confirmed ? HoldReason.UNCONFIRMED : null;
    }

    boolean isSecondEmail(String end, Profile other) {
        return policy.confirmEmails()
                && kindOf(end).equals("email")
                && count(other, "login") > 0
                && count(other, "email") > 0
                && !(matchesHashesIn(other) && emailsOf(other).contains(asHash(end)));
    }

    boolean isWeak(String identifier) {
        String type = Identifiers.typeOf(identifier);
        return policy.weakTypes().contains(type)
                || policy.weakTypes().stream().map(this::meaning).anyMatch(kindOf(identifier)::equals)
                || (!policy.firstRules() && policy.weakTypes().contains(VENDOR_TYPES.getOrDefault(type, type)));
    }

    private String meaning(String type) {
        return policy.hashedEmails() && type.equals("email_sha256") ? "email" : type;
    }

    /** 0 unless each profile has one that the other lacks. */
    private int together(Profile a, Profile b, String type) {
        if (count(a, type) == 0 || count(b, type) == 0) {
            return 0;
        }
        if (!type.equals("email") || !matchesHashesIn(a) || !matchesHashesIn(b)) {
            return count(a, type) + count(b, type);
        }
        Set<String> all = emailsOf(a);
        all.addAll(emailsOf(b));
        return all.equals(emailsOf(a)) || all.equals(emailsOf(b)) ? 0 : all.size();
    }

    private boolean matchesHashesIn(Profile profile) {
        return !policy.firstRules() && !policy.hashedEmails() && count(profile, "email") <= EMAILS_MATCHED_MAX;
    }

    private Set<String> emailsOf(Profile profile) {
        return profile.members.stream()
                .filter(member -> kindOf(member).equals("email"))
                .map(Obstacles::asHash)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static String asHash(String email) {
        return email.startsWith("email:") ? Identifiers.hashed(email) : email;
    }

    int count(Profile profile, String type) {
        boolean hashesCount = !policy.firstRules() && (type.equals("email") || type.equals("phone"));
        return profile.count(type) + (hashesCount ? profile.count(type + "_sha256") : 0);
    }

    private String kindOf(String identifier) {
        return Identifiers.kindOf(identifier, policy.firstRules());
    }
}
