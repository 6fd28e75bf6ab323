package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import io.idgraph.client.Result;
import java.util.List;

/** What one row of a file holds, and the line on which it starts. */
public sealed interface Row {
    long line();

    /** As {@code type:value}, for the checks before an import. */
    List<String> identifiers();

    record Link(long line, Event event) implements Row {
        @Override
        public List<String> identifiers() {
            return event.identifiers();
        }
    }

    record Json(long line, byte[] event, List<String> identifiers) implements Row {}

    record Unusable(long line, String reason) implements Row {
        @Override
        public List<String> identifiers() {
            return List.of();
        }

        public Result result() {
            return Result.refused("bad_row", reason);
        }
    }
}
