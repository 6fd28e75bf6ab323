package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.TextNode;
import io.idgraph.client.EventFormat;
import io.idgraph.client.EventJson;
import io.idgraph.graph.identifier.ContactFields;
import io.idgraph.graph.table.Fingerprint;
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
    private static final Pattern DECIDES_READING =
            Pattern.compile("/op|/position|/confirmed|/context/library/name|.*/type|.*/collection");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:(u\\p{XDigit}{4}|[\"\\\\/bfnrt])|.)", Pattern.DOTALL);
    private static final Set<String> CLUSTERS_OWN = Set.of("policy", "part", "expire", "conceal", "detach");
    private static final Set<String> REACH_BOTH_SPELLINGS = Set.of("unlink", "block", "unblock", "erase", "unsuppress");

    /** A string, a number or a confirmation, and where it and its object stand. */
    private record Value(Place place, String text, int start, int end, int object) {}

    /** A path without places in arrays, and what is made of the values there. Lines repeat their places. */
    private final class Place {
        final String path;
        final String lower;
        final @Nullable String repairedType;
        final @Nullable String segmentType;
        final boolean isInTraits;
        final boolean isProperty;
        final boolean mayBeRead;

        /** The name of the field if it may name a brand, or else empty. */
        final String brandField;

        final boolean namesTenant;
        final boolean holdsIdentifiers;
        final boolean matters;
        private final Map<String, Place> inner = new HashMap<>();

        Place(String path) {
            this.path = path;
            lower = path.toLowerCase(Locale.ROOT);
            String folded = lower.replace("_", "").replace("$", "");
            repairedType = REPAIRED_TYPES.get(folded);
            segmentType = READ_TYPES.get(folded.replace("-", "").replace(" ", ""));
            isInTraits = folded.contains("/traits/");
            isProperty = folded.startsWith("/properties/");
            mayBeRead = MAY_BE_READ.matcher(path).matches();
            brandField = brandFieldAt(path);
            namesTenant = namesTenant(brandField);
            holdsIdentifiers = format == EventFormat.SEGMENT ? segmentType != null : path.equals(NATIVE_PLACE);
            matters = mayBeRead
                    || holdsIdentifiers
                    || !brandField.isEmpty()
                    || path.equals(tenantPlace)
                    || DECIDES_READING.matcher(lower).matches();
            places++;
        }

        Place at(String name) {
            Place place = inner.get(name);
            if (place == null) {
                place = new Place(path + '/' + name.replace("/", "~1"));
                inner.put(name, place);
            }
            return place;
        }
    }

    private final EventFormat format;
    private final Routing routing;
    private final @Nullable String tenantPlace;
    private final Set<String> ignored;

    private Place root;
    private int places;

    JsonEvents(EventFormat format, Routing routing, Set<String> ignored) {
        this.format = format;
        this.routing = routing;
        String field = routing.place();
        this.tenantPlace = field == null ? null : '/' + field.replace('.', '/');
        this.ignored = ignored;
        root = new Place("");
    }

    /** Null for an entry of a tenant's log that only a cluster can write. */
    @Nullable
    Row toRow(long line, String text) {
        List<Value> values = valuesOf(text);
        if (format == EventFormat.NATIVE
                && CLUSTERS_OWN.contains(textAt("/op", values))
                && !textAt("/position", values).isEmpty()) {
            return null;
        }
        if (tenantPlace != null && values.isEmpty() && !EventJson.isOneObject(text.getBytes(UTF_8))) {
            return new Row.Unusable(line, "the line is not a JSON object that names a tenant");
        }
        List<String> tenants = new ArrayList<>(0);
        for (Value value : values) {
            if (value.place().path.equals(tenantPlace)) {
                tenants.add(value.text());
            }
        }
        return routing.route(line, tenants, (route, brands) -> toRow(line, text, values, route, brands));
    }

    private Row toRow(long line, String text, List<Value> values, Routing.Route route, Map<String, String> brands) {
        String tenant = route.tenant();
        Repairs repairs = route.repairs();
        boolean keepsBoth = false;
        for (Value value : values) {
            if (value.place().mayBeRead && TextFile.isGarbled(value.text())) {
                return new Row.Unusable(line, "an identifier was garbled before this file was written");
            }
            String field = value.text().isEmpty() ? "" : value.place().brandField;
            if (!field.isEmpty()) {
                if (value.place().namesTenant && !value.text().equalsIgnoreCase(tenant)) {
                    return Row.Unusable.ofOtherTenant(line, field, value.text(), tenant);
                }
                brands.put(field, value.text());
            }
            // The damaged spelling may be stored too, and a retraction must reach both.
            keepsBoth |= format != EventFormat.SEGMENT
                    && value.place().path.equals("/op")
                    && REACH_BOTH_SPELLINGS.contains(value.text());
        }
        String repaired = text;
        List<String> identifiers = new ArrayList<>();
        for (int i = values.size() - 1; i >= 0; i--) {
            Value value = values.get(i);
            if (!value.place().holdsIdentifiers) {
                continue;
            }
            String repair = repairOf(value, repairs);
            String prefix = prefixOf(value, values);
            // A node would link the rest, which the value may have kept out when the link first came.
            if ("".equals(prefix) && value.text().startsWith(Fingerprint.PREFIX)) {
                return new Row.Unusable(line, "erased", "the link names somebody who has been erased");
            }
            if (prefix != null) {
                identifiers.add(prefix.concat(Objects.requireNonNullElse(repair, value.text())));
            }
            // Written anew, a value that a node refuses for its escape would pass as another.
            if (repair != null && !hasBrokenEscape(text.substring(value.start(), value.end()))) {
                String quoted = TextNode.valueOf(repair).toString();
                String before = keepsBoth && repairs.isValid(value.text())
                        ? repaired.substring(0, value.end()) + ","
                        : repaired.substring(0, value.start());
                repaired = before + quoted + repaired.substring(value.end());
            }
        }
        boolean isConfirmed = format == EventFormat.SEGMENT
                ? textAt("/type", values).equalsIgnoreCase("identify")
                : textAt("/confirmed", values).equals("true");
        return new Row.Json(line, route.named(), repaired.getBytes(UTF_8), identifiers, isConfirmed, brands);
    }

    /** Whether {@code --ignore} can mean this field, as in {@code context.brand}. */
    static boolean mayNameBrand(String field) {
        return KnownColumns.mayNameBrand(field.substring(field.lastIndexOf('.') + 1));
    }

    private String brandFieldAt(String place) {

        String field = place.replaceFirst("^/", "").replace('/', '.');
        // A node judges the event's own "tenant", and no option passes it.
        boolean isLeft = field.equalsIgnoreCase("tenant")
                || place.equals(tenantPlace)
                || field.contains("..")
                || ignored.stream().anyMatch(field::equalsIgnoreCase);
        return !isLeft && mayNameBrand(field) ? field : "";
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

    /** What makes an identifier of the value's text, or null if the event does not link it. */
    private @Nullable String prefixOf(Value value, List<Value> values) {
        if (format != EventFormat.SEGMENT) {
            String op = textAt("/op", values);
            return op.isEmpty() || op.equals("link") ? "" : null;
        }
        if (value.place().path.startsWith("/traits/") && textAt("/type", values).equalsIgnoreCase("group")) {
            return null;
        }
        if (value.place().isInTraits && mayDescribeAGroup(values)) {
            return null;
        }
        String type = value.place().segmentType;
        if (value.place().isProperty
                && values.stream()
                        .anyMatch(other -> !other.place().isProperty
                                && other.text().contains("@")
                                && "email".equals(other.place().segmentType))) {
            return null; // Beside the sender's own address it is a friend's.
        }
        if (!EXTERNAL.equals(type)) {
            return type + ':';
        }
        String entry = value.place().lower.substring(0, value.place().lower.lastIndexOf('/') + 1);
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
                && (!(textAt("/groupid", values) + textAt("/group_id", values)).isEmpty()
                        || textAt("/context/library/name", values).equals("@jitsu/js"));
    }

    /** The place is in lower case. */
    private static String textAt(String place, List<Value> values) {
        for (Value value : values) {
            if (value.place().lower.equals(place)) {
                return value.text();
            }
        }
        return "";
    }

    private @Nullable String repairOf(Value value, Repairs repairs) {
        if (format == EventFormat.SEGMENT) {
            String type = value.place().repairedType;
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

    /** Those that matter. Empty if the line is not JSON, which its writer then says. */
    private List<Value> valuesOf(String line) {
        if (places > PLACES_MAX) {
            places = 0;
            root = new Place("");
        }
        List<Value> values = new ArrayList<>();
        try (JsonParser json = EventJson.PARSERS.createParser(withoutBrokenEscapes(line))) {
            while (json.nextToken() != null) {
                read(json, root, values);
            }
            return values;
        } catch (IOException notJson) {
            return List.of();
        }
    }

    /** Reads the value whose first token is the current one. */
    private void read(JsonParser json, Place place, List<Value> values) throws IOException {
        JsonToken token = json.currentToken();
        if (token.isStructStart() && json.getParsingContext().getNestingDepth() > DEPTH_MAX) {
            json.skipChildren();
        } else if (token.isStructStart()) {
            for (JsonToken next = json.nextToken(); !next.isStructEnd(); next = json.nextToken()) {
                if (next != JsonToken.FIELD_NAME) {
                    read(json, place.at(token == JsonToken.START_ARRAY ? "" : json.currentName()), values);
                }
            }
        } else if (place.matters
                && (token == JsonToken.VALUE_STRING
                        || token.isNumeric()
                        || (token == JsonToken.VALUE_TRUE && "confirmed".equals(json.currentName())))) {
            values.add(valueAt(json, place));
        }
    }

    private static Value valueAt(JsonParser json, Place place) throws IOException {
        int start = (int) json.currentTokenLocation().getCharOffset();
        String text = json.getText();
        int end = json.currentToken() == JsonToken.VALUE_STRING
                ? (int) json.currentLocation().getCharOffset()
                : start + text.length();
        JsonStreamContext context = json.getParsingContext();
        return new Value(
                place,
                text,
                start,
                end,
                context.inRoot() ? 0 : context.getParent().getCurrentIndex());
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
}
