package io.idgraph.connectors.file;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a file, without the empty ones. */
public interface Rows {
    /** Null at the end. */
    @Nullable
    Row next() throws IOException;

    /** For a check before the import, which will stop at a break in the file too, and say why. */
    default void forEachLinkBeforeAnyBreak(Consumer<Row.Link> action) throws IOException {
        try {
            for (Row row = next(); row != null; row = next()) {
                if (row instanceof Row.Link link) {
                    action.accept(link);
                }
            }
        } catch (BadFileException reportedLater) {
            // No row after it will be sent.
        }
    }
}
