package io.idgraph.cluster.cold;

import io.idgraph.cluster.cold.ColdMessages.ListColdFiles;
import io.idgraph.cluster.cold.ColdMessages.ReadColdFile;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.Siblings;
import io.idgraph.control.api.Directory;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A loop's cold files. They are no part of any checkpoint, so they may be large, and nothing but a reader waits for them.
 * It does one thing to them at a time. See journal/cold-history.md.
 */
public final class ColdStore {
    private static final long TICK_MILLIS = 500;
    private static final long PAUSE_AFTER_FAILURE_MILLIS = 5_000;
    private static final int DISK_PER_COLD_BYTE = 10;

    /** A run takes about 160 bytes, and all get an eighth of what tenants may take. */
    private static final int HEAP_BYTES_PER_RUN = 8 * 160;

    private final Loop loop;
    private final Disk disk;
    private final Calls calls;
    private final Replicas replicas;
    private final Shards shards;
    private final Siblings siblings;
    private final ShardSettings settings;
    private final ColdAges ages;
    private final ColdLearners learners;
    private final Map<Key, ColdHistory> histories = new LinkedHashMap<>();
    private final Map<Key, ColdCopy> copies = new HashMap<>();
    private CompletableFuture<?> lastWork = CompletableFuture.completedFuture(null);
    private boolean isLoaded;
    private long bytesMax = Long.MAX_VALUE;

    private record Key(int shard, Feed feed) {}

    public ColdStore(
            Platform platform,
            Calls calls,
            Replicas replicas,
            Shards shards,
            Siblings siblings,
            ShardSettings settings,
            Directory directory) {
        loop = platform.loop();
        disk = platform.disk();
        this.calls = calls;
        this.replicas = replicas;
        this.shards = shards;
        this.siblings = siblings;
        this.settings = settings;
        ages = new ColdAges(loop, directory, Duration.ofHours(settings.coldHours()));
        learners = new ColdLearners(loop, calls);
    }

    public void start() throws IOException {
        calls.serve(Method.LIST_COLD_FILES, (_, in) -> {
            var request = ListColdFiles.read(in);
            ColdHistory history = asked(request.shard(), request.feed());
            return CompletableFuture.completedFuture(
                    new ByteWriter().list(history == null ? List.of() : history.files(), ColdCopy.Listed::write));
        });
        calls.serve(Method.READ_COLD_FILE, (_, in) -> {
            var request = ReadColdFile.read(in);
            return readForPeer(
                    asked(request.shard(), request.feed()), request.number(), request.offset(), request.length());
        });
        calls.serve(
                Method.ASK_COLD_COPIED,
                (_, in) -> CompletableFuture.completedFuture(new ByteWriter().bool(hasCopied(in.smallVarint()))));
        List<String> names = disk.list().stream()
                .filter(name -> name.startsWith(ColdFile.Name.PREFIX))
                .toList();
        Futures.whenDone(inTurn(() -> Sweep.over(names, 1, name -> orUnavailable(load(name)))), (_, _) -> {
            isLoaded = true;
            work();
        });
    }

    /** The shards whose files have just been arriving here, in order. */
    public List<Integer> shardsBeingCopied() {
        return shards.all().stream()
                .filter(shard -> Feed.keptCold().stream()
                        .map(feed -> copies.get(new Key(shard.id(), feed)))
                        .anyMatch(copy -> copy != null && copy.isFor(shard) && copy.advancesMove()))
                .map(Shard::id)
                .sorted()
                .toList();
    }

    /** The earliest position after which the replica has all of the tenant's records. */
    public long start(Shard shard, Feed feed, int tenant) {
        ColdHistory history = histories.get(new Key(shard.id(), feed));
        return history == null || settings.coldHours() == 0
                ? shard.histories().of(feed).droppedThrough().get(tenant)
                : history.start(shard, tenant);
    }

    /** Whether it has what follows a position that the blocks have dropped. Throws while that may be on its way here. */
    public boolean keeps(Shard shard, Feed feed, int tenant, long after) {
        if (settings.coldHours() == 0
                || !Feed.keptCold().contains(feed)
                || after < shard.histories().of(feed).barredThrough(tenant)) {
            return false;
        }
        boolean isKept = after >= start(shard, feed, tenant);
        if (!isKept && !(isLoaded && copyFor(shard, feed).isSettled())) {
            throw new ServiceException(Failure.UNAVAILABLE, "the tenant's older history is being copied to its leader");
        }
        return isKept;
    }

    /** As {@link History#page}, for a position that it {@link #keeps}. */
    public CompletableFuture<Void> page(Shard shard, int tenant, HistoryRequest request, long through, ByteWriter out) {
        return historyOf(shard.id(), request.feed()).page(tenant, request.after(), through, request.weight(), out);
    }

    /** Once this completes, no file has what was barred before the call. */
    public CompletableFuture<?> wipe() {
        return inTurn(() -> Sweep.over(
                histories.values(),
                1,
                history -> Sweep.over(
                        history.files(),
                        1,
                        file -> Futures.sleep(loop, 0).thenCompose(_ -> orUnavailable(wipe(history, file))))));
    }

    /** A replica that is loading has its files rewritten once it runs. */
    private CompletableFuture<?> wipe(ColdHistory history, ColdFile file) {
        Shard shard = running(history.shardId);
        return shard != null
                ? history.wipe(shard, file)
                : hasLeft(history.shardId) ? history.delete(file) : CompletableFuture.completedFuture(null);
    }

    private void work() {
        Futures.whenDone(
                measureRoom()
                        .thenCompose(_ -> inTurn(() -> {
                            CompletableFuture<?> step = nextStep();
                            return step == null
                                    ? CompletableFuture.completedFuture(TICK_MILLIS)
                                    : step.thenApply(_ -> 0L);
                        })),
                (pause, failure) -> loop.schedule(failure == null ? pause : PAUSE_AFTER_FAILURE_MILLIS, this::work));
    }

    private @Nullable CompletableFuture<?> nextStep() {
        copies.keySet().removeIf(key -> running(key.shard) == null);
        for (Shard shard : shards.all()) {
            int id = shard.id();
            shard.group().awaitLearners(node -> !hasFiles(id) || learners.hasCopied(id, node));
        }
        return Stream.<Supplier<@Nullable CompletableFuture<?>>>of(
                        this::deleteOne,
                        () -> ColdRoom.BYTES.shrink(histories.values(), bytesMax),
                        () -> ColdRoom.RUNS.shrink(
                                histories.values(), settings.heapBytesMax() / siblings.loops() / HEAP_BYTES_PER_RUN),
                        () -> forAnyReplica(
                                (shard, feed) -> shard.histories().of(feed).isDueForFiling()
                                        ? historyOf(shard.id(), feed).fileOldest(shard, ages.dateOfNewFile())
                                        : null),
                        () -> forAnyReplica(
                                (shard, feed) -> copyFor(shard, feed).step()))
                .map(Supplier::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private @Nullable CompletableFuture<?> forAnyReplica(
            BiFunction<Shard, Feed, @Nullable CompletableFuture<?>> stepOf) {
        for (Shard shard : settings.coldHours() == 0 ? List.<Shard>of() : shards.all()) {
            for (Feed feed : Feed.keptCold()) {
                CompletableFuture<?> step = stepOf.apply(shard, feed);
                if (step != null) {
                    return step;
                }
            }
        }
        return null;
    }

    private @Nullable CompletableFuture<?> deleteOne() {
        Predicate<ColdFile> isOver = ages.judge();
        for (ColdHistory history : histories.values()) {
            boolean hasLeft = hasLeft(history.shardId);
            for (ColdFile file : history.files()) {
                if (hasLeft || file.liveSlots == 0 || isOver.test(file)) {
                    return history.delete(file);
                }
            }
        }
        return null;
    }

    /** Writes come first, so the files never take more than they leave free. */
    private CompletableFuture<Void> measureRoom() {
        long used = histories.values().stream()
                .flatMap(history -> history.files().stream())
                .mapToLong(file -> file.bytes)
                .sum();
        int loops = siblings.loops();
        return used == 0
                ? CompletableFuture.completedFuture(null)
                : disk.offLoop(() -> Math.min(
                                disk.totalBytes() / DISK_PER_COLD_BYTE / loops, (used + disk.freeBytes() / loops) / 2))
                        .thenAccept(bytes -> bytesMax = bytes);
    }

    /** A draft or a damaged file is deleted. The other replicas have its records. */
    private CompletableFuture<?> load(String text) {
        return disk.offLoop(() -> {
                    try {
                        return Optional.of(
                                ColdFile.open(disk, ColdFile.Name.parse(text).orElseThrow(IOException::new)));
                    } catch (IOException e) {
                        disk.delete(text);
                        return Optional.<ColdFile>empty();
                    }
                })
                .thenAccept(found -> found.ifPresent(
                        file -> historyOf(file.name.shard(), file.name.feed()).add(file)));
    }

    private @Nullable ColdHistory asked(int shard, Feed feed) {
        if (!isLoaded) {
            throw ServiceException.tryOtherNode();
        }
        return histories.get(new Key(shard, feed));
    }

    private CompletableFuture<ByteWriter> readForPeer(
            @Nullable ColdHistory history, long number, int offset, int length) {
        ColdFile file = history == null ? null : history.file(number);
        if (file == null || length > ColdCopy.CHUNK_BYTES) {
            throw new ServiceException(Failure.NOT_FOUND, "there is no such part of a cold file");
        }
        return orUnavailable(
                disk.offLoop(() -> new ByteWriter(length).raw(ColdFile.read(disk, file.name, offset, length))));
    }

    private boolean hasFiles(int shard) {
        return histories.values().stream()
                .anyMatch(
                        history -> history.shardId == shard && !history.files().isEmpty());
    }

    private boolean hasCopied(int id) {
        Shard shard = running(id);
        return settings.coldHours() == 0
                || (isLoaded
                        && shard != null
                        && Feed.keptCold().stream()
                                .noneMatch(feed -> copyFor(shard, feed).holdsUpMove()));
    }

    private ColdHistory historyOf(int shard, Feed feed) {
        return histories.computeIfAbsent(new Key(shard, feed), _ -> new ColdHistory(disk, shard, feed));
    }

    private ColdCopy copyFor(Shard shard, Feed feed) {
        return copies.compute(
                new Key(shard.id(), feed),
                (_, copy) -> copy != null && copy.isFor(shard)
                        ? copy
                        : new ColdCopy(loop, calls, shard, historyOf(shard.id(), feed)));
    }

    private @Nullable Shard running(int id) {
        return shards.all().stream().filter(shard -> shard.id() == id).findAny().orElse(null);
    }

    private boolean hasLeft(int shard) {
        return running(shard) == null
                && !replicas.isLoading()
                && !replicas.isLoading(shard)
                && !replicas.copies().contains(shard);
    }

    private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
        CompletableFuture<T> done = orUnavailable(lastWork.thenCompose(_ -> work.get()));
        lastWork = done.handle((_, _) -> true);
        return done;
    }

    /** A full or failing disk is no fault of the program's. */
    private static <T> CompletableFuture<T> orUnavailable(CompletableFuture<T> work) {
        return work.exceptionallyCompose(
                thrown -> thrown instanceof IOException || thrown.getCause() instanceof IOException
                        ? ServiceException.failed(Failure.UNAVAILABLE, "cannot use a cold file")
                        : work);
    }
}
