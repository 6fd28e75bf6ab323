package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One event on each line. The cluster judges what is in them. */
public final class JsonLines implements Rows {
    private final TextFile file;
    private long line;

    public JsonLines(TextFile file) throws IOException {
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
                : new Row.Json(line, text.getBytes(UTF_8));
    }
}
