package io.idgraph.backup.restore;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.ArchivedKeys;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.FolderHistories;
import io.idgraph.backup.archive.Fork;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.archive.TenantFolder;
import io.idgraph.backup.logarchive.ArchivedLog;
import io.idgraph.backup.logarchive.ArchivedRun;
import io.idgraph.backup.snapshot.NewEras;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    record Tools(LeaderContext context, Archives archives, ScratchFile scratch, Supplier<IdentityService> service) {}

    private final Tools tools;
    private final LeaderContext context;
    private final Archive archive;
    private final RestoreRequest request;
    private final Patience patience;
    private final long begunMillis;
    private final FreshRegisters fresh;
    private final SortedMap<String, TenantRestore> tenants = new TreeMap<>();
    private final List<RestoreProgress.Result> results = new ArrayList<>();
    private final SortedMap<Long, ArchivedLog> logs = new TreeMap<>();
    private final Set<String> takenOver = new HashSet<>();

    /** The lineages that the operator takes for a drill's, so that their deletions do not count. */
    private final Set<Long> drills = new HashSet<>();

    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** The clusters from whose folders earlier runs have restored tenants. */
    private final List<Long> restoredFrom = new ArrayList<>();

    private final KnownDeletions deletions;

    private @Nullable String error;
    private boolean isCalledOff;

    /** The folder that the request names, by its own ID or that of one of its histories, or 0. */
    private long chosenFolder;

    RestoreJob(Tools tools, Archive archive, RestoreRequest request) {
        this.tools = tools;
        this.archive = archive;
        this.request = request;
        context = tools.context();
        deletions = new KnownDeletions(context);
        begunMillis = context.directory().roughMillis();
        patience = new Patience(context.loop(), PATIENCE_MILLIS);
        fresh = new FreshRegisters(() -> readRegisters()
                .thenCompose(registers -> takeRevocations(registers).thenApply(_ -> registers)));
    }

    /** @param onNames is told which tenants it is going to make */
    void start(Consumer<List<String>> onNames) {
        CompletableFuture<Void> run = patience.with(() -> context.directory().refresh(context.deadline()))
                .thenCompose(_ -> new Patience(context.loop(), FIRST_PATIENCE_MILLIS).with(archive::clusters))
                .thenCompose(_ -> readRegisters())
                .thenCompose(this::settleForks)
                .thenCompose(registers -> findOrigins(registers)
                        .thenRun(() -> requireConsent(registers))
                        .thenRun(() -> onNames.accept(List.copyOf(tenants.keySet())))
                        .thenCompose(_ -> readLogs(registers))
                        .thenCompose(_ -> latestCluster().isEmpty()
                                ? build()
                                : buildWithKeys(registers, latestCluster().getAsLong())));
        Futures.whenDone(run, (_, failure) -> {
            error = failure == null ? null : failure.getMessage();
            logs.values().forEach(ArchivedLog::close);
            ended.complete(null);
        });
    }

    long begunMillis() {
        return begunMillis;
    }

    void callOff() {
        isCalledOff = true;
        tenants.values().stream().filter(TenantRestore::isBuilding).forEach(TenantRestore::giveUp);
    }

    /** A later restore wants these names, so the command behind this one has most likely been interrupted. */
    void giveWay(List<String> names) {
        takenOver.addAll(names);
        names.stream()
                .flatMap(name -> Stream.ofNullable(tenants.get(name)))
                .filter(TenantRestore::isBuilding)
                .forEach(TenantRestore::giveUp);
    }

    /** The lineages of its stand-ins. */
    List<Long> building() {
        return tenants.values().stream()
                .filter(TenantRestore::isBuilding)
                .flatMap(TenantRestore::lineages)
                .map(TenantLineage::id)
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

    private CompletableFuture<Registers> readRegisters() {
        return patience.with(() -> Registers.read(archive)).thenApply(registers -> {
            chosenFolder = registers.choose(request.cluster());
            return registers.asSeenByHeir(heirId()).withoutDeletionsOf(drills);
        });
    }

    private CompletableFuture<Registers> settleForks(Registers registers) {
        Set<String> present = context.directory().backups().tenants().stream()
                .map(TenantEntry::name)
                .collect(Collectors.toSet());
        return patience.with(() -> new OutlivedForks(archive, registers)
                        .find(name -> name.equals(Objects.requireNonNullElse(request.tenant(), name))
                                && !present.contains(Objects.requireNonNullElse(request.as(), name))))
                .thenApply(heirs -> {
                    heirs.stream()
                            .filter(heir -> !context.directory().deletions().coversLineage(heir.lineage()))
                            .forEach(heir -> settle(heir, registers));
                    return registers.withoutDeletionsOf(drills);
                });
    }

    private void settle(OutlivedForks.Heir heir, Registers registers) {
        String doubt = heir.doubt() + (heir.isDeleted() ? ". The latter has deleted it" : "");
        if (chosenFolder == 0) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    doubt + "; choose with --cluster" + (heir.isDeleted() ? ", and add --yes to get it back" : ""));
        }
        if (heir.isDeleted()
                && (chosenFolder == heir.source() || registers.lists(new TenantFolder(chosenFolder, heir.lineage())))) {
            if (!request.acceptsLoss()) {
                throw new ServiceException(Failure.CONFLICT, doubt + "; add --yes to restore it all the same");
            }
            drills.add(heir.lineage());
        }
    }

    private CompletableFuture<Void> findOrigins(Registers registers) {
        if (registers.isEmpty()) {
            throw new ServiceException(Failure.NOT_FOUND, "there is no archive or snapshot at " + archive.url());
        }
        if (request.tenant() == null && chosenFolder == 0) {
            registers.requireNoRivals();
        }
        List<String> names = request.tenant() != null
                ? List.of(request.tenant())
                : registers.names().stream()
                        .filter(name -> chosenFolder == 0
                                || !registers.find(name, chosenFolder).isEmpty())
                        .toList();
        if (names.isEmpty()) {
            throw new ServiceException(Failure.NOT_FOUND, "the archive has no tenants" + ofCluster());
        }
        names.forEach(name -> registers.named(name).stream()
                .filter(source -> chosenFolder == 0 || source.cluster() == chosenFolder)
                .findFirst()
                .ifPresent(latest -> registers.requireOneHistory(latest.cluster())));
        Map<String, TenantEntry> present = context.directory().backups().tenants().stream()
                .collect(Collectors.toMap(TenantEntry::name, Function.identity()));
        deletions.catchUp();
        return Sweep.over(names, READS_AT_ONCE, source -> {
            String name = Objects.requireNonNullElse(request.as(), source);
            return noting(name, () -> findOrigin(registers, source, name, present));
        });
    }

    private CompletableFuture<?> findOrigin(
            Registers registers, String source, String name, Map<String, TenantEntry> present) {
        TenantEntry namesake = present.get(name);
        List<Registers.Source> sources = registers.find(source, chosenFolder);
        if (sources.isEmpty()
                ? registers.hasDeleted(source)
                : deletions.cover(sources.getFirst(), registers, present.get(source))) {
            throw new ServiceException(Failure.GONE, "the tenant " + source + " has been deleted");
        }
        if (sources.isEmpty()) {
            throw new ServiceException(Failure.NOT_FOUND, "the archive has no tenant named " + source + ofCluster());
        }
        if (namesake != null) {
            List<Long> forebears = namesake.lineage().ancestors();
            Optional<Registers.Source> parent = sources.stream()
                    .filter(one -> forebears.contains(one.lineage().id()))
                    .findFirst();
            if (request.tenant() != null || parent.isEmpty()) {
                throw new ServiceException(
                        Failure.CONFLICT,
                        "a tenant named " + name + " exists, and is never replaced; restore under another name");
            }
            parent.filter(one -> !one.isLone()).ifPresent(one -> restoredFrom.add(one.cluster()));
            // Nothing records how far that run got, and its report may have been lost.
            results.add(new RestoreProgress.Result(
                    name, RestoreProgress.Status.RESTORED_BEFORE, 0, 0, false, null, List.of(), 0L));
            return CompletableFuture.completedFuture(null);
        }
        return new Origin.Search(archive, patience, registers, sources)
                .atMost(
                        Math.min(request.from(), request.to()),
                        request.acceptsLoss(),
                        Editions.at(context.directory().level()))
                .thenAccept(origin ->
                        tenants.put(name, new TenantRestore(tools, request, name, origin, present.get(source))));
    }

    /** An archive that its cluster has left knows nothing of what came after. */
    private void requireConsent(Registers registers) {
        latestCluster()
                .ifPresent(cluster -> requireRevocations(registers, cluster, newClusterKeys(registers, cluster)));
        for (TenantRestore tenant : tenants.values()) {
            requireRevocations(registers, tenant.origin().latest().cluster(), tenant.keys());
        }
        tenants.values().forEach(TenantRestore::requireArchiveInUse);
    }

    private void requireRevocations(Registers registers, long cluster, List<KeyEntry> keys) {
        if (!keys.isEmpty() && registers.mayLackRevocations(cluster) && !request.keepsKeys()) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "cluster " + ArchivePaths.number(cluster)
                            + ", or one restored from it, went on without this archive, so keys that it revoked"
                            + " later would work again. Add --keep-keys, and revoke those again");
        }
    }

    /** Those for every tenant, which come only with a restore of all. */
    private List<KeyEntry> newClusterKeys(Registers registers, long cluster) {
        return request.tenant() != null
                ? List.of()
                : context.directory().backups().unknownAmong(registers.clusterKeys(cluster));
    }

    private OptionalLong latestCluster() {
        return Stream.concat(
                        restoredFrom.stream(),
                        tenants.values().stream()
                                .filter(tenant -> tenant.origin().hasLog())
                                .map(tenant -> tenant.origin().latest().cluster()))
                .mapToLong(Long::longValue)
                .max();
    }

    /** Each cluster's is read once, for all its tenants. */
    private CompletableFuture<Void> readLogs(Registers registers) {
        Map<Long, List<TenantRestore>> byCluster = tenants.values().stream()
                .filter(tenant -> tenant.origin().hasLog())
                .collect(Collectors.groupingBy(
                        tenant -> tenant.origin().base().cluster(), TreeMap::new, Collectors.toList()));
        return Sweep.over(
                        tenants.values().stream()
                                .filter(tenant -> !tenant.origin().hasLog())
                                .toList(),
                        READS_AT_ONCE,
                        lone -> noting(lone.name(), () -> lone.follow(null)))
                .thenCompose(_ -> Sweep.over(
                        byCluster.entrySet(),
                        1,
                        cluster -> readLog(
                                cluster.getKey(), registers.historiesOf(cluster.getKey()), cluster.getValue())));
    }

    private CompletableFuture<Void> readLog(long cluster, FolderHistories histories, List<TenantRestore> ofCluster) {
        List<ArchivedLog.Start> starts =
                ofCluster.stream().map(tenant -> tenant.origin().base().start()).toList();
        return ArchivedLog.load(context.loop(), tools.scratch(), archive, cluster, histories, starts)
                .thenCompose(log -> {
                    logs.put(cluster, log);
                    return Sweep.over(
                            ofCluster,
                            READS_AT_ONCE,
                            tenant -> noting(
                                    tenant.name(),
                                    () -> log.runOf(tenant.origin()
                                                    .base()
                                                    .lineage()
                                                    .id())
                                            .thenCompose(run -> follow(tenant, run))));
                });
    }

    /** A restore of all passes over a name that never became a tenant. */
    private CompletableFuture<Void> follow(TenantRestore tenant, ArchivedRun run) {
        Origin origin = tenant.origin();
        if (request.tenant() == null
                && run.highest() == 0
                && run.flaw() == null
                && origin.search().registers().isUnborn(origin.base().folder())) {
            tenants.remove(tenant.name());
            return CompletableFuture.completedFuture(null);
        }
        return tenant.follow(run);
    }

    /** The keys for every tenant come last, or their senders would be refused for tenants that wait for their turn. */
    private CompletableFuture<Void> buildWithKeys(Registers registers, long cluster) {
        BackupCatalog catalog = context.directory().backups();

        List<KeyEntry> keys = newClusterKeys(registers, cluster);
        requireRevocations(registers, cluster, keys);
        return takeRevocations(registers)
                .thenCompose(_ -> request.tenant() != null
                        ? CompletableFuture.completedFuture(null)
                        : patience.with(() -> deletions.takeFrom(registers, cluster)))
                .thenCompose(_ -> patience.with(this::markSources))
                .thenCompose(_ -> build())
                .thenCompose(_ -> fresh.get())
                .thenAccept(now -> requireRevocations(now, cluster, keys))
                .thenCompose(_ -> patience.with(
                        () -> catalog.add(latestCluster().isEmpty() ? List.of() : keys, context.deadline())));
    }

    private CompletableFuture<Void> takeRevocations(Registers registers) {
        OptionalLong cluster = latestCluster();
        if (cluster.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        boolean isCopy = request.tenant() != null && tenants.values().stream().allMatch(TenantRestore::isCopy);
        Set<KeyHash> revoked = isCopy ? Set.of() : registers.revokedFor(cluster.getAsLong());
        var keys = new ArchivedKeys(
                context.loop(), tools.archives(), context.directory().backups());
        return patience.with(() -> keys.apply(archive.url(), revoked));
    }

    /** A source that still runs may have revoked keys, deleted the tenant or left the archive while it was being built. */
    private CompletableFuture<Void> checkAgain(TenantRestore tenant) {
        Registers.Source source = tenant.origin().latest();
        return (tenant.isCopy() || source.isLone()
                        ? CompletableFuture.<Void>completedFuture(null)
                        : fresh.get().thenAccept(now -> {
                            requireRevocations(now, source.cluster(), tenant.keys());
                            if (now.named(source.name()).stream()
                                    .noneMatch(other -> other.folder().equals(source.folder()))) {
                                throw KnownDeletions.deletedSinceStart(source.name());
                            }
                        }))
                .thenRun(() -> deletions.requireNoNewOne(tenant.name()));
    }

    /** A cluster that has another archive goes on without this one from the start. */
    private CompletableFuture<Void> markSources() {
        if (context.directory().backups().setting().url().equals(archive.url())) {
            return CompletableFuture.completedFuture(null);
        }
        List<Origin> origins = tenants.values().stream()
                .filter(tenant -> !tenant.isCopy() && tenant.origin().hasLog())
                .map(TenantRestore::origin)
                .toList();
        Stream<Long> ofThisRun = origins.stream().map(origin -> origin.latest().cluster());
        return Sweep.over(
                        Stream.concat(restoredFrom.stream(), ofThisRun)
                                .distinct()
                                .toList(),
                        cluster -> archive.create(ArchivePaths.succeeded(cluster, heirId()), new ByteWriter()))
                .thenCompose(_ -> SourceArchives.remember(context, archive.url(), origins));
    }

    private CompletableFuture<Void> build() {
        if (tenants.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        long onRecord = tenants.values().stream()
                .mapToLong(TenantRestore::eraOnRecord)
                .max()
                .orElseThrow();
        return new NewEras(context)
                .claim(archive, onRecord)
                .thenCompose(era -> noteForks(era).thenApply(_ -> era))
                .thenCompose(era -> Sweep.over(
                        tenants.values(),
                        TENANTS_AT_ONCE,
                        tenant -> noting(
                                tenant.name(),
                                () -> tenant.run(era, () -> checkAgain(tenant)).thenAccept(results::add))));
    }

    private CompletableFuture<Void> noteForks(long era) {
        return Sweep.over(logs.entrySet(), log -> {
            List<Long> heirs = tenants.values().stream()
                    .filter(tenant -> !tenant.isCopy() && tenant.origin().base().cluster() == log.getKey())
                    .flatMap(TenantRestore::lineages)
                    .map(TenantLineage::id)
                    .toList();
            var fork = new Fork(log.getKey(), log.getValue().objects(), era);
            return heirs.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : patience.with(() -> fork.save(archive, heirs));
        });
    }

    private long heirId() {
        return context.directory().backups().heirId();
    }

    /** Turns a tenant's failure into its result. */
    private CompletableFuture<?> noting(String name, Supplier<CompletableFuture<?>> step) {
        if (isCalledOff) {
            throw calledOff();
        }
        return Futures.attempt(() -> takenOver.contains(name)
                        ? ServiceException.<Void>failed(Failure.CONFLICT, "a later restore has taken over")
                        : step.get().thenAccept(_ -> {}))
                .exceptionally(thrown -> {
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
        return chosenFolder == 0 ? "" : " of cluster " + ArchivePaths.number(chosenFolder);
    }
}
