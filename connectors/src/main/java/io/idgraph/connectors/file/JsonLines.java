package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.EventFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One event on each line. Their identifiers are repaired, and the cluster judges the rest. */
public final class JsonLines implements Rows {
    private final TextFile file;
    private final EventFormat format;
    private long line;

    public JsonLines(TextFile file, EventFormat format) throws IOException {
        this.format = format;
        this.file = file;
        if (file.head().stripLeading().startsWith("[")) {
            throw new BadFileException(1, "this is a JSON array; write one event on each line, as jq -c '.[]' does");
        }
    }

    @Override
    public @Nullable Row next() throws IOException {
        String text;
        do {
            file.rowStarts(++line);
            text = file.reader().readLine();
            if (text == null) {
                return null;
            }
        } while (text.isBlank());
        return TextFile.isGarbled(text)
                ? new Row.Unusable(line, TextFile.WRONG_ENCODING)
                : new Row.Json(line, JsonEvents.repaired(text, format).getBytes(UTF_8));
    }
}
