package io.idgraph.wire;

/** Bytes that are not what their format says: cut short, out of range or of an unknown kind. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message);
    }
}
