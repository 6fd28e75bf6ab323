package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Consumer;

/** A tenant's profiles at one position, readable once. A stream that breaks throws: it never just ends early. */
public final class Export implements AutoCloseable {
    private record Head(long asOf) {}

    private final InputStream stream;
    private final byte[] firstLine;
    private final long asOf;

    Export(InputStream stream) {
        this.stream = stream;
        try {
            ByteArrayOutputStream line = new ByteArrayOutputStream();
            for (int b = stream.read(); b >= 0; b = b == '\n' ? -1 : stream.read()) {
                line.write(b);
            }
            this.firstLine = line.toByteArray();
            this.asOf = Json.MAPPER.readValue(firstLine, Head.class).asOf();
        } catch (IOException e) {
            close();
            throw IdgraphException.unreadable(e);
        }
    }

    public long asOf() {
        return asOf;
    }

    public void forEach(Consumer<Profile> action) {
        try (MappingIterator<JsonNode> lines =
                Json.MAPPER.readerFor(JsonNode.class).readValues(stream)) {
            while (lines.hasNextValue()) {
                action.accept(profileOf(lines.nextValue()));
            }
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    /** Copies the export as JSON Lines, from its first line on. */
    public void transferTo(OutputStream out) throws IOException {
        out.write(firstLine);
        stream.transferTo(out);
    }

    @Override
    public void close() {
        try {
            stream.close();
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    /** A node that cannot finish an export says why in a last line. */
    private static Profile profileOf(JsonNode line) throws IOException {
        if (line.has("error")) {
            throw new IdgraphException(
                    IdgraphException.NO_ANSWER,
                    line.path("error").asText(),
                    line.path("message").asText(),
                    null);
        }
        return Json.MAPPER.treeToValue(line, Profile.class);
    }
}
