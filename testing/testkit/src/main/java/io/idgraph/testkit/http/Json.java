package io.idgraph.testkit.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes request bodies, and parses JSON text. */
public final class Json {
    /** A record of calls has a whole export in one string. */
    private static final ObjectMapper MAPPER = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build());

    private Json() {}

    public static byte[] bytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static JsonNode parse(byte[] json) {
        try {
            return MAPPER.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For answers that come too fast to build a tree of each. */
    public static JsonParser tokens(byte[] json) throws IOException {
        return MAPPER.createParser(json);
    }

    static long firstNumber(byte[] json, String field) {
        try (JsonParser parser = MAPPER.createParser(json)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.VALUE_NUMBER_INT && field.equals(parser.currentName())) {
                    return parser.getLongValue();
                }
            }
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T> List<T> parseLines(byte[] jsonLines, Function<JsonNode, T> convert) {
        try (MappingIterator<JsonNode> lines = MAPPER.readerFor(JsonNode.class).readValues(jsonLines)) {
            var values = new ArrayList<T>();
            while (lines.hasNextValue()) {
                values.add(convert.apply(lines.nextValue()));
            }
            return values;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** JSON Lines. */
    public static byte[] events(List<Event> events) {
        return events(null, events);
    }

    /** Each line names the tenant, if one is given. */
    public static byte[] events(@Nullable String tenant, List<Event> events) {
        var out = new ByteArrayOutputStream();
        for (Event event : events) {
            ObjectNode line =
                    MAPPER.createObjectNode().put("op", event.op().name().toLowerCase(Locale.ROOT));
            if (tenant != null) {
                line.put("tenant", tenant);
            }
            if (event.id() != null) {
                line.put("id", event.id());
            }
            if (event.ts() != Event.NO_TS) {
                line.put("ts", event.ts());
            }
            if (event.confirmed()) {
                line.put("confirmed", true);
            }
            out.writeBytes(bytes(line.putPOJO("identifiers", event.identifiers())));
            out.write('\n');
        }
        return out.toByteArray();
    }

    static byte[] policy(Policy policy, int partitions) {
        ObjectNode body = MAPPER.createObjectNode()
                .put("max_profile_size", policy.maxProfileSize())
                .putPOJO("weak_types", policy.weakTypes())
                .put("auto_repair", policy.autoRepair())
                .put("partitions", partitions);
        if (!policy.equals(Policy.DEFAULT)) { // So that earlier releases can be measured under the default.
            body.put("confirm_emails", policy.confirmEmails());
            body.put("weak_joins", policy.weakJoins().name().toLowerCase(Locale.ROOT));
        }
        if (!policy.aliasTypes().isEmpty()) {
            body.putPOJO("alias_types", policy.aliasTypes());
        }
        // A limit that goes unmentioned would stay.
        ObjectNode limits = body.putObject("limits");
        Policy.DEFAULT.limits().keySet().forEach(limits::putNull);
        policy.limits().forEach(limits::put);
        return bytes(body);
    }

    static byte[] lookup(List<String> identifiers, boolean members, long atLeast) {
        var body = new LinkedHashMap<String, Object>();
        body.put("identifiers", identifiers);
        if (members) {
            body.put("members", true);
        }
        if (atLeast != Read.LATEST) {
            body.put("at_least", atLeast);
        }
        return bytes(body);
    }
}
