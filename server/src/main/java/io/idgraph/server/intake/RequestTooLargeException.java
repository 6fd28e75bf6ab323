package io.idgraph.server.intake;

/** A request whose events are too many or too large. */
public final class RequestTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RequestTooLargeException(String message) {
        super(message, null, false, false);
    }
}
