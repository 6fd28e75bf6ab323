package io.idgraph.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.client.Change;
import io.idgraph.client.ChangePage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** The records of the sink's three topics, as docs/integrations.md describes them. Any thread. */
record SinkRecords(SinkSettings settings, String idOfMap) {
    /** In place of a cursor, for a tenant that must be exported. */
    static final String LOST = "";

    /** In the topic of positions. No tenant can have this name. */
    static final String OWNER_KEY = "#owner";

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final ThreadLocal<ObjectWriter> WRITERS = ThreadLocal.withInitial(ObjectWriter::new);
    private static final String START_OF_KEY = "{\"tenant\":\"";

    /** Well within Kafka's usual limit of a megabyte, even if a part has only the longest identifiers. */
    private static final int WHOLE_BYTES_MAX = 512 << 10;

    private static final int ITEMS_PER_PART = 250;

    private interface Fields {
        void write(JsonGenerator json) throws IOException;
    }

    /** The page's changes, what they do to the map, and the position after them. */
    List<ProducerRecord<byte[], byte[]>> of(String tenant, ChangePage page, EmailHashes hashes) {
        List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
        byte[] key = tenant.getBytes(UTF_8);
        for (Change change : page.changes()) {
            values(tenant, change).forEach(value -> records.add(new ProducerRecord<>(settings.topic(), key, value)));
            if (settings.mapTopic() != null) {
                Map<String, byte[]> valuesById = new HashMap<>(2);
                effectOnMap(change, hashes).forEach((identifier, id) -> {
                    byte[] value =
                            id == null ? null : valuesById.computeIfAbsent(id, _ -> mapValue(id, change.position()));
                    records.add(new ProducerRecord<>(settings.mapTopic(), mapKey(tenant, identifier), value));
                });
            }
        }
        records.add(position(tenant, page.cursor()));
        return records;
    }

    /** Each key's new profile ID, or null. A hash that is removed because its address has come gets no tombstone. */
    private static Map<String, @Nullable String> effectOnMap(Change change, EmailHashes hashes) {
        Map<String, @Nullable String> ids = new LinkedHashMap<>();
        change.removed().forEach(gone -> hashes.spellingsOf(gone).forEach(spelling -> ids.put(spelling, null)));
        change.moved().forEach((moved, id) -> hashes.spellingsOf(moved).forEach(spelling -> ids.put(spelling, id)));
        return ids;
    }

    static byte[] mapKey(String tenant, String identifier) {
        return object(json -> {
            json.writeStringField("tenant", tenant);
            json.writeStringField("identifier", identifier);
        });
    }

    static boolean isMapKey(byte[] key) {
        return new String(key, UTF_8).startsWith(START_OF_KEY);
    }

    /** A tenant's name needs no escapes. */
    static String tenantOf(byte[] mapKey) {
        int start = Math.min(START_OF_KEY.length(), mapKey.length);
        int end = start;
        while (end < mapKey.length && mapKey[end] != '\"') {
            end++;
        }
        return new String(mapKey, start, end - start, UTF_8);
    }

    ProducerRecord<byte[], byte[]> mapping(byte[] mapKey, String profileId, long position) {
        return new ProducerRecord<>(settings.mapTopic(), mapKey, mapValue(profileId, position));
    }

    private static byte[] mapValue(String profileId, long position) {
        return object(json -> {
            json.writeStringField("profile_id", profileId);
            json.writeNumberField("position", position);
        });
    }

    ProducerRecord<byte[], byte[]> tombstone(byte[] mapKey) {
        return new ProducerRecord<>(settings.mapTopic(), mapKey, null);
    }

    List<ProducerRecord<byte[], byte[]>> ofReset(String tenant, long position, String cursor) {
        return List.of(
                notice(tenant, "reset", json -> json.writeNumberField("position", position)), position(tenant, cursor));
    }

    List<ProducerRecord<byte[], byte[]>> ofDeletion(String tenant) {
        return List.of(
                notice(tenant, "deleted", _ -> {}),
                new ProducerRecord<>(settings.positionsTopic(), tenant.getBytes(UTF_8), null));
    }

    ProducerRecord<byte[], byte[]> position(String tenant, String cursor) {
        return new ProducerRecord<>(settings.positionsTopic(), tenant.getBytes(UTF_8), object(json -> {
            json.writeStringField("cursor", cursor);
            json.writeStringField("map", idOfMap);
            json.writeBooleanField("hashes", true);
        }));
    }

    /** A position says nothing of a map that was not kept up to it, or that lacks the hashes of emails. */
    String cursorOf(byte[] position) {
        try {
            JsonNode saved = JSON.readTree(position);
            return idOfMap.isEmpty()
                            || (saved.path("map").asText().equals(idOfMap)
                                    && saved.path("hashes").asBoolean())
                    ? saved.path("cursor").asText()
                    : LOST;
        } catch (IOException e) {
            return LOST;
        }
    }

    ProducerRecord<byte[], byte[]> owner(String text) {
        return new ProducerRecord<>(settings.positionsTopic(), OWNER_KEY.getBytes(UTF_8), text.getBytes(UTF_8));
    }

    private ProducerRecord<byte[], byte[]> notice(String tenant, String kind, Fields more) {
        return new ProducerRecord<>(settings.topic(), tenant.getBytes(UTF_8), object(json -> {
            json.writeStringField("tenant", tenant);
            json.writeStringField("kind", kind);
            more.write(json);
        }));
    }

    private static List<byte[]> values(String tenant, Change change) {
        byte[] whole = object(json -> write(json, tenant, change));
        if (whole.length <= WHOLE_BYTES_MAX) {
            return List.of(whole);
        }
        List<Change> parts = new ArrayList<>();
        deal(change, change.from(), parts, (part, id) -> part.from().add(id));
        deal(change, change.to(), parts, (part, id) -> part.to().add(id));
        deal(
                change,
                change.removed(),
                parts,
                (part, identifier) -> part.removed().add(identifier));
        deal(
                change,
                change.moved().entrySet(),
                parts,
                (part, moved) -> part.moved().put(moved.getKey(), moved.getValue()));
        deal(
                change,
                change.redirects().keySet(),
                parts,
                (part, id) -> part.redirects().put(id, change.redirects().get(id)));
        return IntStream.range(0, parts.size())
                .mapToObj(i -> object(json -> {
                    write(json, tenant, parts.get(i));
                    json.writeNumberField("part", i + 1);
                    json.writeNumberField("parts", parts.size());
                }))
                .toList();
    }

    private static <T> void deal(Change whole, Collection<T> items, List<Change> parts, BiConsumer<Change, T> add) {
        int dealt = 0;
        for (T item : items) {
            if (dealt == parts.size() * ITEMS_PER_PART) {
                parts.add(new Change(
                        whole.position(),
                        whole.kind(),
                        new ArrayList<>(),
                        new ArrayList<>(),
                        new LinkedHashMap<>(),
                        new ArrayList<>(),
                        new LinkedHashMap<>()));
            }
            add.accept(parts.get(dealt++ / ITEMS_PER_PART), item);
        }
    }

    private static void write(JsonGenerator json, String tenant, Change change) throws IOException {
        json.writeStringField("tenant", tenant);
        json.writeNumberField("position", change.position());
        json.writeStringField("kind", change.kind());
        write(json, "from", change.from());
        write(json, "to", change.to());
        write(json, "moved", change.moved());
        if (!change.removed().isEmpty()) {
            write(json, "removed", change.removed());
        }
        if (!change.redirects().isEmpty()) {
            write(json, "redirects", change.redirects());
        }
    }

    private static void write(JsonGenerator json, String name, List<String> items) throws IOException {
        json.writeFieldName(name);
        json.writeArray(items.toArray(String[]::new), 0, items.size());
    }

    private static void write(JsonGenerator json, String name, Map<String, ? extends @Nullable String> fields)
            throws IOException {
        json.writeObjectFieldStart(name);
        for (var field : fields.entrySet()) {
            json.writeStringField(field.getKey(), field.getValue());
        }
        json.writeEndObject();
    }

    private static byte[] object(Fields fields) {
        return WRITERS.get().write(fields);
    }

    /** To make a generator costs more than to write a record with it. */
    private static final class ObjectWriter {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private @Nullable JsonGenerator idle;

        byte[] write(Fields fields) {
            try {
                JsonGenerator json =
                        idle != null ? idle : JSON.createGenerator(bytes).setRootValueSeparator(null);
                // One that fails is left in the middle of an object.
                idle = null;
                bytes.reset();
                json.writeStartObject();
                fields.write(json);
                json.writeEndObject();
                json.flush();
                idle = json;
                return bytes.toByteArray();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
