package io.idgraph.backup.archive;

import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.ObjectStore.Draft;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The checksummed objects at one URL. Used on the loop. A call is tried once, and fails with a {@link ServiceException}
 * that names the cause: {@code UNAVAILABLE} if the store is unreachable or full, {@code NOT_FOUND} if the object is
 * missing, and {@code CONFLICT} if it is damaged. A directory that is not mounted is unreachable, and never empty.
 */
public final class Archive {
    /** "IDGA", the format, and a checksum of the name and the content. */
    private static final int HEADER_BYTES = 9;

    public static final int CONTENT_BYTES_MAX = ObjectStore.OBJECT_BYTES_MAX - HEADER_BYTES;

    private static final int MAGIC = 0x41474449;
    private static final int FORMAT = 1;

    private final String url;
    private final ObjectStore store;
    private final Faults faults;
    private final Mount mount;
    private boolean isKnown;

    /** @param isKnown whether a cluster is known to have written there */
    Archive(String url, ObjectStore store, Faults faults, boolean isKnown) {
        this.url = url;
        this.store = store;
        this.faults = faults;
        this.isKnown = isKnown;
        mount = new Mount(store);
    }

    public String url() {
        return url;
    }

    /** May be repeated. Fails with {@code CONFLICT} if the name has other content. */
    public CompletableFuture<Void> put(String name, ByteWriter content) {
        return put(name, content, Fence.NONE);
    }

    /** The same for an object with identifiers. */
    public CompletableFuture<Void> put(String name, ByteWriter content, Fence fence) {
        return create(name, content, fence).thenAccept(isOurs -> {
            if (!isOurs) {
                throw new ServiceException(Failure.CONFLICT, "the archive " + url + " has another " + name);
            }
        });
    }

    /** Whether the name now has this content. Of several callers with different content, at most one gets true. */
    public CompletableFuture<Boolean> create(String name, ByteWriter content) {
        return create(name, content, Fence.NONE);
    }

    /** The same for an object with identifiers. */
    public CompletableFuture<Boolean> create(String name, ByteWriter content, Fence fence) {
        if (content.size() > CONTENT_BYTES_MAX) {
            return ServiceException.failed(Failure.TOO_LARGE, name + " is too large for the archive");
        }
        byte[] object = new ByteWriter(HEADER_BYTES)
                .i32(MAGIC)
                .u8(FORMAT)
                .i32(checksum(name, content.array(), 0, content.size()))
                .followedBy(content.reader());
        return explained(requireClaim(name)
                .thenCompose(_ -> upload(name, object, fence))
                .thenCompose(isNew -> confirm(name, isNew))
                .thenCompose(isNew -> isNew
                        ? CompletableFuture.completedFuture(true)
                        : Mount.orIf(
                                Kind.COLD, false, store.get(name).thenApply(found -> Arrays.equals(found, object))))
                .whenComplete((_, thrown) -> faults.wrote(thrown == null ? null : causeOf(thrown))));
    }

    public CompletableFuture<ByteReader> get(String name) {
        return explained(find(name)
                .thenApply(object -> open(
                        name,
                        object.orElseThrow(() ->
                                new CompletionException(new StoreException(Kind.MISSING, name + " is missing"))))));
    }

    /** For the objects that only mark something. One that is damaged counts. */
    public CompletableFuture<Boolean> has(String name) {
        return explained(Mount.orIf(Kind.COLD, true, find(name).thenApply(Optional::isPresent)));
    }

    /** Fails unless the folder's claim is there, whatever it holds. */
    public CompletableFuture<?> checkClaim(long cluster) {
        return explained(requireClaim(ArchivePaths.logs(cluster)));
    }

    /** See {@link ObjectStore#list}. */
    public CompletableFuture<List<String>> list(String folder) {
        return explained(mount.checked(folder, () -> store.list(folder), List::isEmpty));
    }

    /** See {@link ObjectStore#listAfter}. */
    public CompletableFuture<List<String>> listAfter(String folder, String child) {
        return explained(mount.checked(folder, () -> store.listAfter(folder, child), List::isEmpty));
    }

    public CompletableFuture<Void> delete(String name) {
        return remove(name, () -> store.delete(name));
    }

    /** The uploads that have begun behind a {@link Fence} in this cluster's folder, and may not have ended. */
    public CompletableFuture<List<Draft>> drafts(long cluster) {
        String folder = ArchivePaths.folder(cluster);
        return explained(
                mount.checked(folder, () -> store.drafts(folder), found -> found.isEmpty() && store.canBeUnmounted()));
    }

    public CompletableFuture<Void> abort(Draft draft) {
        return remove(draft.name(), () -> store.abort(draft));
    }

    private CompletableFuture<Void> remove(String name, Supplier<CompletableFuture<Void>> call) {
        // A missing mount is no refusal to delete.
        Supplier<CompletableFuture<Void>> noted = () -> call.get().whenComplete((_, thrown) -> {
            if (thrown != null) {
                faults.deleted(causeOf(thrown));
            }
        });
        CompletableFuture<Void> deleting = store.canBeUnmounted() ? mount.checked(name, noted, _ -> true) : noted.get();
        return explained(deleting.thenRun(() -> faults.deleted(null)));
    }

    /** The IDs of the clusters that have written here, in the order in which they began. The cluster's own archive has some. */
    public CompletableFuture<List<Long>> clusters() {
        return folders().thenCompose(found -> {
            isKnown |= !found.isEmpty();
            if (!found.isEmpty() && store.canBeUnmounted()) {
                // A write that an unmount has overtaken leaves its folder in the bare directory for a moment.
                return explained(mount.requireClaimAmong(found)).thenApply(_ -> found);
            }
            return found.isEmpty() && isKnown
                    ? explained(mount.require("")).thenCompose(_ -> clusters())
                    : CompletableFuture.completedFuture(found);
        });
    }

    /** Whether it is a directory with nothing of an archive in it, as one that is not mounted is. */
    public CompletableFuture<Boolean> isBare() {
        return store.canBeUnmounted()
                ? explained(store.list("")).thenApply(this::isBare)
                : CompletableFuture.completedFuture(false);
    }

    /** Whether no such cluster has a folder here. A bare directory proves nothing. */
    public CompletableFuture<Boolean> surelyLacks(Predicate<Long> clusters) {
        return explained(store.list(""))
                .thenApply(children -> !isBare(children)
                        && ArchivePaths.numbersAmong(children).stream().noneMatch(clusters));
    }

    private boolean isBare(List<String> children) {
        return store.canBeUnmounted()
                && ArchivePaths.numbersAmong(children).isEmpty()
                && !children.contains(ArchivePaths.ERAS);
    }

    /** Draws an ID that sorts after every other here. Nothing can be written under an ID that was not claimed. */
    public CompletableFuture<Long> claim(RandomGenerator random) {
        return folders().thenCompose(earlier -> {
            long turn = earlier.isEmpty() ? 1 : (earlier.getLast() >>> Integer.SIZE) + 1;
            long cluster = turn << Integer.SIZE | Integer.toUnsignedLong(random.nextInt());
            return put(ArchivePaths.claim(cluster), new ByteWriter()).thenApply(_ -> cluster);
        });
    }

    /** Those that have snapshots, or parts of one, in these clusters' folders. */
    public CompletableFuture<Set<Long>> lineagesIn(Predicate<Long> clusters) {
        Set<Long> lineages = new HashSet<>();
        return clusters()
                .thenCompose(all -> Sweep.over(
                        all.stream().filter(clusters).toList(),
                        cluster -> list(ArchivePaths.tenants(cluster))
                                .thenAccept(found -> lineages.addAll(ArchivePaths.numbersAmong(found)))))
                .thenApply(_ -> lineages);
    }

    public CompletableFuture<SnapshotListing> snapshots(long cluster, long lineage) {
        return list(ArchivePaths.tenant(cluster, lineage))
                .thenApply(children -> SnapshotListing.of(cluster, lineage, children));
    }

    public CompletableFuture<Void> deleteParts(SnapshotId snapshot) {
        String folder = ArchivePaths.parts(snapshot);
        return list(folder).thenCompose(parts -> Sweep.over(parts, part -> delete(folder + part)));
    }

    /** What a reading found missing or damaged. It fails if the archive gave no answer. */
    public static CompletableFuture<Optional<String>> flawIn(CompletableFuture<?> reading) {
        return reading.handle((_, thrown) -> {
            ServiceException failure = thrown == null ? null : ServiceException.of(thrown);
            if (failure != null && failure.failure() == Failure.UNAVAILABLE) {
                throw failure;
            }
            return Optional.ofNullable(failure).map(ServiceException::getMessage);
        });
    }

    /** For damage that no single call shows. */
    public ServiceException damaged(String how) {
        return new ServiceException(Failure.CONFLICT, Faults.describe(url, new StoreException(Kind.DAMAGED, how)));
    }

    private CompletableFuture<List<Long>> folders() {
        return explained(store.list("")).thenApply(ArchivePaths::numbersAmong);
    }

    private CompletableFuture<Optional<byte[]>> find(String name) {
        return mount.checked(name, () -> mount.find(name), found -> found.isEmpty() && !ArchivePaths.isClaim(name));
    }

    private CompletableFuture<Boolean> upload(String name, byte[] object, Fence fence) {
        if (!fence.hasDraft()) {
            return fence.confirmation().get().thenCompose(_ -> store.create(name, object));
        }
        return store.open(name)
                .thenCompose(draft -> CompletableFuture.completedFuture(draft)
                        .thenCompose(_ -> fence.confirmation().get())
                        .thenCompose(_ -> store.publish(draft, object))
                        .whenComplete((_, thrown) -> {
                            if (thrown != null) {
                                // If this fails too, the pruner does it.
                                Futures.detach(explained(store.abort(draft)));
                            }
                        }));
    }

    /** An object that an unmount has overtaken must go, or the bare directory would list it. */
    private CompletableFuture<Boolean> confirm(String name, boolean isNew) {
        return isNew && store.canBeUnmounted()
                ? requireClaim(name)
                        .thenApply(_ -> true)
                        .exceptionallyCompose(thrown -> causeOf(thrown).kind() == Kind.MISSING
                                ? store.delete(name).thenCompose(_ -> CompletableFuture.failedFuture(thrown))
                                : CompletableFuture.failedFuture(thrown))
                : CompletableFuture.completedFuture(isNew);
    }

    /** A node whose shared directory is not mounted would otherwise fill its own disk, and take that for the archive. */
    private CompletableFuture<?> requireClaim(String name) {
        OptionalLong cluster = ArchivePaths.clusterOf(name);
        if (cluster.isEmpty()) {
            return mount.require(name);
        }
        return ArchivePaths.isClaim(name)
                ? CompletableFuture.completedFuture(null)
                : Mount.orIf(Kind.COLD, new byte[0], store.get(ArchivePaths.claim(cluster.getAsLong())));
    }

    private ByteReader open(String name, byte[] object) {
        var in = new ByteReader(object);
        if (object.length >= HEADER_BYTES && in.i32() == MAGIC) {
            int format = in.u8();
            if (in.i32() == checksum(name, object, HEADER_BYTES, in.remaining()) && format == FORMAT) {
                return in;
            }
        }
        throw new CompletionException(new StoreException(Kind.DAMAGED, name + " fails its checksum"));
    }

    /** With the name, so that an object in another's place is noticed too. */
    private static int checksum(String name, byte[] bytes, int offset, int length) {
        byte[] path = name.getBytes(StandardCharsets.UTF_8);
        return Checksum.of(path, 0, path.length) ^ Checksum.of(bytes, offset, length);
    }

    private <T> CompletableFuture<T> explained(CompletableFuture<T> call) {
        return call.exceptionally(thrown -> {
            StoreException cause = causeOf(thrown);
            Failure failure = switch (cause.kind()) {
                case UNREACHABLE, FULL -> Failure.UNAVAILABLE;
                case MISSING -> Failure.NOT_FOUND;
                case DAMAGED, COLD -> Failure.CONFLICT;
            };
            throw new ServiceException(failure, Faults.describe(url, cause));
        });
    }

    static StoreException causeOf(Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        if (cause instanceof StoreException expected) {
            return expected;
        }
        throw ServiceException.of(thrown);
    }
}
