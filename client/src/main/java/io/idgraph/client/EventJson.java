package io.idgraph.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Events as JSON, for programs that look into them on their way. */
public final class EventJson {
    /** As lenient as a node is with the fields that it does not read, so that no event is refused for those. */
    public static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
            .enable(JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(1 << 20)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    public static final Result MALFORMED = Result.refused("malformed_json", "an event is one JSON object");

    private static final List<String> DECISIONS =
            List.of("unlink\"", "release\"", "retry\"", "hold\"", "block\"", "unblock\"", "erase\"", "unsuppress\"");

    private EventJson() {}

    /** The bytes that a writer sends for it. */
    public static byte[] of(Event event) {
        if (!isPlainLink(event)) {
            return Json.write(event);
        }
        StringBuilder json = new StringBuilder(160).append("{\"op\":\"link\"");
        if (event.id() != null) {
            json.append(",\"id\":\"").append(event.id()).append('"');
        }
        if (event.ts() != null) {
            json.append(",\"ts\":").append(event.ts().longValue());
        }
        for (int i = 0; i < event.identifiers().size(); i++) {
            json.append(i == 0 ? ",\"identifiers\":[\"" : "\",\"")
                    .append(event.identifiers().get(i));
        }
        json.append("\"]");
        if (event.confirmed() != null) {
            json.append(",\"confirmed\":").append(event.confirmed().booleanValue());
        }
        if (event.unsure() != null) {
            json.append(",\"unsure\":").append(event.unsure().booleanValue());
        }
        return json.append('}').toString().getBytes(ISO_8859_1);
    }

    /** Nearly every event is one, and needs no escapes. Data binding would cost four times as much. */
    private static boolean isPlainLink(Event event) {
        boolean isPlain = "link".equals(event.op())
                && event.scope() == null
                && event.suppress() == null
                && event.ifOnePerson() == null
                && !event.identifiers().isEmpty()
                && (event.id() == null || needsNoEscape(event.id()));
        for (int i = 0; isPlain && i < event.identifiers().size(); i++) {
            isPlain = needsNoEscape(event.identifiers().get(i));
        }
        return isPlain;
    }

    private static boolean needsNoEscape(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c < ' ' || c > '~' || c == '"' || c == '\\') {
                return false;
            }
        }
        return true;
    }

    /** Whether any of the events may be other than a link. It errs only towards yes, and costs less than parsing. */
    static boolean mayHaveDecisions(byte[] events) {
        String text = new String(events, ISO_8859_1);
        for (int at = 1; at < events.length - 1; at++) {
            boolean mayBegin = events[at - 1] == '"'
                    && switch (events[at]) {
                        case 'u' -> events[at + 1] == 'n';
                        case 'e' -> events[at + 1] == 'r';
                        case 'r', 'h', 'b' -> true;
                        default -> false;
                    };
            if (mayBegin && beginsDecision(text, at)) {
                return true;
            }
        }
        // These begin the escapes of lower-case letters.
        return text.indexOf('\\') >= 0 && (text.contains("\\u006") || text.contains("\\u007"));
    }

    /** For one JSON object that a node has taken. */
    static boolean isLink(byte[] event) {
        if (!mayHaveDecisions(event)) {
            return true;
        }
        try (JsonParser json = PARSERS.createParser(structureOf(event))) {
            json.nextToken();
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                if (json.nextToken() == JsonToken.VALUE_STRING
                        && field.equals("op")
                        && !json.getText().equals("link")) {
                    return false;
                }
                json.skipChildren();
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean beginsDecision(String text, int at) {
        for (String decision : DECISIONS) {
            if (text.startsWith(decision, at)) {
                return true;
            }
        }
        return false;
    }

    /** A writer refuses anything else, as {@link #MALFORMED}. */
    public static boolean isOneObject(byte[] json) {
        return UsualJson.isOneObject(json)
                || Json.isOneObject(json, PARSERS)
                || Json.isOneObject(structureOf(json), PARSERS);
    }

    /**
     * The event as text that {@link #PARSERS} can read, since a node skips an unread field whatever its bytes are. What is
     * not UTF-8, and escapes that are broken or may be surrogates, become other characters outside ASCII.
     */
    public static String structureOf(byte[] json) {
        return new String(json, UTF_8)
                .replaceAll("(?<=\\\\u)[dD]", "e")
                .replaceAll("(?<=\\\\)u(?!\\p{XDigit}{4})", "\uFFFD");
    }
}
