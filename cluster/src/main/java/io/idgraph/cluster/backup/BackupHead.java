package io.idgraph.cluster.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;

/**
 * The start of a backup file.
 *
 * @param aboutBytes a guess at the file's size, for showing progress
 * @param partitions what the tenant's policy asks for
 * @param shards how many it had, which may be more
 */
record BackupHead(
        long id,
        long position,
        long identifiers,
        long createdMillis,
        long aboutBytes,
        long seed,
        int partitions,
        int shards) {
    private static final byte[] MAGIC = "idgraph backup\n".getBytes(US_ASCII);
    private static final int FORMAT_VERSION = 1;

    static BackupHead read(ByteReader in) {
        if (in.remaining() <= MAGIC.length || !Arrays.equals(in.raw(MAGIC.length), MAGIC)) {
            throw new ServiceException(Failure.INVALID, "this is not an idgraph backup");
        }
        requireKnown(in.u8(), FORMAT_VERSION);
        var frame = BackupFrame.read(in);
        if (frame.kind() != BackupFrame.Kind.HEAD) {
            throw BackupFrame.damaged("it has no head");
        }
        ByteReader head = frame.content();
        var read = new BackupHead(
                frame.backup(), head.i64(), head.i64(), head.i64(), head.i64(), head.i64(), head.i32(), head.i32());
        requireKnown(head.u8(), Shard.FORMAT_VERSION);
        return read;
    }

    ByteWriter writeTo(ByteWriter out) {
        var head = new ByteWriter()
                .i64(position)
                .i64(identifiers)
                .i64(createdMillis)
                .i64(aboutBytes);
        head.i64(seed).i32(partitions).i32(shards).u8(Shard.FORMAT_VERSION);
        return new BackupFrame(BackupFrame.Kind.HEAD, id, 1, head.reader())
                .writeTo(out.raw(MAGIC).u8(FORMAT_VERSION));
    }

    private static void requireKnown(int version, int newest) {
        if (version < 1 || version > newest) {
            throw new ServiceException(Failure.INVALID, "the backup is damaged, or was written by a newer release");
        }
    }
}
