package io.idgraph.cli.graph;

import io.idgraph.client.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The fields of a tenant's policy. */
final class PolicyOptions {
    @Option(names = "--max-profile-size", paramLabel = "N", description = "The most identifiers in one profile.")
    private @Nullable Integer maxProfileSize;

    @Option(
            names = "--limit",
            split = ",",
            paramLabel = "TYPE=N",
            description = "The most identifiers of a type in one profile. TYPE=none removes the limit.")
    private Map<String, String> limits = new LinkedHashMap<>();

    @Option(
            names = "--weak-types",
            split = ",",
            paramLabel = "TYPE",
            description = "Types that people share, which never join two known people. Give '' for none.")
    private @Nullable List<String> weakTypes;

    @Option(
            names = "--alias-types",
            split = ",",
            paramLabel = "TYPE",
            description =
                    "Types that name a profile and are no evidence, such as another system's profile IDs. Give '' for none.")
    private @Nullable List<String> aliasTypes;

    @Option(
            names = "--weak-joins",
            paramLabel = "none|first|any",
            description =
                    "What a weak type may join. With none, the default, it joins no two known people. first lets"
                            + " it introduce a login to its first email, and any lets it join all but two logins or two emails.")
    private @Nullable String weakJoins;

    @Option(
            names = "--auto-repair",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether hubs are blocked, introductions parted and held pairs retried automatically.")
    private @Nullable Boolean autoRepair;

    @Option(
            names = "--phone-region",
            paramLabel = "REGION",
            description = "Such as US, for phones with no country code. Fixed once the tenant has identifiers.")
    private @Nullable String phoneRegion;

    @Option(
            names = "--confirm-emails",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether a second email or phone is held until it is confirmed.")
    private @Nullable Boolean confirmEmails;

    @Option(
            names = "--hashed-emails",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether an address and its SHA-256 are one. Fixed once the tenant has identifiers.")
    private @Nullable Boolean hashedEmails;

    @Option(
            names = "--expire-after-days",
            split = ",",
            paramLabel = "TYPE=N",
            description = "Remove, for good, identifiers that no link has named for N days. TYPE=none ends that.")
    private Map<String, String> expireAfterDays = new LinkedHashMap<>();

    @Option(names = "--expire-undated", description = "Let expiry remove identifiers that have no usable time.")
    private boolean expiresUndated;

    @Option(
            names = "--purge-after-hours",
            paramLabel = "N",
            description =
                    "When erased values leave the log, the changes and the disks. With 0, readers of the changes have 10 seconds.")
    private @Nullable Integer purgeAfterHours;

    @Option(names = "--partitions", paramLabel = "N", description = "Spread the tenant over at least N shards.")
    private @Nullable Integer partitions;

    /** The options that were given, by their names in the API. */
    Map<String, Object> fields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("max_profile_size", maxProfileSize);
        fields.put("limits", byType("--limit", limits));
        fields.put("expire_after_days", byType("--expire-after-days", expireAfterDays));
        fields.put("weak_types", types(weakTypes));
        fields.put("alias_types", types(aliasTypes));
        fields.put("purge_after_hours", purgeAfterHours);
        fields.put("weak_joins", weakJoins);
        fields.put("auto_repair", autoRepair);
        fields.put("phone_region", phoneRegion);
        fields.put("partitions", partitions);
        fields.put("confirm_emails", confirmEmails);
        fields.put("hashed_emails", hashedEmails);
        fields.values().removeIf(Objects::isNull);
        return fields;
    }

    Request put() {
        return Request.of("PUT").withJson(fields()).with("undated", expiresUndated ? "expire" : null);
    }

    private static @Nullable List<String> types(@Nullable List<String> given) {
        return given == null
                ? null
                : given.stream().filter(type -> !type.isEmpty()).toList();
    }

    private static @Nullable Map<String, @Nullable Integer> byType(String option, Map<String, String> numbers) {
        Map<String, @Nullable Integer> parsed = new LinkedHashMap<>();
        numbers.forEach((type, number) -> {
            if (!number.matches("none|\\d{1,9}")) {
                throw new IllegalArgumentException(option + " " + type + " must be a number or none, not " + number);
            }
            parsed.put(type, number.equals("none") ? null : Integer.valueOf(number));
        });
        return parsed.isEmpty() ? null : parsed;
    }
}
