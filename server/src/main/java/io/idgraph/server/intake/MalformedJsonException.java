package io.idgraph.server.intake;

/** A syntax error. The message gives a place and never the text, which may hold identifiers. */
public final class MalformedJsonException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MalformedJsonException(String message) {
        super(message, null, false, false);
    }
}
