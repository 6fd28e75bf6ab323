package io.idgraph.replication.log;

import java.io.IOException;

/** The disk gave back other bytes than were written, or none. Reading again will not help. */
public final class CorruptFileException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptFileException(String message) {
        super(message);
    }
}
