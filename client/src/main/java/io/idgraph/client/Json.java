package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** The API's JSON conventions. Unknown fields and statuses are tolerated, so that an old client can talk to a newer cluster. */
final class Json {
    private static final JsonSetter.Value ABSENT_IS_EMPTY = JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);

    /** A change's field names are identifiers: millions of them, each seen once, and chosen by others. */
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();

    private static final JsonFactory WITHOUT_NAMES = PARSERS.rebuild()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    static final ObjectMapper MAPPER = JsonMapper.builder(PARSERS)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .withConfigOverride(List.class, lists -> lists.setSetterInfo(ABSENT_IS_EMPTY))
            .withConfigOverride(Map.class, maps -> maps.setSetterInfo(ABSENT_IS_EMPTY))
            .build();

    private Json() {}

    static byte[] write(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T> T read(byte[] json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    /** For a long answer whose field names seldom repeat. The parser's table of names would cost as much as all the rest. */
    static <T> T readWithManyNames(byte[] json, Class<T> type) {
        try (JsonParser parser = WITHOUT_NAMES.createParser(new String(json, UTF_8))) {
            return MAPPER.readValue(parser, type);
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    static <T> T read(JsonNode json, Class<T> type) {
        try {
            return MAPPER.treeToValue(json, type);
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    /** Whether the bytes are exactly one JSON object in UTF-8. */
    static boolean isOneObject(byte[] json) {
        return isOneObject(json, PARSERS);
    }

    static boolean isOneObject(byte[] json, JsonFactory parsers) {
        // Jackson would also accept UTF-16, UTF-32 and a byte-order mark, none of which can be a line of a request.
        if (json.length < 2 || json[0] <= 0 || json[1] == 0) {
            return false;
        }
        try (JsonParser parser = parsers.createParser(json)) {
            return hasOneObject(parser);
        } catch (IOException e) {
            return false;
        }
    }

    static boolean isOneObject(String json, JsonFactory parsers) {
        try (JsonParser parser = parsers.createParser(json)) {
            return hasOneObject(parser);
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean hasOneObject(JsonParser parser) throws IOException {
        return parser.nextToken() == JsonToken.START_OBJECT
                && parser.skipChildren().nextToken() == null;
    }
}
