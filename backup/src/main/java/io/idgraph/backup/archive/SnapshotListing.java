package io.idgraph.backup.archive;

import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What lies in one tenant's folder.
 *
 * @param saved by rising position
 * @param unfinished parts without a manifest: of snapshots that are under way, have failed or are being pruned
 */
public record SnapshotListing(List<SavedSnapshot> saved, List<SnapshotId> unfinished) {
    static SnapshotListing of(long cluster, long lineage, List<String> children) {
        List<SavedSnapshot> saved = new ArrayList<>();
        List<SnapshotId> unfinished = new ArrayList<>();
        for (String child : children) {
            int dot = child.indexOf('.');
            if (child.endsWith("/")) {
                SnapshotId.parse(cluster, lineage, child.substring(0, child.length() - 1))
                        .ifPresent(unfinished::add);
            } else if (dot > 0) {
                for (long position : ArchivePaths.numbersAmong(List.of(child.substring(dot + 1)))) {
                    SnapshotId.parse(cluster, lineage, child.substring(0, dot))
                            .ifPresent(id -> saved.add(new SavedSnapshot(id, position)));
                }
            }
        }
        saved.forEach(snapshot -> unfinished.remove(snapshot.id()));
        saved.sort(Comparator.comparingLong(SavedSnapshot::position));
        return new SnapshotListing(saved, unfinished);
    }
}
