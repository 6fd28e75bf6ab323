package io.idgraph.graph.query;

/** A read asked for more than one answer may list. The message is meant for the user. */
public final class AnswerTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AnswerTooLargeException() {
        this("the answer would list more than " + ProfileResponder.MEMBERS_LISTED_MAX + " members or "
                + (ProfileResponder.BYTES_LISTED_MAX >> 20) + " MiB; ask for fewer identifiers at a time, or export");
    }

    AnswerTooLargeException(String message) {
        super(message);
    }
}
