package io.idgraph.connectors.file;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.client.EventFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds and repairs the identifiers in a JSON event. */
final class JsonEvents {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private static final List<Map.Entry<String, String>> SEGMENT_TYPES = List.of(
            Map.entry("/userId", "login"),
            Map.entry("/traits/email", "email"),
            Map.entry("/context/traits/email", "email"),
            Map.entry("/properties/email", "email"),
            Map.entry("/traits/phone", "phone"),
            Map.entry("/context/traits/phone", "phone"),
            Map.entry("/context/device/id", "device"),
            Map.entry("/anonymousId", "cookie"),
            Map.entry("/previousId", "cookie"));

    private JsonEvents() {}

    static String repaired(String line, EventFormat format) {
        ObjectNode event = mayNeedRepair(line) ? parse(line) : null;
        if (event == null) {
            return line;
        }
        boolean changed = format == EventFormat.SEGMENT ? repairSegment(event) : repairNative(event);
        return changed ? event.toString() : line;
    }

    /** Null unless the line is one JSON object. */
    static @Nullable List<String> identifiers(String line, EventFormat format) {
        ObjectNode event = parse(line);
        if (event == null) {
            return null;
        }
        if (format != EventFormat.SEGMENT) {
            return event.path("identifiers").valueStream().map(JsonNode::asText).toList();
        }
        return SEGMENT_TYPES.stream()
                .filter(field -> !event.at(field.getKey()).asText("").isEmpty())
                .map(field -> field.getValue() + ':' + event.at(field.getKey()).asText())
                .toList();
    }

    /** Spares nearly every line a parse. A pattern for this cost half as much as the rest of the import. */
    private static boolean mayNeedRepair(String line) {
        for (int i = 0; i < line.length(); i++) {
            char c = line.charAt(i);
            boolean isSuspect = switch (c) {
                case '\\', '%', '\'', '&', '<', ';' -> true;
                case ':' -> line.regionMatches(true, i - "mailto".length(), "mailto", 0, "mailto".length());
                case '.' ->
                    line.startsWith("\"", i + 1) || (line.startsWith("0", i + 1) && !line.startsWith("000", i + 1));
                case '+' -> line.startsWith("0", i + 3) || line.startsWith("0", i + 4);
                default -> c > 0x7F;
            };
            if (isSuspect) {
                return true;
            }
        }
        return false;
    }

    private static boolean repairSegment(ObjectNode event) {
        boolean changed = false;
        for (Map.Entry<String, String> field : SEGMENT_TYPES) {
            JsonPointer place = JsonPointer.compile(field.getKey());
            JsonNode value = event.at(place);
            String text = value.isTextual() || value.isNumber() ? value.asText() : "";
            String repair = repair(field.getValue(), text);
            if (!repair.equals(text)) {
                event.withObject(place.head()).put(place.last().getMatchingProperty(), repair);
                changed = true;
            }
        }
        return changed;
    }

    private static boolean repairNative(ObjectNode event) {
        if (!(event.get("identifiers") instanceof ArrayNode identifiers)) {
            return false;
        }
        // The damaged spelling may be stored too, and a retraction must reach both.
        boolean keepsBoth =
                List.of("unlink", "block", "unblock").contains(event.path("op").asText(""));
        List<JsonNode> given = new ArrayList<>(identifiers.valueStream().toList());
        boolean changed = false;
        for (int i = 0; i < given.size(); i++) {
            String[] parts = given.get(i).asText("").split(":", 2);
            String repair = parts.length < 2 ? null : repair(parts[0].strip().toLowerCase(Locale.ROOT), parts[1]);
            if (repair == null || repair.equals(parts[1])) {
                continue;
            }
            if (keepsBoth) {
                identifiers.add(parts[0] + ':' + repair);
            } else {
                identifiers.set(i, parts[0] + ':' + repair);
            }
            changed = true;
        }
        return changed;
    }

    /** A list of addresses stays as it is: in an event it is more often an invitation's than one person's. */
    private static String repair(String type, String value) {
        List<String> repaired = Repairs.apply(type, value);
        return repaired.size() == 1 ? repaired.getFirst() : value;
    }

    private static @Nullable ObjectNode parse(String line) {
        try {
            return JSON.readTree(line) instanceof ObjectNode event ? event : null;
        } catch (JacksonException | NumberFormatException notJson) {
            return null;
        }
    }
}
