package io.idgraph.connectors.file;

import io.idgraph.client.EventFormat;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One event on each line. Their identifiers are repaired, and the cluster judges the rest. */
public final class JsonLines implements Rows {
    private final TextFile file;
    private final JsonEvents events;
    private final Runnable ifEntryIsSkipped;
    private long line;

    JsonLines(TextFile file, EventFormat format, Target target) throws IOException {
        this(file, format, Routing.allTo(target), Set.of(), () -> {});
    }

    /** @param ignored fields that seem to name a tenant or a brand, but do not */
    JsonLines(TextFile file, EventFormat format, Routing routing, Set<String> ignored, Runnable ifEntryIsSkipped)
            throws IOException {
        if (!ignored.stream().allMatch(JsonEvents::mayNameBrand)) {
            throw new IOException("the file is JSON, which has no columns to choose");
        }
        this.events = new JsonEvents(format, routing, ignored);
        this.file = file;
        this.ifEntryIsSkipped = ifEntryIsSkipped;
        if (file.head().stripLeading().startsWith("[")) {
            throw new BadFileException(1, "this is a JSON array; write one event on each line, as jq -c '.[]' does");
        }
    }

    @Override
    public @Nullable Row next() throws IOException {
        while (true) {
            file.rowStarts(++line);
            String text = file.reader().readLine();
            if (text == null) {
                return null;
            }
            if (text.isBlank() || TextFile.isComment(text)) {
                continue;
            }
            Row row = TextFile.isUndecodable(text)
                    ? new Row.Unusable(line, TextFile.WRONG_ENCODING)
                    : events.toRow(line, text);
            if (row != null) {
                return row;
            }
            ifEntryIsSkipped.run();
        }
    }
}
