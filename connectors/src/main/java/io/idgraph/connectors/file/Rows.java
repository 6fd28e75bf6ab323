package io.idgraph.connectors.file;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of a file, without the empty ones. */
public interface Rows {
    /** Null at the end. */
    @Nullable
    Row next() throws IOException;

    /** From 0 to 1, or NaN if only the position in the file can tell. */
    default double fractionRead() {
        return Double.NaN;
    }

    default void close() throws IOException {}
}
