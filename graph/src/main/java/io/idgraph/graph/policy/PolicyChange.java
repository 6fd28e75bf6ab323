package io.idgraph.graph.policy;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import io.idgraph.graph.identifier.Kind;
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
 * @param expireAfterDays a null value ends that type's expiry
 * @param phoneRegion {@link #NO_REGION} removes the region
 * @param writtenUnder the edition of the release that logged the change, which a tenant that it creates starts with
 * @param upgradeAt the present time, if the change puts the tenant under the current rules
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
        @Nullable Map<String, @Nullable Integer> expireAfterDays,
        @Nullable Integer purgeAfterHours) {

    public static final PolicyChange NONE = new PolicyChange(null, null, null, null, null, null);
    public static final String NO_REGION = "";
    public static final int PROFILE_SIZE_MAX = 250_000;
    public static final int PARTITIONS_MAX = 1024;
    public static final int EXPIRY_DAYS_MAX = 36_500;
    public static final int PURGE_HOURS_MAX = 24 * 3_650;
    /** The most types in each of {@code limits}, {@code weak_types} and {@code expire_after_days}. */
    public static final int TYPES_MAX = 64;

    private static final Pattern TYPE = Pattern.compile("[a-z][a-z0-9_]{0,31}");
    private static final int REMOVED = 0;

    /** Comes first, where the first edition has a 0 or a 1. */
    private static final int HAS_EDITION = 2;

    public PolicyChange {
        checkRange("max_profile_size", maxProfileSize, PROFILE_SIZE_MAX);
        checkRange("partitions", partitions, PARTITIONS_MAX);
        if (limits != null) {
            limits = checkedByType("limits", limits, Integer.MAX_VALUE);
        }
        if (expireAfterDays != null) {
            expireAfterDays = checkedByType("expire_after_days", expireAfterDays, EXPIRY_DAYS_MAX);
            expireAfterDays.keySet().forEach(PolicyChange::checkMayExpire);
        }
        check(
                purgeAfterHours == null || (purgeAfterHours >= 0 && purgeAfterHours <= PURGE_HOURS_MAX),
                "purge_after_hours must be from 0 to " + PURGE_HOURS_MAX);
        if (weakTypes != null) {
            weakTypes = checkedWeakTypes(weakTypes);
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
                null);
    }

    public static PolicyChange upgrade(long nowMillis) {
        return NONE.with(null, null, Edition.CURRENT, nowMillis);
    }

    public PolicyChange withEmails(@Nullable Boolean confirm, @Nullable Boolean hashed) {
        return with(confirm, hashed, writtenUnder, upgradeAt);
    }

    public PolicyChange withForgetting(@Nullable Map<String, @Nullable Integer> days, @Nullable Integer hours) {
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
                days,
                hours);
    }

    /** This change as an earlier release would have logged it. */
    public PolicyChange underFirstEdition() {
        return with(null, null, Edition.FIRST, null);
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
                expireAfterDays,
                purgeAfterHours);
    }

    /** Why this change does not fit that policy, in words for the user, or null if it does. */
    public @Nullable String objectionGiven(Policy old) {
        if (upgradeAt != null && old.edition() == Edition.CURRENT) {
            return "the tenant is under the current rules already";
        }
        if (applyTo(old).expireAfterDays().size() > TYPES_MAX) {
            return "a tenant may expire at most " + TYPES_MAX + " types";
        }
        return applyTo(old).limits().size() > TYPES_MAX ? "a tenant may limit at most " + TYPES_MAX + " types" : null;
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
                upgradeAt == null ? old.edition() : Edition.CURRENT,
                upgradeAt == null ? old.upgradedAt() : upgradeAt,
                changed(old.expireAfterDays(), expireAfterDays),
                purgeAfterHours == null ? old.purgeAfterHours() : purgeAfterHours);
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
        boolean hasEdition = in.skipIf(HAS_EDITION);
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
                    hasEdition ? in.optional(PolicyChange::readByType) : null,
                    hasEdition ? in.optional(ByteReader::smallVarint) : null);
        } catch (IllegalArgumentException badValue) {
            throw new MalformedException(String.valueOf(badValue.getMessage()));
        }
    }

    public void writeTo(ByteWriter out) {
        out.u8(HAS_EDITION)
                .optional(maxProfileSize, (size, to) -> to.varint(size))
                .optional(limits, PolicyChange::writeByType)
                .optional(weakTypes, (types, to) -> to.strings(types))
                .optional(autoRepair, (on, to) -> to.bool(on))
                .optionalString(phoneRegion)
                .optional(partitions, (count, to) -> to.varint(count))
                .optional(confirmEmails, (on, to) -> to.bool(on))
                .optional(hashedEmails, (on, to) -> to.bool(on))
                .constant(writtenUnder)
                .optional(upgradeAt, (time, to) -> to.zigzag(time))
                .optional(expireAfterDays, PolicyChange::writeByType)
                .optional(purgeAfterHours, (hours, to) -> to.varint(hours));
    }

    private static void writeByType(Map<String, @Nullable Integer> numbers, ByteWriter out) {
        out.varint(numbers.size());
        numbers.forEach((type, number) -> out.string(type).varint(number == null ? REMOVED : number));
    }

    private static Map<String, @Nullable Integer> readByType(ByteReader in) {
        Map<String, @Nullable Integer> numbers = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            String type = in.string();
            int number = in.smallVarint();
            numbers.put(type, number == REMOVED ? null : number);
        }
        return numbers;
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

    /** A redelivered link to a forgotten login or email would look just like a first backfill. */
    private static void checkMayExpire(String type) {
        check(
                !Kind.of(type).isPersonal() && !type.equals(Kind.EMAIL_HASH),
                "expire_after_days may not name " + type + ": logins and emails leave only by erasure");
        check(!type.equals(Kind.PHONE_HASH), "expire_after_days may not name " + type + ", which expires with phone");
    }

    private static List<String> checkedWeakTypes(List<String> types) {
        check(types.size() <= TYPES_MAX, "weak_types may name at most " + TYPES_MAX + " types");
        return types.stream()
                .map(type -> checkedType("weak_types", type))
                .distinct()
                .toList();
    }

    private static String checkedType(String field, String type) {
        String name = type.strip().toLowerCase(Locale.ROOT);
        check(TYPE.matcher(name).matches(), "each type in " + field + " must match " + TYPE);
        return name;
    }

    private static String checkedRegion(String region) {
        String code = region.strip().toUpperCase(Locale.ROOT);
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
