package io.idgraph.backup.archive;

import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Says whose history an object is of, should unmarked clones write to the same folder.
 *
 * @param version that of the writer's catalog
 * @param landing the version at which that catalog's last leap arrived
 */
public record HistoryMark(long version, long landing) {
    /** Null at a level whose objects have none. */
    public static @Nullable HistoryMark of(Directory directory) {
        return Feature.HISTORY_MARKS.isOnAt(directory.level())
                ? new HistoryMark(
                        directory.version(),
                        directory.backups().skippedVersions().lastLanding())
                : null;
    }

    public static HistoryMark read(ByteReader in) {
        return new HistoryMark(in.varint(), in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(version).varint(landing);
    }
}
