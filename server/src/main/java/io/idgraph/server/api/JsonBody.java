package io.idgraph.server.api;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.idgraph.graph.identifier.Utf8;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.RequestBody;
import java.io.IOException;
import java.util.List;

/** Reads the small JSON objects that calls other than intake take. */
final class JsonBody {
    private static final int DEPTH_MAX = 16;
    /** A tree is far larger than its text, so its size is limited too. */
    private static final int TOKENS_MAX = 100_000;

    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(DEPTH_MAX)
                            .maxTokenCount(TOKENS_MAX)
                            .build())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonBody() {}

    /** Loads the classes that reading needs. */
    static void rehearse() {
        parse(new byte[] {'{', '}'}, 2);
    }

    /** An empty body is an empty object. A field that is not among those named is an error, since it may be a typo. */
    static JsonNode read(Call call, List<String> fields) {
        JsonNode body = read(call);
        if (!body.isObject() && !body.isMissingNode()) {
            throw HttpError.malformed("the body must be a JSON object");
        }
        for (var field : body.properties()) {
            if (!fields.contains(field.getKey())) {
                throw HttpError.malformed("unknown field " + field.getKey() + "; this call takes " + fields);
            }
        }
        return body;
    }

    static JsonNode read(Call call) {
        RequestBody bytes = call.request().body();
        return parse(bytes.array(), bytes.length());
    }

    static void require(boolean valid, String message) {
        if (!valid) {
            throw HttpError.malformed(message);
        }
    }

    private static JsonNode parse(byte[] body, int length) {
        // Jackson decodes overlong forms, so two different byte strings could name one identifier.
        require(Utf8.isValid(body, 0, length), "the body is not valid UTF-8");
        try {
            return MAPPER.readTree(body, 0, length);
        } catch (IOException e) {
            JsonLocation place = e instanceof JacksonException error ? error.getLocation() : null;
            throw HttpError.malformed(
                    place == null
                            ? "the body is not JSON, or is too deeply nested or too long"
                            : "malformed JSON at line " + place.getLineNr() + ", column " + place.getColumnNr());
        }
    }
}
