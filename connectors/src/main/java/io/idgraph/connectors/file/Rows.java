package io.idgraph.connectors.file;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of a file, without the empty ones. */
public interface Rows {
    /** Null at the end. */
    @Nullable
    Row next() throws IOException;
}
