package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import io.idgraph.client.Result;
import io.idgraph.graph.identifier.Flaw;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one row of a file holds, and the line on which it starts. */
public sealed interface Row {
    long line();

    /**
     * A row of identifiers.
     *
     * @param unread identifiers that may be a stranger's, and are not in the event
     * @param office unless null, how the event is to be taken apart
     */
    record Link(
            long line,
            Event event,
            List<String> unread,
            @Nullable OfficeRow office) implements Row {
        /** What to report, given what became of the event. */
        public Result result(Result ofEvent) {
            return ignoring(unread, ofEvent);
        }

        static Result ignoring(List<String> unread, Result ofEvent) {
            if (unread.isEmpty()) {
                return ofEvent;
            }
            Stream<Result.Ignored> own = unread.stream().map(value -> new Result.Ignored(value, Flaw.NOT_READ.code()));
            return new Result(
                    ofEvent.status(),
                    ofEvent.position(),
                    ofEvent.reason(),
                    ofEvent.message(),
                    ofEvent.held(),
                    Stream.concat(ofEvent.ignored().stream(), own).toList(),
                    ofEvent.stillConnected());
        }
    }

    record Json(long line, byte[] event) implements Row {}

    record Unusable(long line, String reason) implements Row {
        public Result result() {
            return Result.refused("bad_row", reason);
        }
    }
}
