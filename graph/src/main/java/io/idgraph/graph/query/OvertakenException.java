package io.idgraph.graph.query;

/** The slices answered from different prefixes of the log. Ask again, from a newer position. */
public final class OvertakenException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OvertakenException() {
        super("the read was overtaken by a write", null, false, false);
    }
}
