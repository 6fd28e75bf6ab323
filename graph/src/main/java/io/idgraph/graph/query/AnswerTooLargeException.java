package io.idgraph.graph.query;

/** A read asked for more members than one answer may list. The message is meant for the user. */
public final class AnswerTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AnswerTooLargeException() {
        super("the answer would list more than " + ProfileResponder.MEMBERS_LISTED_MAX
                + " members; ask for fewer identifiers at a time");
    }
}
