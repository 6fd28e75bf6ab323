package io.idgraph.backup.snapshot;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.HistoryMark;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.backup.snapshot.SnapshotMessages.UploadSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Takes a tenant's snapshot from any node. The records go from the nodes that hold them straight to the archive. */
public record SnapshotTaker(LeaderContext context, Archives archives) {
    private static final long PATIENCE_MILLIS = 10_000;

    /** By then the other parts' nodes have noticed that nobody asks. */
    private static final long UPLOADS_END_MILLIS = 20_000;

    /** One attempt. It fails once a part's node is lost or the archive stops taking objects, and leaves no manifest. */
    public CompletableFuture<SnapshotManifest> take(
            TenantEntry tenant, String url, SnapshotId id, LogExtent logBefore, boolean followsAnother) {
        var patience = new Patience(context.loop(), PATIENCE_MILLIS);
        return patience.with(() -> open(tenant))
                .thenCompose(opened -> upload(tenant, url, id, logBefore, followsAnother, opened))
                .thenCompose(manifest -> patience.with(() -> archives.open(url)
                                .put(ArchivePaths.manifest(manifest.saved()), manifest.writeTo(new ByteWriter())))
                        .thenApply(_ -> manifest));
    }

    private CompletableFuture<ByteReader> open(TenantEntry tenant) {
        int home = Objects.requireNonNullElse(context.directory().cachedTenant(tenant.id()), tenant)
                .home();
        return context.groups()
                .toLeader(home, Method.OPEN_SNAPSHOT, new Address(home, tenant.id()).request(), context.deadline())
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.HOME_MOVED
                        ? ServiceException.failed(Failure.UNAVAILABLE, "the tenant is moving to another shard")
                        : CompletableFuture.failedFuture(thrown));
    }

    private CompletableFuture<SnapshotManifest> upload(
            TenantEntry tenant,
            String url,
            SnapshotId id,
            LogExtent logBefore,
            boolean followsAnother,
            ByteReader opened) {
        var head = SnapshotHead.read(opened);
        List<SnapshotUploads.Pin> pins = new ArrayList<>(List.of(SnapshotUploads.Pin.read(opened)));
        pins.addAll(opened.list(SnapshotUploads.Pin::read));
        SnapshotPart[] parts = new SnapshotPart[pins.size()];
        boolean isFenced = Feature.FENCED_UPLOADS.isOnAt(context.directory().level())
                && id.cluster() == archives.setting().cluster();
        var hasEnded = new AtomicBoolean();
        return Sweep.over(IntStream.range(0, parts.length).boxed().toList(), parts.length, i -> {
                    ByteWriter request = new UploadSnapshot(pins.get(i).id(), url, id, isFenced).encode();
                    return await(pins.get(i).node(), tenant.home(), request, hasEnded)
                            .thenAccept(part -> parts[i] = part);
                })
                .whenComplete((_, thrown) -> {
                    hasEnded.set(true);
                    // Nothing prunes the place of a lone snapshot.
                    if (thrown != null) {
                        context.loop()
                                .schedule(
                                        UPLOADS_END_MILLIS,
                                        () -> Futures.detach(archives.open(url).deleteParts(id)));
                    }
                })
                .thenApply(_ -> new SnapshotManifest(
                        id,
                        tenant.name(),
                        tenant.lineage(),
                        tenant.seed(),
                        head,
                        parts[0],
                        List.of(parts).subList(1, parts.length),
                        logBefore,
                        followsAnother,
                        HistoryMark.of(context.directory())));
    }

    /** Once another part has failed it stops asking, which ends the upload. */
    private CompletableFuture<SnapshotPart> await(String node, int home, ByteWriter request, AtomicBoolean hasEnded) {
        if (hasEnded.get()) {
            throw Upload.interrupted();
        }
        return context.groups()
                .toNode(
                        node,
                        home,
                        Method.UPLOAD_SNAPSHOT,
                        request,
                        context.loop().millis() + PATIENCE_MILLIS)
                .thenCompose(reply -> {
                    SnapshotPart part = Setbacks.open(reply).optional(SnapshotPart::read);
                    return part == null
                            ? await(node, home, request, hasEnded)
                            : CompletableFuture.completedFuture(part);
                });
    }
}
