package io.idgraph.backup.snapshot;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one node has uploaded of a snapshot: the home, or one slice.
 *
 * @param id is in the names of its objects, of which there is at least one
 * @param bytes of those objects
 * @param memoryBytes what it took on that node
 */
public record SnapshotPart(long id, int objects, long bytes, long memoryBytes) {
    static SnapshotPart read(ByteReader in) {
        return new SnapshotPart(in.i64(), in.smallVarint(), in.varint(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.i64(id).varint(objects).varint(bytes).varint(memoryBytes);
    }

    static String objectName(SnapshotId snapshot, long part, int number) {
        return ArchivePaths.parts(snapshot) + ArchivePaths.number(part) + "-" + number;
    }

    List<SnapshotObject> objectsIn(SnapshotId snapshot) {
        return IntStream.range(0, objects)
                .mapToObj(number -> new SnapshotObject(objectName(snapshot, id, number), bytes / objects))
                .toList();
    }
}
