package io.idgraph.cluster.restore;

import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.ArchivedKeys;
import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.logarchive.ArchivedLog;
import io.idgraph.cluster.snapshot.NewEras;
import io.idgraph.cluster.snapshot.Patience;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.Deletions;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run of a restore. It first reads all that decides what each tenant becomes, and claims one era for them all. It
 * then builds the tenants side by side, and one that fails stops no other.
 */
final class RestoreJob {
    private static final int TENANTS_AT_ONCE = 128;
    private static final int READS_AT_ONCE = 16;
    private static final int RESULTS_PER_PAGE = 1_000;
    private static final long PATIENCE_MILLIS = 30_000;

    /** A store that is out of reach at the start is most likely a wrong URL. */
    private static final long FIRST_PATIENCE_MILLIS = 3_000;

    record Tools(LeaderContext context, Archives archives, ScratchFile scratch) {}

    private final Tools tools;
    private final LeaderContext context;
    private final Archive archive;
    private final RestoreRequest request;
    private final Patience patience;
    private final SortedMap<String, TenantRestore> tenants = new TreeMap<>();
    private final List<RestoreProgress.Result> results = new ArrayList<>();
    private final List<ArchivedLog> logs = new ArrayList<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Those for every tenant. They come with the first tenant that opens. */
    private List<KeyEntry> clusterKeys = List.of();

    private @Nullable String error;
    private boolean isCalledOff;

    RestoreJob(Tools tools, Archive archive, RestoreRequest request) {
        this.tools = tools;
        this.archive = archive;
        this.request = request;
        context = tools.context();
        patience = new Patience(context.loop(), PATIENCE_MILLIS);
    }

    void start() {
        CompletableFuture<Void> run = patience.with(() -> context.directory().refresh(context.deadline()))
                .thenCompose(_ -> new Patience(context.loop(), FIRST_PATIENCE_MILLIS).with(archive::clusters))
                .thenCompose(_ -> patience.with(() -> Registers.read(archive)))
                .thenCompose(registers -> findOrigins(registers)
                        .thenRun(() -> chooseKeys(registers))
                        .thenCompose(_ -> readLogs())
                        .thenCompose(
                                _ -> tenants.isEmpty() ? CompletableFuture.completedFuture(null) : build(registers)));
        Futures.whenDone(run, (_, failure) -> {
            error = failure == null ? null : failure.getMessage();
            logs.forEach(ArchivedLog::close);
            ended.complete(null);
        });
    }

    void callOff() {
        isCalledOff = true;
        tenants.values().stream().filter(TenantRestore::isBuilding).forEach(TenantRestore::giveUp);
    }

    /** The lineages of its stand-ins. */
    List<Long> building() {
        return tenants.values().stream()
                .filter(TenantRestore::isBuilding)
                .map(tenant -> tenant.lineage().id())
                .toList();
    }

    CompletableFuture<Void> endOrAfter(long millis) {
        CompletableFuture<Void> over = Futures.sleep(context.loop(), millis);
        Futures.forward(ended, over);
        return over;
    }

    RestoreProgress progress(int after) {
        int from = Math.min(after, results.size());
        int to = Math.min(from + RESULTS_PER_PAGE, results.size());
        double all =
                tenants.values().stream().mapToDouble(TenantRestore::weight).sum();
        double done = tenants.values().stream()
                .mapToDouble(tenant -> tenant.weight() * tenant.share())
                .sum();
        return new RestoreProgress(
                ended.isDone() && to == results.size(),
                ended.isDone() ? 1 : done / Math.max(1, all),
                error,
                List.copyOf(results.subList(from, to)));
    }

    private CompletableFuture<Void> findOrigins(Registers registers) {
        if (registers.isEmpty()) {
            throw new ServiceException(Failure.NOT_FOUND, "there is no archive or snapshot at " + archive.url());
        }
        if (request.tenant() == null && request.cluster() == 0) {
            registers.requireNoRivals();
        }
        List<String> names = request.tenant() != null
                ? List.of(request.tenant())
                : registers.names().stream()
                        .filter(name -> request.cluster() == 0
                                || !registers.find(name, request.cluster()).isEmpty())
                        .toList();
        if (names.isEmpty()) {
            throw new ServiceException(Failure.NOT_FOUND, "the archive has no tenants" + ofCluster());
        }
        Map<String, TenantEntry> present = context.directory().backups().tenants().stream()
                .collect(Collectors.toMap(TenantEntry::name, Function.identity()));
        return Sweep.over(names, READS_AT_ONCE, source -> {
            String name = Objects.requireNonNullElse(request.as(), source);
            return noting(name, () -> findOrigin(registers, source, name, present));
        });
    }

    private CompletableFuture<?> findOrigin(
            Registers registers, String source, String name, Map<String, TenantEntry> present) {
        TenantEntry namesake = present.get(name);
        List<Registers.Source> sources = registers.find(source, request.cluster());
        // This cluster may know of a deletion that has yet to reach the archive.
        if (sources.isEmpty()
                ? registers.hasDeleted(source)
                : context.directory()
                                .deletions()
                                .coversLineage(sources.getFirst().lineage().id())
                        && !sources.getFirst().isLone()) {
            throw new ServiceException(Failure.GONE, "the tenant " + source + " has been deleted");
        }
        if (sources.isEmpty()) {
            throw new ServiceException(Failure.NOT_FOUND, "the archive has no tenant named " + source + ofCluster());
        }
        if (namesake != null) {
            List<Long> forebears = namesake.lineage().ancestors();
            if (request.tenant() != null
                    || sources.stream()
                            .noneMatch(one -> forebears.contains(one.lineage().id()))) {
                throw new ServiceException(
                        Failure.CONFLICT,
                        "a tenant named " + name + " exists, and is never replaced; restore under another name");
            }
            results.add(new RestoreProgress.Result(name, RestoreProgress.Status.RESTORED_BEFORE, 0, 0, false, null));
            return CompletableFuture.completedFuture(null);
        }
        return patience.with(() -> Origin.find(archive, registers, sources, Math.min(request.from(), request.to())))
                .thenAccept(origin ->
                        tenants.put(name, new TenantRestore(context, request, name, origin, present.get(source))));
    }

    private void chooseKeys(Registers registers) {
        OptionalLong cluster = latestCluster();
        if (request.tenant() == null && cluster.isPresent()) {
            clusterKeys = registers.clusterKeys(cluster.getAsLong());
            requireRevocations(registers, cluster.getAsLong(), clusterKeys);
        }
        tenants.values()
                .forEach(tenant ->
                        requireRevocations(registers, tenant.origin().latest().cluster(), tenant.keys()));
    }

    private void requireRevocations(Registers registers, long cluster, List<KeyEntry> keys) {
        if (!keys.isEmpty() && registers.isClosed(cluster) && !request.keepsKeys()) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "cluster " + ArchivePaths.number(cluster) + " went on without this archive, so keys that it revoked"
                            + " later would work again. Add --keep-keys, and revoke those again");
        }
    }

    private OptionalLong latestCluster() {
        return tenants.values().stream()
                .filter(tenant -> tenant.origin().hasLog())
                .mapToLong(tenant -> tenant.origin().latest().cluster())
                .max();
    }

    /** Each cluster's is read once, for all its tenants. */
    private CompletableFuture<Void> readLogs() {
        Map<Long, List<TenantRestore>> byCluster = tenants.values().stream()
                .filter(tenant -> tenant.origin().hasLog())
                .collect(Collectors.groupingBy(
                        tenant -> tenant.origin().snapshot().id().cluster(), TreeMap::new, Collectors.toList()));
        return Sweep.over(byCluster.entrySet(), 1, cluster -> readLog(cluster.getKey(), cluster.getValue()));
    }

    private CompletableFuture<Void> readLog(long cluster, List<TenantRestore> ofCluster) {
        List<ArchivedLog.Start> starts = ofCluster.stream()
                .map(tenant -> ArchivedLog.Start.of(tenant.origin().snapshot()))
                .toList();
        return ArchivedLog.load(context.loop(), tools.scratch(), archive, cluster, starts)
                .thenCompose(log -> {
                    logs.add(log);
                    return Sweep.over(
                            ofCluster,
                            READS_AT_ONCE,
                            tenant -> noting(
                                    tenant.name(),
                                    () -> log.runOf(tenant.origin()
                                                    .snapshot()
                                                    .lineage()
                                                    .id())
                                            .thenAccept(tenant::follow)));
                });
    }

    private CompletableFuture<Void> build(Registers registers) {
        long onRecord = tenants.values().stream()
                .mapToLong(TenantRestore::eraOnRecord)
                .max()
                .orElseThrow();
        OptionalLong cluster = latestCluster();
        Set<KeyHash> revoked = cluster.isEmpty() || tenants.values().stream().allMatch(TenantRestore::isCopy)
                ? Set.of()
                : registers.revokedFor(cluster.getAsLong());
        var keys = new ArchivedKeys(
                context.loop(), tools.archives(), context.directory().backups());
        return patience.with(() -> cluster.isPresent()
                        ? keys.apply(archive.url(), revoked)
                        : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> patience.with(() -> takeDeletions(registers, cluster)))
                .thenCompose(_ -> new NewEras(context).claim(archive, onRecord))
                .thenCompose(era -> Sweep.over(
                        tenants.values(),
                        TENANTS_AT_ONCE,
                        tenant -> noting(
                                tenant.name(),
                                () -> tenant.run(era, () -> clusterKeys).thenAccept(result -> {
                                    results.add(result);
                                    clusterKeys = List.of();
                                }))));
    }

    /** So that a new tenant of a deleted name leaps here too. A restore ends no tenant that this cluster has. */
    private CompletableFuture<Void> takeDeletions(Registers registers, OptionalLong cluster) {
        if (request.tenant() != null || cluster.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Set<Long> present = context.directory().backups().tenants().stream()
                .map(tenant -> tenant.lineage().id())
                .collect(Collectors.toSet());
        Deletions deletions = context.directory().deletions();
        List<Deletion> missing = registers.deletedFor(cluster.getAsLong()).stream()
                .filter(deletion -> !deletions.coversLineage(deletion.lineage().id())
                        && !present.contains(deletion.lineage().id()))
                .toList();
        return missing.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : deletions.commit(missing, context.deadline()).thenAccept(_ -> {});
    }

    /** Turns a tenant's failure into its result. */
    private CompletableFuture<?> noting(String name, Supplier<CompletableFuture<?>> step) {
        if (isCalledOff) {
            throw calledOff();
        }
        return Futures.attempt(() -> step.get().thenAccept(_ -> {})).exceptionally(thrown -> {
            String cause = ServiceException.of(thrown).getMessage();
            results.add(new RestoreProgress.Result(name, RestoreProgress.Status.FAILED, 0, 0, false, cause));
            tenants.remove(name);
            return null;
        });
    }

    static ServiceException calledOff() {
        return new ServiceException(Failure.CONFLICT, "the restore has been called off");
    }

    private String ofCluster() {
        return request.cluster() == 0 ? "" : " of cluster " + ArchivePaths.number(request.cluster());
    }
}
