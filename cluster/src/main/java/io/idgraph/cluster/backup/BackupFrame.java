package io.idgraph.cluster.backup;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.LittleEndian;

/**
 * The unit of a backup file, which docs/backups.md describes. Each can be checked by itself, so a restore needs
 * only one at a time.
 *
 * @param backup a random number that all frames of one backup share
 * @param number counts the frames of one kind, from 1
 */
record BackupFrame(Kind kind, long backup, int number, ByteReader content) {
    static final int BYTES_AROUND_CONTENT = Integer.BYTES + 1 + Long.BYTES + Integer.BYTES + Integer.BYTES;

    /** In the order of the file. The ordinal is stored. */
    enum Kind {
        HEAD,
        HOME,
        RECORDS,
        END
    }

    /** Takes all of the reader. */
    static BackupFrame read(ByteReader in) {
        int start = in.position();
        int checked = in.remaining() - Integer.BYTES;
        int length = in.remaining() - BYTES_AROUND_CONTENT;
        if (length < 0
                || in.i32() != length
                || Checksum.of(in.array(), start, checked) != LittleEndian.getInt(in.array(), start + checked)) {
            throw damaged("a frame is cut short, or fails its checksum");
        }
        return new BackupFrame(
                in.constant(Kind.values()), in.i64(), in.i32(), new ByteReader(in.array(), in.position(), length));
    }

    static ServiceException damaged(String how) {
        return new ServiceException(Failure.INVALID, "the backup is damaged: " + how);
    }

    ByteWriter writeTo(ByteWriter out) {
        int start = out.size();
        out.reserve(BYTES_AROUND_CONTENT + content.remaining());
        out.i32(content.remaining()).constant(kind).i64(backup).i32(number);
        out.raw(content.array(), content.position(), content.remaining());
        return out.i32(Checksum.of(out.array(), start, out.size() - start));
    }
}
