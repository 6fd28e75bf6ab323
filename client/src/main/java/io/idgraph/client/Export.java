package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A tenant's profiles at one position, readable once. A stream that breaks throws: it never just ends early. */
public final class Export implements AutoCloseable {
    /** Behind some proxies a stream that was cut off ends as a whole one does, so only its last line can tell. */
    static final Request REQUEST = Request.get("export").with("end", true);

    private static final byte[] END = "{\"end\":".getBytes(UTF_8);
    private static final byte[] ERROR = "{\"error\":".getBytes(UTF_8);

    private record Head(long asOf, String cursor) {}

    private final InputStream stream;
    private final ByteLines lines;
    private final byte[] firstLine;
    private final Head head;
    private byte @Nullable [] lineAhead;
    private long profilesRead;

    Export(InputStream stream) {
        this.stream = stream;
        this.lines = new ByteLines(stream);
        try {
            this.firstLine = readLine();
            this.head = Json.read(firstLine, Head.class);
        } catch (IdgraphException e) {
            close();
            throw e;
        }
    }

    public long asOf() {
        return head.asOf();
    }

    /** From which {@link Tenant#changes(String, java.time.Duration)} carries on. */
    public String cursor() {
        return head.cursor();
    }

    public void forEach(Consumer<Profile> action) {
        for (byte[] line = nextProfile(); line != null; line = nextProfile()) {
            action.accept(Json.read(line, Profile.class));
        }
    }

    /** Copies the export as JSON Lines: its position, and then its profiles. */
    public void transferTo(OutputStream out) throws IOException {
        OutputStream text = new BufferedOutputStream(out, 64 << 10);
        for (byte[] line = firstLine; line != null; line = nextProfile()) {
            text.write(line);
            text.write('\n');
        }
        text.flush();
    }

    @Override
    public void close() {
        Http.discard(stream);
    }

    /** Null at the end. The line before a failure may be unfinished, so a profile counts once another line follows. */
    private byte @Nullable [] nextProfile() {
        byte[] line = lineAhead == null ? readLine() : lineAhead;
        if (startsWith(line, END)) {
            long profiles = Json.read(line, JsonNode.class).path("profiles").asLong(-1);
            if (profiles != profilesRead) {
                throw IdgraphException.unreadable(new IOException(profilesRead + " of " + profiles + " profiles came"));
            }
            lineAhead = line;
            return null;
        }
        rejectError(line);
        lineAhead = readLine();
        if (startsWith(lineAhead, ERROR) && !Json.isOneObject(line)) {
            rejectError(lineAhead);
        }
        profilesRead++;
        return line;
    }

    /** A node that cannot finish an export says why in a last line. */
    private static void rejectError(byte[] line) {
        if (startsWith(line, ERROR)) {
            JsonNode error = Json.read(line, JsonNode.class);
            throw new IdgraphException(
                    IdgraphException.NO_ANSWER,
                    error.path("error").asText(),
                    error.path("message").asText(),
                    null);
        }
    }

    private byte[] readLine() {
        try {
            return lines.next();
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    private static boolean startsWith(byte[] line, byte[] start) {
        return Arrays.equals(line, 0, Math.min(line.length, start.length), start, 0, start.length);
    }
}
