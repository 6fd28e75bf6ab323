package io.idgraph.connectors.file;

import java.io.IOException;

/** A file that cannot be read any further without guessing. The message names the line and the fix. */
public final class BadFileException extends IOException {
    private static final long serialVersionUID = 1;

    BadFileException(long line, String problem) {
        super("line " + line + ": " + problem);
    }

    BadFileException(String message) {
        super(message);
    }

    /** Names the part too, if it is one of a folder's. */
    BadFileException in(String part) {
        return part.isEmpty() ? this : new BadFileException(part + ", " + getMessage());
    }
}
