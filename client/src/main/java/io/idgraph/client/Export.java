package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A tenant's profiles at one position, readable once. A stream that breaks throws: it never just ends early. */
public final class Export implements AutoCloseable {
    /** Behind some proxies a stream that was cut off ends as a whole one does, so only its last line can tell. */
    static final Request REQUEST = Request.get("export").with("end", true);

    private static final String END = "{\"end\":";
    private static final String ERROR = "{\"error\":";

    private record Head(long asOf, String cursor) {}

    private final InputStream stream;
    private final BufferedReader lines;
    private final String firstLine;
    private final Head head;
    private @Nullable String lineAhead;
    private long profilesRead;

    Export(InputStream stream) {
        this.stream = stream;
        this.lines = new BufferedReader(new InputStreamReader(stream, UTF_8));
        try {
            this.firstLine = readLine();
            this.head = parse(firstLine, Head.class);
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
        for (String line = nextProfile(); line != null; line = nextProfile()) {
            action.accept(parse(line, Profile.class));
        }
    }

    /** Copies the export as JSON Lines: its position, and then its profiles. */
    public void transferTo(OutputStream out) throws IOException {
        Writer text = new BufferedWriter(new OutputStreamWriter(out, UTF_8));
        for (String line = firstLine; line != null; line = nextProfile()) {
            text.append(line).append('\n');
        }
        text.flush();
    }

    @Override
    public void close() {
        Http.discard(stream);
    }

    /** Null at the end. The line before a failure may be unfinished, so a profile counts once another line follows. */
    private @Nullable String nextProfile() {
        String line = lineAhead == null ? readLine() : lineAhead;
        if (line.startsWith(END)) {
            long profiles = parse(line, JsonNode.class).path("profiles").asLong(-1);
            if (profiles != profilesRead) {
                throw IdgraphException.unreadable(new IOException(profilesRead + " of " + profiles + " profiles came"));
            }
            lineAhead = line;
            return null;
        }
        rejectError(line);
        lineAhead = readLine();
        if (lineAhead.startsWith(ERROR) && !Json.isOneObject(line.getBytes(UTF_8))) {
            rejectError(lineAhead);
        }
        profilesRead++;
        return line;
    }

    /** A node that cannot finish an export says why in a last line. */
    private static void rejectError(String line) {
        if (line.startsWith(ERROR)) {
            JsonNode error = parse(line, JsonNode.class);
            throw new IdgraphException(
                    IdgraphException.NO_ANSWER,
                    error.path("error").asText(),
                    error.path("message").asText(),
                    null);
        }
    }

    private String readLine() {
        try {
            String line = lines.readLine();
            if (line == null) {
                throw new EOFException("the export has no last line");
            }
            return line;
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    private static <T> T parse(String line, Class<T> type) {
        return Json.read(line.getBytes(UTF_8), type);
    }
}
