package io.idgraph.backup.logarchive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Fence;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.wire.ByteWriter;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces expired log objects with ones that have only the records of a few tenants, which still need them. Those keep
 * their dates and numbers, and their nonce stands for the tenants.
 */
public record Thinning(Archive archive, Set<Long> lineages, Fence fence) {
    /** Gives whether the object now has no other tenant's records. One that cannot be read stays. */
    public CompletableFuture<Boolean> apply(LogObjectName name) {
        var thinned =
                new LogObjectName(name.cluster(), name.shard(), name.millis(), name.sequence(), lineages.hashCode());
        if (thinned.equals(name)) {
            return completedFuture(true);
        }
        return Archive.flawIn(archive.get(name.text())
                        .thenCompose(content -> archive.create(
                                thinned.text(), thin(LogObject.read(content)).encode(), fence))
                        // An interrupted pass may have made it from another copy.
                        .thenCompose(isOurs -> isOurs ? completedFuture(null) : archive.get(thinned.text()))
                        .thenCompose(_ -> archive.delete(name.text())))
                .thenApply(Optional::isEmpty);
    }

    private LogObject thin(LogObject whole) {
        Map<Integer, LogObject.Owner> owners = new TreeMap<>(whole.tenants());
        owners.values().removeIf(owner -> !lineages.contains(owner.lineage()));
        var records = new ByteWriter();
        while (!owners.isEmpty() && whole.records().hasMore()) {
            var record = HistoryRecord.read(whole.records());
            if (owners.containsKey(record.tenant())) {
                record.writeTo(records);
            }
        }
        return new LogObject(owners, whole.mark(), records.reader());
    }
}
