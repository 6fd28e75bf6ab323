package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;

/**
 * A page of a tenant's changes or log as JSON Lines, for a program that passes them on unread.
 *
 * @param end the cursor after it, or else the position of its last entry
 */
public record PageOfLines(String lines, int count, String end) {
    /** A change's field names are identifiers, each seen once. */
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    static PageOfLines of(byte[] answer, String field) {
        char[] text = new String(answer, UTF_8).toCharArray();
        StringBuilder lines = new StringBuilder(text.length);
        int count = 0;
        int lastLine = 0;
        String cursor = null;
        try (JsonParser json = PARSERS.createParser(text)) {
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw new IOException("a page is an object");
            }
            for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
                JsonToken value = json.nextToken();
                if (name.equals(field) && value == JsonToken.START_ARRAY) {
                    for (; json.nextToken() != JsonToken.END_ARRAY; count++) {
                        lastLine = lines.length();
                        copyEntry(json, text, lines);
                    }
                } else if (name.equals("cursor") && value == JsonToken.VALUE_STRING) {
                    cursor = json.getText();
                } else {
                    json.skipChildren();
                }
            }
            String end = cursor != null
                    ? cursor
                    : Json.MAPPER
                            .readTree(lines.substring(lastLine))
                            .path("position")
                            .asText();
            return new PageOfLines(lines.toString(), count, end);
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    /** A node writes no line breaks within a page. */
    private static void copyEntry(JsonParser json, char[] text, StringBuilder lines) throws IOException {
        int start = (int) json.currentTokenLocation().getCharOffset();
        int end = (int) json.skipChildren().currentLocation().getCharOffset();
        lines.append(text, start, end - start).append('\n');
    }
}
