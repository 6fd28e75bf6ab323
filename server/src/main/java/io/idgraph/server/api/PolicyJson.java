package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.control.api.Feature;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.HttpError;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A tenant's policy as JSON fields, in both directions. */
final class PolicyJson {
    static final List<String> FIELDS = List.of(
            "max_profile_size",
            "limits",
            "weak_types",
            "alias_types",
            "auto_repair",
            "phone_region",
            "partitions",
            "confirm_emails",
            "hashed_emails",
            "weak_joins",
            "expire_after_days",
            "purge_after_hours");

    private PolicyJson() {}

    static PolicyChange read(JsonNode body, int level) {
        try {
            return new PolicyChange(
                            field(body, "max_profile_size", value -> integer("max_profile_size", value)),
                            field(body, "limits", value -> byType("limits", value, "{\"email\": 5}")),
                            field(body, "weak_types", value -> types("weak_types", value)),
                            field(body, "auto_repair", value -> bool("auto_repair", value)),
                            field(body, "phone_region", PolicyJson::phoneRegion),
                            field(body, "partitions", value -> integer("partitions", value)))
                    .withEmails(
                            field(body, "confirm_emails", value -> bool("confirm_emails", value)),
                            field(body, "hashed_emails", value -> bool("hashed_emails", value)))
                    .withAliasTypes(aliasTypes(body, level))
                    .withWeakJoins(field(body, "weak_joins", PolicyJson::weakJoins))
                    .withPurgeAfter(field(body, "purge_after_hours", value -> integer("purge_after_hours", value)))
                    .withExpiry(field(
                            body,
                            "expire_after_days",
                            value -> byType("expire_after_days", value, "{\"cookie\": 180}")));
        } catch (IllegalArgumentException e) {
            throw HttpError.malformed("" + e.getMessage());
        }
    }

    static void write(JsonGenerator json, Policy policy) throws IOException {
        json.writeNumberField("max_profile_size", policy.maxProfileSize());
        JsonParts.numbers(json, "limits", policy.limits());
        JsonParts.texts(json, "weak_types", policy.weakTypes());
        json.writeBooleanField("auto_repair", policy.autoRepair());
        json.writeStringField("phone_region", policy.phoneRegion());
        json.writeNumberField("partitions", policy.partitions());
        if (policy.edition() != Edition.FIRST) {
            json.writeBooleanField("confirm_emails", policy.confirmEmails());
            json.writeBooleanField("hashed_emails", policy.hashedEmails());
        }
        if (policy.edition().compareTo(Edition.FOURTH) >= 0) {
            json.writeStringField("weak_joins", policy.weakJoins().text());
            JsonParts.numbers(json, "expire_after_days", policy.expireAfterDays());
            json.writeNumberField("purge_after_hours", policy.purgeAfterHours());
        }
        if (policy.edition().isAtLeast(Edition.SIXTH)) {
            JsonParts.texts(json, "alias_types", policy.aliasTypes());
        }
    }

    private static <T> @Nullable T field(JsonNode body, String name, Function<JsonNode, T> read) {
        return body.has(name) ? read.apply(body.get(name)) : null;
    }

    private static int integer(String name, JsonNode value) {
        JsonBody.require(
                value.canConvertToExactIntegral() && value.canConvertToInt(),
                name + " must be a whole number in its range");
        return value.intValue();
    }

    private static Map<String, @Nullable Integer> byType(String name, JsonNode value, String example) {
        JsonBody.require(value.isObject(), name + " must be an object, such as " + example);
        Map<String, @Nullable Integer> numbers = new TreeMap<>();
        value.forEachEntry(
                (type, number) -> numbers.put(type, number.isNull() ? null : integer(name + "." + type, number)));
        return numbers;
    }

    /** Nodes of the last release could not read a change that has the field. */
    private static @Nullable List<String> aliasTypes(JsonNode body, int level) {
        List<String> types = field(body, "alias_types", value -> types("alias_types", value));
        if (Feature.SIXTH_EDITION.isOnAt(level)) {
            return types;
        }
        if (types != null && !types.isEmpty()) {
            throw new ServiceException(
                    Failure.CONFLICT, "alias_types needs level 3; run idgraph upgrade finalize first");
        }
        return null;
    }

    private static List<String> types(String name, JsonNode value) {
        JsonBody.require(
                value.isArray() && value.valueStream().allMatch(JsonNode::isTextual),
                name + " must be an array of strings");
        return value.valueStream().map(JsonNode::textValue).toList();
    }

    private static WeakJoins weakJoins(JsonNode value) {
        return Stream.of(WeakJoins.values())
                .filter(each -> each.text().equals(value.textValue()))
                .findAny()
                .orElseThrow(() -> HttpError.malformed("weak_joins must be \"none\", \"first\" or \"any\""));
    }

    private static boolean bool(String name, JsonNode value) {
        JsonBody.require(value.isBoolean(), name + " must be true or false");
        return value.booleanValue();
    }

    private static String phoneRegion(JsonNode value) {
        JsonBody.require(value.isTextual() || value.isNull(), "phone_region must be a string, such as \"US\", or null");
        return value.isNull() ? PolicyChange.NO_REGION : value.textValue();
    }
}
