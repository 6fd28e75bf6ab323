package io.idgraph.graph.identifier;

/** Text that is not an identifier. The message never holds the text, so it is safe to log. */
public final class InvalidIdentifierException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final Flaw flaw;

    InvalidIdentifierException(Flaw flaw) {
        super(flaw.explanation());
        this.flaw = flaw;
    }

    public Flaw flaw() {
        return flaw;
    }
}
