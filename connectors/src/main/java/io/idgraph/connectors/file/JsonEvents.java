package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.TextNode;
import io.idgraph.client.EventFormat;
import io.idgraph.client.EventJson;
import io.idgraph.graph.identifier.ContactFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Repairs the identifiers in a JSON event. The rest keeps its text: written anew, a number or a string could change. */
final class JsonEvents {
    private static final String EXTERNAL = "external";
    private static final Map<String, String> REPAIRED_TYPES = Map.of(
            "/userid",
            "login",
            "/traits/email",
            "email",
            "/context/traits/email",
            "email",
            "/properties/email",
            "email",
            "/traits/phone",
            "phone",
            "/context/traits/phone",
            "phone",
            "/context/device/id",
            "device",
            "/context/externalids//id",
            EXTERNAL,
            "/anonymousid",
            "cookie",
            "/previousid",
            "cookie");

    /** Nodes read more places than are repaired. To repair those too would give an old file new identifiers. */
    private static final Map<String, String> READ_TYPES = readTypes();

    private static final String NATIVE_PLACE = "/identifiers/";
    private static final int DEPTH_MAX = 4;
    private static final int PLACES_MAX = 10_000;
    private static final Pattern MAY_BE_READ = Pattern.compile("(?i).*(id|email|phone|identifiers/)");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:(u\\p{XDigit}{4}|[\"\\\\/bfnrt])|.)", Pattern.DOTALL);
    private static final Set<String> REACH_BOTH_SPELLINGS = Set.of("unlink", "block", "unblock", "erase", "unsuppress");

    /** A string, a number or a confirmation, by its path without places in arrays, and where it and its object stand. */
    private record Value(String place, String text, int start, int end, int object) {}

    private final EventFormat format;
    private final Routing routing;
    private final @Nullable String tenantPlace;
    private final Set<String> ignored;

    /** The name of the field at each place that may name a brand, or else empty. Lines repeat their places. */
    private final Map<String, String> brandFields = new HashMap<>();

    JsonEvents(EventFormat format, Routing routing, Set<String> ignored) {
        this.format = format;
        this.routing = routing;
        String field = routing.place();
        this.tenantPlace = field == null ? null : '/' + field.replace('.', '/');
        this.ignored = ignored;
    }

    Row toRow(long line, String text) {
        List<Value> values = valuesOf(text);
        if (tenantPlace != null && values.isEmpty()) {
            return new Row.Unusable(line, "the line is not a JSON object that names a tenant");
        }
        List<String> tenants = values.stream()
                .filter(value -> value.place().equals(tenantPlace))
                .map(Value::text)
                .toList();
        return routing.route(line, tenants, (route, brands) -> toRow(line, text, values, route, brands));
    }

    private Row toRow(long line, String text, List<Value> values, Routing.Route route, Map<String, String> brands) {
        String tenant = route.tenant();
        Repairs repairs = route.repairs();
        if (values.stream()
                .anyMatch(value -> TextFile.isGarbled(value.text())
                        && MAY_BE_READ.matcher(value.place()).matches())) {
            return new Row.Unusable(line, "an identifier was garbled before this file was written");
        }
        for (Value value : values) {
            String field = value.text().isEmpty() ? "" : brandFieldAt(value.place());
            if (field.isEmpty()) {
                continue;
            }
            if (namesTenant(field) && !value.text().equalsIgnoreCase(tenant)) {
                return Row.Unusable.ofOtherTenant(line, field, value.text(), tenant);
            }
            brands.put(field, value.text());
        }
        // The damaged spelling may be stored too, and a retraction must reach both.
        boolean keepsBoth = format != EventFormat.SEGMENT
                && values.stream()
                        .anyMatch(value -> value.place().equals("/op") && REACH_BOTH_SPELLINGS.contains(value.text()));
        StringBuilder repaired = new StringBuilder(text);
        List<String> identifiers = new ArrayList<>();
        for (Value value : values.reversed()) {
            if (format == EventFormat.SEGMENT
                    ? segmentTypeOf(value) == null
                    : !value.place().equals(NATIVE_PLACE)) {
                continue;
            }
            String repair = repairOf(value, repairs);
            String prefix = prefixOf(value, values);
            if (prefix != null) {
                identifiers.add(prefix + Objects.requireNonNullElse(repair, value.text()));
            }
            // Written anew, a value that a node refuses for its escape would pass as another.
            if (repair != null && !hasBrokenEscape(text.substring(value.start(), value.end()))) {
                String quoted = TextNode.valueOf(repair).toString();
                if (keepsBoth && repairs.isValid(value.text())) {
                    repaired.insert(value.end(), "," + quoted);
                } else {
                    repaired.replace(value.start(), value.end(), quoted);
                }
            }
        }
        boolean isConfirmed = format == EventFormat.SEGMENT
                ? textAt("/type", values).equalsIgnoreCase("identify")
                : textAt("/confirmed", values).equals("true");
        return new Row.Json(line, route.named(), repaired.toString().getBytes(UTF_8), identifiers, isConfirmed, brands);
    }

    /** Whether {@code --ignore} can mean this field, as in {@code context.brand}. */
    static boolean mayNameBrand(String field) {
        return KnownColumns.mayNameBrand(field.substring(field.lastIndexOf('.') + 1));
    }

    private String brandFieldAt(String place) {
        if (brandFields.size() > PLACES_MAX) {
            brandFields.clear();
        }
        return brandFields.computeIfAbsent(place, _ -> {
            String field = place.replaceFirst("^/", "").replace('/', '.');
            // A node judges the event's own "tenant", and no option passes it.
            boolean isLeft = field.equalsIgnoreCase("tenant")
                    || place.equals(tenantPlace)
                    || field.contains("..")
                    || ignored.stream().anyMatch(field::equalsIgnoreCase);
            return !isLeft && mayNameBrand(field) ? field : "";
        });
    }

    /** Among traits and properties it is as often a tenant of the sender's own product. */
    private static boolean namesTenant(String field) {
        return KnownColumns.namesTenant(field.startsWith("context.") ? field.substring("context.".length()) : field);
    }

    private static Map<String, String> readTypes() {
        Map<String, String> types = new HashMap<>(REPAIRED_TYPES);
        REPAIRED_TYPES.forEach((place, type) -> Map.of("email", ContactFields.EMAILS, "phone", ContactFields.PHONES)
                .getOrDefault(type, List.of())
                .forEach(name -> types.put(place.replace(type, name), type)));
        return types;
    }

    private static @Nullable String segmentTypeOf(Value value) {
        return READ_TYPES.get(foldedPlaceOf(value).replace("-", "").replace(" ", ""));
    }

    private static String foldedPlaceOf(Value value) {
        return value.place().toLowerCase(Locale.ROOT).replace("_", "").replace("$", "");
    }

    /** What makes an identifier of the value's text, or null if the event does not link it. */
    private @Nullable String prefixOf(Value value, List<Value> values) {
        if (format != EventFormat.SEGMENT) {
            return Set.of("", "link").contains(textAt("/op", values)) ? "" : null;
        }
        if (value.place().startsWith("/traits/") && textAt("/type", values).equalsIgnoreCase("group")) {
            return null;
        }
        if (foldedPlaceOf(value).contains("/traits/") && mayDescribeAGroup(values)) {
            return null;
        }
        String type = segmentTypeOf(value);
        if (isProperty(value)
                && values.stream()
                        .anyMatch(other -> !isProperty(other)
                                && other.text().contains("@")
                                && "email".equals(segmentTypeOf(other)))) {
            return null; // Beside the sender's own address it is a friend's.
        }
        if (!EXTERNAL.equals(type)) {
            return type + ':';
        }
        String entry = value.place().substring(0, value.place().lastIndexOf('/') + 1);
        List<Value> beside = values.stream()
                .filter(other -> other.object() == value.object())
                .toList();
        String named = textAt(entry + "type", beside).replace('.', '_');
        return textAt(entry + "collection", beside).equals("users")
                ? (named.equals("user_id") ? "login" : named) + ':'
                : null;
    }

    /** Such an event's traits may be the company's, and nodes leave them out. */
    private static boolean mayDescribeAGroup(List<Value> values) {
        String call = textAt("/type", values);
        return !call.equalsIgnoreCase("identify")
                && !call.equalsIgnoreCase("group")
                && (!(textAt("/groupId", values) + textAt("/group_id", values)).isEmpty()
                        || textAt("/context/library/name", values).equals("@jitsu/js"));
    }

    private static boolean isProperty(Value value) {
        return foldedPlaceOf(value).startsWith("/properties/");
    }

    private static String textAt(String place, List<Value> values) {
        return values.stream()
                .filter(value -> value.place().equalsIgnoreCase(place))
                .map(Value::text)
                .findFirst()
                .orElse("");
    }

    private @Nullable String repairOf(Value value, Repairs repairs) {
        if (format == EventFormat.SEGMENT) {
            String type = REPAIRED_TYPES.get(foldedPlaceOf(value));
            return type == null ? null : repairOf(type, value.text(), repairs);
        }
        int colon = value.text().indexOf(':');
        if (colon < 0) {
            return null;
        }
        String type = value.text().substring(0, colon);
        String repair =
                repairOf(type.strip().toLowerCase(Locale.ROOT), value.text().substring(colon + 1), repairs);
        return repair == null ? null : type + ':' + repair;
    }

    /**
     * A list of addresses stays as it is: in an event it is more often an invitation's than one person's. So does a
     * value with half a character, which UTF-8 would turn into a question mark.
     */
    private static @Nullable String repairOf(String type, String value, Repairs repairs) {
        List<String> repaired = repairs.apply(type, value);
        boolean isRepaired = repaired.size() == 1 && !repaired.getFirst().equals(value);
        return isRepaired && UTF_8.newEncoder().canEncode(value) ? repaired.getFirst() : null;
    }

    /** Empty if the line is not JSON, which its writer then says. */
    private static List<Value> valuesOf(String line) {
        List<Value> values = new ArrayList<>();
        try (JsonParser json = EventJson.PARSERS.createParser(withoutBrokenEscapes(line))) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                if (token.isStructStart() && json.getParsingContext().getNestingDepth() > DEPTH_MAX) {
                    json.skipChildren();
                } else if (token == JsonToken.VALUE_STRING
                        || token.isNumeric()
                        || (token == JsonToken.VALUE_TRUE && "confirmed".equals(json.currentName()))) {
                    int start = (int) json.currentTokenLocation().getCharOffset();
                    String text = json.getText();
                    int end = token != JsonToken.VALUE_STRING
                            ? start + text.length()
                            : (int) json.currentLocation().getCharOffset();
                    JsonStreamContext context = json.getParsingContext();
                    int object = context.inRoot() ? 0 : context.getParent().getCurrentIndex();
                    values.add(new Value(placeOf(context), text, start, end, object));
                }
            }
            return values;
        } catch (IOException notJson) {
            return List.of();
        }
    }

    private static boolean hasBrokenEscape(String json) {
        return ESCAPE.matcher(json).results().anyMatch(escape -> escape.group(1) == null);
    }

    /** A node skips them in fields that it does not read, but the parser would give up the line. All keeps its place. */
    private static char[] withoutBrokenEscapes(String line) {
        char[] chars = line.toCharArray();
        if (line.contains("\\u")) {
            ESCAPE.matcher(line)
                    .results()
                    .filter(escape -> escape.group(1) == null)
                    .forEach(escape -> chars[escape.start()] = '?');
        }
        return chars;
    }

    private static String placeOf(JsonStreamContext context) {
        if (context.inRoot()) {
            return "";
        }
        String name = context.inArray() ? "" : context.getCurrentName().replace("/", "~1");
        return placeOf(context.getParent()) + '/' + name;
    }
}
