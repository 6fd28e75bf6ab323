package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.idgraph.client.EventJson;
import io.idgraph.client.Result;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Takes off what producers put around a record's JSON. */
final class Framing {
    static final Result NOT_JSON = Result.refused(
            "not_json",
            "the value is binary. It may be Avro or Protobuf, compressed, or in the framing of a schema registry that is"
                    + " not known here; only JSON in UTF-8 can be read");

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    /** By first byte, the lengths of the registries' headers: Confluent's and Apicurio's, Cloudera's, and AWS Glue's. */
    private static final int[][] HEADER_BYTES = {{5, 9}, {17, 13}, {9}, {18, 5}};

    private static final int HEAD_BYTES = 24;
    private static final Pattern OBJECT = Pattern.compile("\\s*\\{\\s*(?:[\"}]|$)");
    private static final Pattern ENVELOPE = Pattern.compile("\\s*\\{\\s*\"(?:schema|payload)\"");
    private static final Pattern BINARY = Pattern.compile("[\\x00-\\x08\\x0E-\\x1F]");

    private Framing() {}

    /** Null for a binary value. */
    static byte @Nullable [] unwrap(byte[] value) {
        byte[] json = withoutHeader(value);
        return json != null
                        && mayBeEnvelope(json)
                        && ENVELOPE.matcher(headOf(json, 0)).lookingAt()
                ? payloadOf(json)
                : json;
    }

    /** Spares nearly every record the pattern. */
    private static boolean mayBeEnvelope(byte[] json) {
        return json.length < 3 || json[0] != '{' || json[1] != '"' || json[2] == 's' || json[2] == 'p';
    }

    private static byte @Nullable [] withoutHeader(byte[] value) {
        if (value.length == 0 || value[0] == '{') {
            return value;
        }
        if (Arrays.mismatch(value, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length) {
            return Arrays.copyOfRange(value, BYTE_ORDER_MARK.length, value.length);
        }
        if (value[0] >= 0 && value[0] < HEADER_BYTES.length) {
            for (int header : HEADER_BYTES[value[0]]) {
                if (header < value.length
                        && OBJECT.matcher(headOf(value, header)).lookingAt()) {
                    return Arrays.copyOfRange(value, header, value.length);
                }
            }
        }
        return BINARY.matcher(headOf(value, 0)).find() ? null : value;
    }

    /** Kafka Connect's envelope has just a schema and a payload, which is an object or its text. Anything else stays. */
    private static byte[] payloadOf(byte[] json) {
        byte[] payload = json;
        int fields = 0;
        try (JsonParser parser = EventJson.PARSERS.createParser(json)) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName(), fields++) {
                JsonToken token = parser.nextToken();
                int start = (int) parser.currentTokenLocation().getByteOffset();
                parser.skipChildren();
                if (name.equals("payload") && token == JsonToken.START_OBJECT) {
                    payload = Arrays.copyOfRange(
                            json, start, (int) parser.currentLocation().getByteOffset());
                } else if (name.equals("payload")
                        && token == JsonToken.VALUE_STRING
                        && UTF_8.newEncoder().canEncode(parser.getText())) {
                    payload = parser.getText().getBytes(UTF_8);
                } else if (!name.equals("schema")) {
                    return json;
                }
            }
            return fields == 2 && parser.nextToken() == null ? payload : json;
        } catch (IOException refusedLater) {
            return json;
        }
    }

    private static String headOf(byte[] value, int from) {
        return new String(value, from, Math.min(HEAD_BYTES, value.length - from), StandardCharsets.ISO_8859_1);
    }
}
