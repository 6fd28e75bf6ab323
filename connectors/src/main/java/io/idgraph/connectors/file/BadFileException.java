package io.idgraph.connectors.file;

import java.io.IOException;

/** A file that cannot be read any further without guessing. The message names the line and the fix. */
public final class BadFileException extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean spoilsAll;

    BadFileException(long line, String problem) {
        this("line " + line + ": " + problem);
    }

    BadFileException(String message) {
        this(message, false);
    }

    private BadFileException(String message, boolean spoilsAll) {
        super(message);
        this.spoilsAll = spoilsAll;
    }

    static BadFileException spoilingAll(long line, String problem) {
        return new BadFileException("line " + line + ": " + problem, true);
    }

    /** Whether the rows above the fault must not be sent either. */
    boolean spoilsAll() {
        return spoilsAll;
    }

    /** Names the part too, if it is one of a folder's. */
    BadFileException in(String part) {
        return part.isEmpty() ? this : new BadFileException(part + ", " + getMessage(), spoilsAll);
    }
}
