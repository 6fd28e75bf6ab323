package io.idgraph.graph.policy;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.LowerCase;
import io.idgraph.graph.identifier.VendorTypes;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The policy fields that one request names. A null field keeps its value. Bad values raise an
 * {@link IllegalArgumentException} whose message is meant for the user.
 *
 * @param limits a null value removes that type's limit
 * @param phoneRegion {@link #NO_REGION} removes the region
 * @param writtenUnder the edition of the release that logged the change, which a tenant that it creates starts with
 * @param expireAfterDays a null value ends that type's expiry
 * @param upgradeAt the present time, if the change puts the tenant under the rules that it was written under
 * @param origin only for the log
 */
public record PolicyChange(
        @Nullable Integer maxProfileSize,
        @Nullable Map<String, @Nullable Integer> limits,
        @Nullable List<String> weakTypes,
        @Nullable Boolean autoRepair,
        @Nullable String phoneRegion,
        @Nullable Integer partitions,
        @Nullable Boolean confirmEmails,
        @Nullable Boolean hashedEmails,
        Edition writtenUnder,
        @Nullable Long upgradeAt,
        @Nullable WeakJoins weakJoins,
        @Nullable Map<String, @Nullable Integer> expireAfterDays,
        @Nullable Integer purgeAfterHours,
        @Nullable Origin origin,
        @Nullable List<String> aliasTypes) {

    public static final PolicyChange NONE = new PolicyChange(null, null, null, null, null, null);
    public static final String NO_REGION = "";
    public static final int PROFILE_SIZE_MAX = 250_000;
    public static final int PARTITIONS_MAX = 1024;
    /** The most types in {@code limits}, and in each list of types. */
    public static final int TYPES_MAX = 64;

    private static final Pattern TYPE = Pattern.compile("[a-z][a-z0-9_]{0,31}");
    private static final int REMOVED = 0;

    /** Comes first, where the first edition has a 0 or a 1. */
    private static final int HAS_EDITION = 2;
    /** Takes its place in a change that ends with that field. */
    private static final int HAS_WEAK_JOINS = 3;

    /** Takes its place in a change that ends with both fields, of which the first is optional. */
    private static final int HAS_EXPIRY = 4;

    /** Comes before all of these, with that field. */
    private static final int HAS_PURGE = 5;

    /** The same, before that. */
    private static final int HAS_ORIGIN = 6;

    /** The same, before that. Only nodes at level 3 read it. */
    private static final int HAS_ALIASES = 7;

    private static final int HOURS_MAX = 8_760;
    private static final int DAYS_MAX = 36_500;

    public PolicyChange {
        checkRange("max_profile_size", maxProfileSize, PROFILE_SIZE_MAX);
        checkRange("partitions", partitions, PARTITIONS_MAX);
        check(
                purgeAfterHours == null || (purgeAfterHours >= 0 && purgeAfterHours <= HOURS_MAX),
                "purge_after_hours must be from 0 to " + HOURS_MAX);
        if (limits != null) {
            limits = checkedByType("limits", limits, Integer.MAX_VALUE);
        }
        if (expireAfterDays != null) {
            expireAfterDays = checkedByType("expire_after_days", expireAfterDays, DAYS_MAX);
            expireAfterDays.keySet().forEach(PolicyChange::checkMayExpire);
        }
        if (weakTypes != null) {
            weakTypes = checkedTypes("weak_types", weakTypes);
        }
        if (aliasTypes != null) {
            aliasTypes = checkedTypes("alias_types", aliasTypes);
            aliasTypes.forEach(PolicyChange::checkMayBeAlias);
        }
        if (phoneRegion != null) {
            phoneRegion = checkedRegion(phoneRegion);
        }
    }

    /** A change that leaves the rules for emails alone. */
    public PolicyChange(
            @Nullable Integer maxProfileSize,
            @Nullable Map<String, @Nullable Integer> limits,
            @Nullable List<String> weakTypes,
            @Nullable Boolean autoRepair,
            @Nullable String phoneRegion,
            @Nullable Integer partitions) {
        this(
                maxProfileSize,
                limits,
                weakTypes,
                autoRepair,
                phoneRegion,
                partitions,
                null,
                null,
                Edition.CURRENT,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    public static PolicyChange upgrade(long nowMillis) {
        return NONE.with(null, null, Edition.CURRENT, nowMillis);
    }

    public PolicyChange withEmails(@Nullable Boolean confirm, @Nullable Boolean hashed) {
        return with(confirm, hashed, writtenUnder, upgradeAt);
    }

    public PolicyChange under(Edition edition) {
        return with(confirmEmails, hashedEmails, edition, upgradeAt);
    }

    /** This change as an earlier release would have logged it. */
    public PolicyChange underFirstEdition() {
        return with(null, null, Edition.FIRST, null);
    }

    /** This change as release 0.3.0 would have logged it. */
    public PolicyChange underSecondEdition() {
        return under(Edition.SECOND);
    }

    /** This change as release 0.4.0 would have logged it. */
    public PolicyChange underThirdEdition() {
        return under(Edition.THIRD);
    }

    private PolicyChange with(@Nullable Boolean confirm, @Nullable Boolean hashed, Edition edition, @Nullable Long at) {
        return new PolicyChange(
                maxProfileSize,
                limits,
                weakTypes,
                autoRepair,
                phoneRegion,
                partitions,
                confirm,
                hashed,
                edition,
                at,
                weakJoins,
                expireAfterDays,
                purgeAfterHours,
                origin,
                aliasTypes);
    }

    public PolicyChange withWeakJoins(@Nullable WeakJoins joins) {
        return with(joins, expireAfterDays, purgeAfterHours, origin, aliasTypes);
    }

    public PolicyChange withExpiry(@Nullable Map<String, @Nullable Integer> days) {
        return with(weakJoins, days, purgeAfterHours, origin, aliasTypes);
    }

    public PolicyChange withPurgeAfter(@Nullable Integer hours) {
        return with(weakJoins, expireAfterDays, hours, origin, aliasTypes);
    }

    public PolicyChange from(Origin sender) {
        return with(weakJoins, expireAfterDays, purgeAfterHours, sender, aliasTypes);
    }

    public PolicyChange withAliasTypes(@Nullable List<String> types) {
        return with(weakJoins, expireAfterDays, purgeAfterHours, origin, types);
    }

    private PolicyChange with(
            @Nullable WeakJoins joins,
            @Nullable Map<String, @Nullable Integer> days,
            @Nullable Integer hours,
            @Nullable Origin sender,
            @Nullable List<String> aliases) {
        return new PolicyChange(
                maxProfileSize,
                limits,
                weakTypes,
                autoRepair,
                phoneRegion,
                partitions,
                confirmEmails,
                hashedEmails,
                writtenUnder,
                upgradeAt,
                joins,
                days,
                hours,
                sender,
                aliases);
    }

    /** Why this change does not fit that policy, in words for the user, or null if it does. */
    public @Nullable String objectionGiven(Policy old) {
        if (upgradeAt != null && old.edition().compareTo(writtenUnder) >= 0) {
            return "the tenant is under the current rules already";
        }
        Policy changed = applyTo(old);
        if (!changed.expireAfterDays().isEmpty() && !changed.edition().isAtLeast(Edition.FOURTH)) {
            return "the tenant is still being upgraded, so expire_after_days cannot be set yet";
        }
        if (purgeAfterHours != null && !changed.edition().isAtLeast(Edition.FOURTH)) {
            return "the tenant is still being upgraded, so purge_after_hours cannot be set yet";
        }
        if (!changed.aliasTypes().isEmpty() && !changed.edition().isAtLeast(Edition.SIXTH)) {
            return "the tenant is still being upgraded, so alias_types cannot be set yet";
        }
        if (!Collections.disjoint(changed.aliasTypes(), changed.weakTypes())) {
            return "no type may be in both alias_types and weak_types";
        }
        if (changed.expireAfterDays().size() > TYPES_MAX) {
            return "at most " + TYPES_MAX + " of a tenant's types may expire";
        }
        return changed.limits().size() > TYPES_MAX ? "a tenant may limit at most " + TYPES_MAX + " types" : null;
    }

    public Policy applyTo(Policy old) {
        String region = phoneRegion == null ? old.phoneRegion() : phoneRegion;
        return new Policy(
                maxProfileSize == null ? old.maxProfileSize() : maxProfileSize,
                changed(old.limits(), limits),
                weakTypes == null ? old.weakTypes() : weakTypes,
                autoRepair == null ? old.autoRepair() : autoRepair,
                NO_REGION.equals(region) ? null : region,
                partitions == null ? old.partitions() : partitions,
                confirmEmails == null ? old.confirmEmails() : confirmEmails,
                hashedEmails == null ? old.hashedEmails() : hashedEmails,
                upgradeAt == null ? old.edition() : writtenUnder,
                upgradeAt == null || old.edition() != Edition.FIRST ? old.upgradedAt() : upgradeAt,
                upgradeAt == null ? old.editionSince() : upgradeAt,
                timeOfReaching(Edition.SIXTH, old, old.fifthEditionUntil()),
                timeOfReaching(Edition.FIFTH, old, old.fourthEditionUntil()),
                timeOfReaching(Edition.FOURTH, old, old.thirdEditionUntil()),
                timeOfReaching(Edition.THIRD, old, old.timesKeptSince()),
                weakJoins == null ? old.weakJoins() : weakJoins,
                changed(old.expireAfterDays(), expireAfterDays),
                purgeAfterHours == null ? old.purgeAfterHours() : purgeAfterHours,
                aliasTypes == null ? old.aliasTypes() : aliasTypes);
    }

    private long timeOfReaching(Edition edition, Policy old, long known) {
        return upgradeAt != null && !old.edition().isAtLeast(edition) && writtenUnder.isAtLeast(edition)
                ? upgradeAt
                : known;
    }

    private static Map<String, Integer> changed(
            Map<String, Integer> old, @Nullable Map<String, @Nullable Integer> named) {
        Map<String, Integer> numbers = new TreeMap<>(old);
        if (named != null) {
            named.forEach((type, number) -> numbers.compute(type, (_, _) -> number));
        }
        return numbers;
    }

    public static PolicyChange read(ByteReader in) {
        List<String> aliases = in.skipIf(HAS_ALIASES) ? in.list(ByteReader::string) : null;
        Origin origin = in.skipIf(HAS_ORIGIN) ? Origin.read(in) : null;
        Integer hours = in.skipIf(HAS_PURGE) ? in.smallVarint() : null;
        boolean hasExpiry = in.skipIf(HAS_EXPIRY);
        boolean hasWeakJoins = !hasExpiry && in.skipIf(HAS_WEAK_JOINS);
        boolean hasEdition = hasExpiry || hasWeakJoins || in.skipIf(HAS_EDITION);
        try {
            return new PolicyChange(
                    in.optional(ByteReader::smallVarint),
                    in.optional(PolicyChange::readByType),
                    in.optional(from -> from.list(ByteReader::string)),
                    in.optional(ByteReader::bool),
                    in.optional(ByteReader::string),
                    in.optional(ByteReader::smallVarint),
                    hasEdition ? in.optional(ByteReader::bool) : null,
                    hasEdition ? in.optional(ByteReader::bool) : null,
                    hasEdition ? in.constant(Edition.values()) : Edition.FIRST,
                    hasEdition ? in.optional(ByteReader::zigzag) : null,
                    hasWeakJoins || (hasExpiry && in.bool()) ? in.constant(WeakJoins.values()) : null,
                    hasExpiry ? readByType(in) : null,
                    hours,
                    origin,
                    aliases);
        } catch (IllegalArgumentException badValue) {
            throw new MalformedException(String.valueOf(badValue.getMessage()));
        }
    }

    public void writeTo(ByteWriter out) {
        if (aliasTypes != null) {
            out.u8(HAS_ALIASES).strings(aliasTypes);
        }
        if (origin != null) {
            origin.writeTo(out.u8(HAS_ORIGIN));
        }
        if (purgeAfterHours != null) {
            out.u8(HAS_PURGE).varint(purgeAfterHours);
        }
        out.u8(expireAfterDays != null ? HAS_EXPIRY : weakJoins == null ? HAS_EDITION : HAS_WEAK_JOINS)
                .optional(maxProfileSize, (size, to) -> to.varint(size))
                .optional(limits, PolicyChange::writeByType)
                .optional(weakTypes, (types, to) -> to.strings(types))
                .optional(autoRepair, (on, to) -> to.bool(on))
                .optionalString(phoneRegion)
                .optional(partitions, (count, to) -> to.varint(count))
                .optional(confirmEmails, (on, to) -> to.bool(on))
                .optional(hashedEmails, (on, to) -> to.bool(on))
                .constant(writtenUnder)
                .optional(upgradeAt, (time, to) -> to.zigzag(time));
        if (expireAfterDays != null) {
            writeByType(expireAfterDays, out.optional(weakJoins, (joins, to) -> to.constant(joins)));
        } else if (weakJoins != null) {
            out.constant(weakJoins);
        }
    }

    private static void writeByType(Map<String, @Nullable Integer> limits, ByteWriter out) {
        out.varint(limits.size());
        limits.forEach((type, limit) -> out.string(type).varint(limit == null ? REMOVED : limit));
    }

    private static Map<String, @Nullable Integer> readByType(ByteReader in) {
        Map<String, @Nullable Integer> limits = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            String type = in.string();
            int limit = in.smallVarint();
            limits.put(type, limit == REMOVED ? null : limit);
        }
        return limits;
    }

    private static Map<String, @Nullable Integer> checkedByType(
            String field, Map<String, @Nullable Integer> numbers, int max) {
        check(numbers.size() <= TYPES_MAX, field + " may name at most " + TYPES_MAX + " types");
        Map<String, @Nullable Integer> checked = new TreeMap<>();
        numbers.forEach((type, number) -> {
            String name = checkedType(field, type);
            checkRange(field + "." + name, number, max);
            checked.put(name, number);
        });
        return Collections.unmodifiableMap(checked);
    }

    private static void checkMayExpire(String type) {
        check(!type.equals(Kind.PHONE_HASH), "expire_after_days may not name " + type + ", which expires with phone");
        check(
                !Kind.of(type).isPerson() && !type.equals(Kind.EMAIL_HASH),
                "expire_after_days may not name " + type + ", since logins and emails never expire");
    }

    private static void checkMayBeAlias(String type) {
        boolean isOwn = Kind.of(type) == Kind.OTHER
                && !type.equals(Kind.EMAIL_HASH)
                && !type.equals(Kind.PHONE_HASH)
                && VendorTypes.kindOf(type) == null;
        check(isOwn, "alias_types may not name " + type + ", which is a login, email, phone or browser");
    }

    private static List<String> checkedTypes(String field, List<String> types) {
        check(types.size() <= TYPES_MAX, field + " may name at most " + TYPES_MAX + " types");
        return types.stream().map(type -> checkedType(field, type)).distinct().toList();
    }

    private static String checkedType(String field, String type) {
        String name = LowerCase.of(type.strip());
        check(TYPE.matcher(name).matches(), "each type in " + field + " must match " + TYPE);
        return name;
    }

    private static String checkedRegion(String region) {
        String stripped = region.strip();
        // Long text is no region, and can take quadratic time to put in upper case.
        String code = stripped.length() > Byte.MAX_VALUE ? stripped : stripped.toUpperCase(Locale.ROOT);
        check(
                code.equals(NO_REGION)
                        || PhoneNumberUtil.getInstance().getSupportedRegions().contains(code),
                "phone_region must be a two-letter region code, such as US");
        return code;
    }

    private static void checkRange(String field, @Nullable Integer value, int max) {
        check(value == null || (value >= 1 && value <= max), field + " must be from 1 to " + max);
    }

    private static void check(boolean valid, String message) {
        if (!valid) {
            throw new IllegalArgumentException(message);
        }
    }
}
