package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.InvalidIdentifierException;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.simulated.Mutator;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Seeded fuzzing, with Jackson and java.time as the judges of what JSON and RFC 3339 are. */
class ParserFuzzTest {
    private static final int RUNS = 30_000 * Mutator.EFFORT;
    private static final ObjectMapper JACKSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
    private static final ObjectMapper LENIENT_JACKSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
            .enable(JsonReadFeature.ALLOW_BACKSLASH_ESCAPING_ANY_CHARACTER)
            .build();
    private static final String NATIVE = """
            {"op":"link","id":"e\\u00e9\\n","ts":"2026-01-01T00:00:00.5+01:00","x":[true,false,null,-0.5e+3,{}],\
            "identifiers":["login:a","email:A@b.c","phone:415 555 2671","x:\\ud83d\\ude00"]}""";
    private static final String SEGMENT = """
            {"batch":[{"type":"identify","userId":7,"anonymousId":"c","timestamp":1,"traits":{"email":"a@b.c"},\
            "context":{"externalIds":[{"id":"1","type":"crm","collection":"users"}]}}],"writeKey":"k"}""";
    private static final String LOOKUP = """
            {"identifiers":["login:a","email:A@b.c","x:\\ud83d\\ude00","cookie:null","y:\\u00e9"],\
            "members":true,"at_least":9223372036854775807}""";
    private static final String[] PIECES = {
        "\"", "\\", "\\u", "\\ud800", "{", "}", "[", "]", ",", ":", " ", "\n", "\t", "\1", "0", "9", "-", "+", ".", "e",
        "NaN", "null", "\u00c3", "\u00a9", "\u00ff", "@"
    };

    private final Random random = new Random(1);

    @Test
    void theScannerSkipsExactlyWhatJacksonAccepts() {
        int valid = 0;
        for (int run = 0; run < RUNS; run++) {
            String text = mutate(run % 2 == 0 ? NATIVE : SEGMENT);
            boolean expected = jacksonAccepts(text);
            assertThat(scannerAccepts(text.getBytes(UTF_8))).as(text).isEqualTo(expected);
            valid += expected ? 1 : 0;
        }
        assertThat(valid).isBetween(RUNS / 10, RUNS * 9 / 10);
    }

    @Test
    void theScannerUnescapesAsJacksonDoes() throws JacksonException {
        String[] pieces = {
            "a",
            "12345678",
            "\u00e9",
            "\\\"",
            "\\\\",
            "\\/",
            "\\b\\f\\n\\r\\t",
            "\\u0000",
            "\\u07FF",
            "\\uffff",
            "\\ud83d\\ude00"
        };
        for (int run = 0; run < RUNS; run++) {
            StringBuilder text = new StringBuilder("\"");
            random.ints(random.nextInt(8), 0, pieces.length).forEach(piece -> text.append(pieces[piece]));
            byte[] bytes = text.append('"').toString().getBytes(UTF_8);
            JsonScanner json = new JsonScanner(bytes, bytes.length);
            json.readString();
            assertThat(new String(json.text(), json.textStart(), json.textLength(), UTF_8))
                    .isEqualTo(JACKSON.readValue(text.toString(), String.class));
        }
    }

    @Test
    void timesReadBackAsJavaWroteThem() {
        for (int run = 0; run < RUNS; run++) {
            Instant time = Instant.ofEpochMilli(random.nextLong(-60_000_000_000_000L, 250_000_000_000_000L));
            ZoneOffset offset = ZoneOffset.ofTotalSeconds(random.nextInt(-56, 57) * 900);
            byte[] bytes =
                    ('"' + DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(offset)) + '"').getBytes(UTF_8);
            assertThat(Timestamps.read(new JsonScanner(bytes, bytes.length))).isEqualTo(time.toEpochMilli());
        }
    }

    @Test
    void damagedEventsAreRefusedOrNormalised() {
        fuzz(NATIVE + "\n" + NATIVE, bytes -> parser(bytes).nativeEvents(false));
        fuzz("[" + NATIVE + "]", bytes -> parser(bytes).nativeEvents(true));
        fuzz(SEGMENT, bytes -> parser(bytes).segmentBatch(new SegmentEnvelope(bytes, bytes.length)));
    }

    @Test
    void damagedLookupsMeanWhatJacksonTakesThemToMean() {
        int valid = 0;
        for (int run = 0; run < RUNS; run++) {
            String text = mutate(LOOKUP);
            LookupRequest expected = lookupByJackson(text);
            assertThat(lookupByScanner(text.getBytes(UTF_8))).as(text).isEqualTo(expected);
            valid += expected == null ? 0 : 1;
        }
        assertThat(valid).isBetween(RUNS / 10, RUNS * 9 / 10);
    }

    private void fuzz(String sample, Function<byte[], Submission> parse) {
        Normaliser normaliser = new Normaliser(null);
        int saved = 0;
        for (int run = 0; run < RUNS; run++) {
            Submission parsed;
            try {
                parsed = parse.apply(mutate(sample).getBytes(ISO_8859_1));
            } catch (MalformedJsonException expected) {
                continue;
            }
            List<Event> events = parsed.batch().events();
            long refused = parsed.remarks().stream()
                    .filter(remark -> remark.refusal() != null)
                    .count();
            assertThat(events.size() + refused).isEqualTo(parsed.eventCount());
            for (Event event : events) {
                assertThat(event.identifiers())
                        .isSorted()
                        .doesNotHaveDuplicates()
                        .allMatch(identifier ->
                                normaliser.parse(identifier.toString()).equals(identifier));
            }
            saved += events.size();
        }
        assertThat(saved).isGreaterThan(RUNS / 10);
    }

    private String mutate(String sample) {
        StringBuilder text = new StringBuilder(sample);
        for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
            int at = random.nextInt(text.length());
            String piece = random.nextBoolean() ? PIECES[random.nextInt(PIECES.length)] : "";
            text.replace(at, at + random.nextInt(3), piece);
        }
        return text.substring(0, random.nextInt(20) == 0 ? 1 + random.nextInt(text.length()) : text.length());
    }

    private static EventParser parser(byte[] bytes) {
        return new EventParser(bytes, bytes.length, new Normalisation("US", false), 1_767_225_600_000L);
    }

    private static LookupRequest lookupByScanner(byte[] bytes) {
        try {
            return LookupRequest.parse(bytes, bytes.length, new Normaliser(null));
        } catch (MalformedJsonException e) {
            return null;
        }
    }

    private static LookupRequest lookupByJackson(String text) {
        JsonNode body;
        try {
            body = JACKSON.readTree(text);
        } catch (JacksonException e) {
            return null;
        }
        JsonNode texts = body.path("identifiers");
        JsonNode members = body.path("members");
        JsonNode atLeast = body.path("at_least");
        boolean hasPosition = atLeast.isIntegralNumber() && atLeast.canConvertToLong() && atLeast.longValue() >= 0;
        boolean isValid =
                body.propertyStream().allMatch(field -> field.getKey().matches("identifiers|members|at_least"))
                        && texts.isArray()
                        && texts.valueStream().allMatch(JsonNode::isTextual)
                        && (members.isBoolean() || !body.hasNonNull("members"))
                        && (hasPosition || !body.hasNonNull("at_least"));
        if (!isValid) {
            return null;
        }
        return new LookupRequest(
                texts.valueStream().map(ParserFuzzTest::identifierOrNull).toList(),
                MemberFilter.of(members.booleanValue()),
                hasPosition ? OptionalLong.of(atLeast.longValue()) : OptionalLong.empty(),
                null);
    }

    private static Identifier identifierOrNull(JsonNode text) {
        try {
            return new Normaliser(null).parse(text.textValue());
        } catch (InvalidIdentifierException e) {
            return null;
        }
    }

    private static boolean scannerAccepts(byte[] bytes) {
        try {
            JsonScanner json = new JsonScanner(bytes, bytes.length);
            json.skipValue();
            json.expectEnd();
            return true;
        } catch (MalformedJsonException e) {
            return false;
        }
    }

    private static boolean jacksonAccepts(String text) {
        try {
            // The escapes of a skipped string are not looked at.
            return !LENIENT_JACKSON.readTree(text.replace("\\u", "\\x")).isMissingNode();
        } catch (JacksonException e) {
            return false;
        }
    }
}
