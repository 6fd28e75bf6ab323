package io.idgraph.cli.operations;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;

/** Until it is closed, drops what this thread logs, and the threads that it starts. */
final class MutedLog implements AutoCloseable {
    private final InheritableThreadLocal<Boolean> muted = new InheritableThreadLocal<>();
    private final PrintStream real = System.err;

    MutedLog() {
        muted.set(true);
        var filter = new FilterOutputStream(real) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                if (muted.get() == null) {
                    out.write(bytes, offset, length);
                }
            }
        };
        System.setErr(new PrintStream(filter, true, real.charset()));
    }

    @Override
    public void close() {
        System.setErr(real);
    }
}
