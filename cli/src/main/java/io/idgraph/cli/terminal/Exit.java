package io.idgraph.cli.terminal;

/** Exit codes. */
public final class Exit {
    public static final int OK = 0;
    public static final int FAILED = 1;
    public static final int USAGE = 2;

    /** The command ran to its end, and at least one event was refused. */
    public static final int REFUSED = 3;

    private Exit() {}
}
