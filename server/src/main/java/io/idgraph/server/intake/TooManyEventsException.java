package io.idgraph.server.intake;

/** A request with more events than one may have. */
public final class TooManyEventsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooManyEventsException(int limit) {
        super("a request has at most " + limit + " events", null, false, false);
    }
}
