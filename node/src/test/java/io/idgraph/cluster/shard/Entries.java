package io.idgraph.cluster.shard;

import io.idgraph.wire.ByteWriter;
import java.util.stream.Stream;

/** Entries of a shard's log, for tests that propose their own. */
public final class Entries {
    private Entries() {}

    public static byte[] of(Command... commands) {
        var entry = new ByteWriter().u8(Command.FORMAT_VERSION);
        Stream.of(commands).forEach(command -> command.writeTo(entry));
        return entry.toBytes();
    }
}
