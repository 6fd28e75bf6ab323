package io.idgraph.backup.snapshot;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.HistoryMark;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a snapshot's parts. It is written last, so a snapshot that has one is whole.
 *
 * @param slices one for each shard of the head's placement, in that order
 * @param followsAnother whether the folder is known to have had an earlier one. Since the second cluster level
 * @param mark null before the fourth level
 */
public record SnapshotManifest(
        SnapshotId id,
        String name,
        TenantLineage lineage,
        long seed,
        SnapshotHead head,
        SnapshotPart home,
        List<SnapshotPart> slices,
        LogExtent logBefore,
        boolean followsAnother,
        @Nullable HistoryMark mark) {

    /** Also stands for the formats of the records and the home, which are those of a shard's checkpoint. */
    private static final int FORMAT = 5;

    public static CompletableFuture<SnapshotManifest> fetch(Archive archive, SavedSnapshot saved) {
        return archive.get(ArchivePaths.manifest(saved)).thenApply(SnapshotManifest::read);
    }

    public static SnapshotManifest read(ByteReader in) {
        in.requireVersion("a snapshot", FORMAT);
        return new SnapshotManifest(
                SnapshotId.read(in),
                in.string(),
                TenantLineage.read(in),
                in.i64(),
                SnapshotHead.read(in),
                SnapshotPart.read(in),
                in.list(SnapshotPart::read),
                LogExtent.read(in),
                in.hasMore() && in.bool(),
                in.hasMore() ? HistoryMark.read(in) : null);
    }

    /** Nothing may follow it. */
    public ByteWriter writeTo(ByteWriter out) {
        out.u8(FORMAT).add(id::writeTo).string(name).add(lineage::writeTo).i64(seed);
        out.add(head::writeTo)
                .add(home::writeTo)
                .list(slices, SnapshotPart::writeTo)
                .add(logBefore::writeTo);
        if (mark != null) {
            return mark.writeTo(out.bool(followsAnother));
        }
        return followsAnother ? out.bool(true) : out;
    }

    public long position() {
        return head.position();
    }

    public SavedSnapshot saved() {
        return new SavedSnapshot(id, position());
    }

    /** The full names, without the manifest's. */
    public List<String> objects() {
        return parts().flatMap(part -> part.objectsIn(id).stream())
                .map(SnapshotObject::name)
                .toList();
    }

    /** In the archive. */
    public long bytes() {
        return parts().mapToLong(SnapshotPart::bytes).sum();
    }

    /** What one replica of the tenant took. */
    public long memoryBytes() {
        return parts().mapToLong(SnapshotPart::memoryBytes).sum();
    }

    private Stream<SnapshotPart> parts() {
        return Stream.concat(Stream.of(home), slices.stream());
    }
}
