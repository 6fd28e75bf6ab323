package io.idgraph.testkit.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A policy's reasons to hold a pair of which neither end is blocked. */
record Obstacles(Policy policy) {
    private static final int PAIRS_PER_MEMBER = 8;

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
            String type = limit.getKey();
            if (bothHave(a, b, type) && count(a, type) + count(b, type) > limit.getValue()) {
                return HoldReason.TYPE_LIMIT;
            }
        }
        if ((isWeak(endA) || isWeak(endB)) && (bothHave(a, b, "login") || bothHave(a, b, "email"))) {
            return HoldReason.SHARED;
        }
        boolean inDoubt = isSecondEmail(endA, b) || isSecondEmail(endB, a);
        return inDoubt && policy.confirmEmails() && !confirmed ? HoldReason.UNCONFIRMED : null;
    }

    private boolean isSecondEmail(String end, Profile other) {
        return kindOf(end).equals("email") && count(other, "login") > 0 && count(other, "email") > 0;
    }

    private boolean isWeak(String identifier) {
        String type = Identifiers.typeOf(identifier);
        return policy.weakTypes().contains(type)
                || policy.weakTypes().contains(kindOf(identifier))
                || (!policy.firstRules() && policy.weakTypes().contains(VENDOR_TYPES.getOrDefault(type, type)));
    }

    private boolean bothHave(Profile a, Profile b, String type) {
        return count(a, type) > 0 && count(b, type) > 0;
    }

    private int count(Profile profile, String type) {
        boolean hashesCount = !policy.firstRules() && (type.equals("email") || type.equals("phone"));
        return profile.count(type) + (hashesCount ? profile.count(type + "_sha256") : 0);
    }

    private String kindOf(String identifier) {
        return Identifiers.kindOf(identifier, policy.firstRules());
    }
}
