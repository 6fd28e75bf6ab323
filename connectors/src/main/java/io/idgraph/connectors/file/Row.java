package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import io.idgraph.client.Result;

/** What one row of a file holds, and the line on which it starts. */
public sealed interface Row {
    long line();

    record Link(long line, Event event) implements Row {}

    record Json(long line, byte[] event) implements Row {}

    record Unusable(long line, String reason) implements Row {
        public Result result() {
            return Result.refused("bad_row", reason);
        }
    }
}
