package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import io.idgraph.client.EventJson;
import java.io.IOException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The part of a record that names its tenant. */
public sealed interface TenantSource {
    @Nullable
    String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event);

    /** Takes {@code field[:PATH]}, {@code header[:NAME]} or {@code topic[:PREFIX]}. */
    static TenantSource parse(String text) {
        String[] parts = text.split(":", 2);
        String name = parts.length == 2 ? parts[1] : "tenant";
        return switch (parts[0]) {
            case "field" -> new InField(JsonPointer.compile('/' + name.replace('.', '/')));
            case "header" -> new InHeader(name);
            case "topic" -> new InTopic(parts.length == 2 ? name : "");
            default -> throw new IllegalArgumentException("give field[:PATH], header[:NAME] or topic[:PREFIX]");
        };
    }

    record InField(JsonPointer path) implements TenantSource {
        @Override
        public @Nullable String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event) {
            try {
                return fieldOf(EventJson.PARSERS.createParser(event));
            } catch (IOException flaw) {
                return fieldOfGarbled(event);
            }
        }

        /** A tenant's name is ASCII, so nothing that was replaced can pass for one. */
        private @Nullable String fieldOfGarbled(byte[] event) {
            try {
                return fieldOf(EventJson.PARSERS.createParser(EventJson.structureOf(event)));
            } catch (IOException notJson) {
                return null;
            }
        }

        private @Nullable String fieldOf(JsonParser event) throws IOException {
            try (JsonParser field = new FilteringParserDelegate(
                    event, new JsonPointerBasedFilter(path), TokenFilter.Inclusion.ONLY_INCLUDE_ALL, false)) {
                JsonToken value = field.nextToken();
                return value == JsonToken.VALUE_STRING || value == JsonToken.VALUE_NUMBER_INT ? field.getText() : null;
            }
        }

        @Override
        public String toString() {
            return "the JSON field " + path.toString().substring(1).replace('/', '.');
        }
    }

    record InHeader(String name) implements TenantSource {
        @Override
        public @Nullable String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event) {
            Header header = record.headers().lastHeader(name);
            return header == null || header.value() == null ? null : new String(header.value(), UTF_8);
        }

        @Override
        public String toString() {
            return "the header " + name;
        }
    }

    record InTopic(String prefix) implements TenantSource {
        @Override
        public @Nullable String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event) {
            return record.topic().startsWith(prefix) ? record.topic().substring(prefix.length()) : null;
        }

        @Override
        public String toString() {
            return prefix.isEmpty() ? "the topic's name" : "the topic's name after " + prefix;
        }
    }
}
