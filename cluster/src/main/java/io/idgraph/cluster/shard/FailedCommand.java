package io.idgraph.cluster.shard;

import io.idgraph.wire.ByteWriter;
import java.util.Arrays;

/** A committed command that threw on this node. It is known by its bytes, which are the same after a reload. */
record FailedCommand(byte[] bytes, String cause) {
    static FailedCommand of(Command command, RuntimeException thrown) {
        return new FailedCommand(
                bytesOf(command),
                "a committed entry fails with " + thrown.getClass().getSimpleName());
    }

    boolean is(Command command) {
        return command.byteSize() == bytes.length && Arrays.equals(bytesOf(command), bytes);
    }

    private static byte[] bytesOf(Command command) {
        return new ByteWriter(command.byteSize()).add(command::writeTo).toBytes();
    }
}
