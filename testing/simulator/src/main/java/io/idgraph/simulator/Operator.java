package io.idgraph.simulator;

import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.CensusView;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.node.Node;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.simulator.traffic.Households;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes the steps of {@code docs/recovery.md}, through any node that runs, and repeats each until it has worked. */
final class Operator {
    private static final long ASKING_GAP_MILLIS = 3_000;
    private static final int ASKINGS_MAX = 30;
    private static final long RESTORE_MILLIS_MAX = 120_000;

    /** Two rounds of freeing. */
    private static final long KEEPING_MILLIS = 11_000;

    /** What has become of a tenant after a loss. */
    enum Fate {
        SOUND,
        RECOVERED,
        DISCARDED
    }

    private final World world;
    private final Observer observer;
    private final Cluster cluster;
    private final Patience patience;
    private int jobs;

    Operator(World world, Observer observer, Cluster cluster) {
        this.world = world;
        this.observer = observer;
        this.cluster = cluster;
        patience = new Patience(world, cluster);
    }

    /** For a step that is to be repeated. */
    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new ServiceException(Failure.UNAVAILABLE, otherwise);
        }
    }

    /** Gives the answer, unless that is null. */
    <T> Optional<T> insist(String what, Function<Node, CompletableFuture<T>> call) {
        List<T> answer = new ArrayList<>();
        patience.eventually(() -> {
            ServiceException failure = attempt(what, call, answer::add);
            return failure == null
                    ? null
                    : "no answer to " + what + ": " + failure.getMessage() + "; " + cluster.ailment();
        });
        return Optional.ofNullable(answer.getFirst());
    }

    void setArchive(Collection<String> wanted) {
        insist("backup set", node -> node.backups().set(Cluster.ARCHIVE, OptionalLong.empty(), TimeLimit.NONE));
        insist(
                "backup now",
                node -> node.backups()
                        .snapshot("job-" + jobs, null, null, TimeLimit.NONE)
                        .thenAccept(progress -> {
                            jobs += progress.done() ? 1 : 0;
                            List<String> saved = progress.results().stream()
                                    .map(JobProgress.Result::tenant)
                                    .toList();
                            require(saved.containsAll(wanted), progress.toString());
                        }));
    }

    /** For a cluster that was restored from copies which name no archive. No tenant may have served until now. */
    void forgoArchive(String tenant) {
        patience.eventually(() -> {
            attempt("a tenant", node -> node.service().tenant(tenant), _ -> {
                throw new AssertionError("a promise was broken: a restored cluster served a tenant before backup off");
            });
            ServiceException refusal =
                    attempt("a put", node -> node.service().putTenant(tenant, PolicyChange.NONE), _ -> {
                        throw new AssertionError(
                                "a promise was broken: a restored cluster took a write before backup off");
                    });
            return refusal != null
                            && refusal.getMessage().contains("backup off")
                            && cluster.listsProblem("restore_needs_archive")
                    ? null
                    : "nothing names the next step: " + refusal + ", " + problems();
        });
        insist("backup off", node -> node.backups().turnOff(TimeLimit.NONE));
    }

    /** Accepts losses until no shard or restore waits, and gives the census that follows. */
    CensusView acceptLosses(List<String> gone, int censusBefore) {
        List<CensusView> census = new ArrayList<>();
        List<StallReport> stalls = new ArrayList<>();
        for (int asked = 0; asked < ASKINGS_MAX; asked++) {
            world.runFor(ASKING_GAP_MILLIS);
            boolean isAnswered = attempt(
                                    "accept-loss", node -> node.administration().acceptLoss(gone), stalls::add)
                            == null
                    && stalls.getLast().stalls().isEmpty()
                    && attempt("the census", node -> node.administration().census(), census::add) == null;
            if (isAnswered
                    && !census.getLast().isOpen()
                    && census.getLast().lastEnded() > censusBefore
                    && cluster.hasEveryLeader()) {
                return census.getLast();
            }
        }
        throw new AssertionError(
                "the loss was not got over: " + stalls.reversed().stream().findFirst() + ", " + problems());
    }

    /** Accepts the loss of one shard, while others may go on waiting. */
    void reopen(int shard, List<String> gone) {
        patience.eventually(() -> {
            List<StallReport> stalls = new ArrayList<>();
            attempt("accept-loss", node -> node.administration().acceptLoss(gone), stalls::add);
            world.runFor(ASKING_GAP_MILLIS);
            boolean isLed = cluster.nodes().stream()
                    .flatMap(node -> node.groups().stream())
                    .anyMatch(group -> group.id() == shard && group.isLeader());
            return isLed ? null : "shard " + shard + " was not reopened: " + stalls;
        });
    }

    CensusView census() {
        return insist("the census", node -> node.administration().census()).orElseThrow();
    }

    /**
     * Brings the tenant back if it is set aside, losing as little as possible. Its old records must outlast that.
     *
     * @param hasArchive no fault here takes an erasure from it, so then none may be said to be lost
     * @param onConsent runs before a loss is agreed to
     */
    Fate recoverIfSetAside(String name, int partitions, boolean hasArchive, Runnable onConsent) {
        if (!isSetAside(name)) {
            return Fate.SOUND;
        }
        TenantEntry old =
                insist("the tenant", node -> node.service().tenant(name)).orElseThrow();
        Set<Integer> holders = shardsWithRecordsOf(old.id());
        world.runFor(KEEPING_MILLIS);
        requireKept(old, holders);
        if (recover(old, RecoveryRequest.EXACT)) {
            observer.count("drill: an exact recovery", 1);
            return Fate.RECOVERED;
        }
        onConsent.run();
        if (recover(old, RecoveryRequest.WITH_LOSS)
                || (!hasArchive && recover(old, RecoveryRequest.WITH_LOSS.acceptingLostErasures()))) {
            observer.count("drill: a recovery with a loss", 1);
            world.runFor(KEEPING_MILLIS);
            requireKept(old, holders);
            return Fate.RECOVERED;
        }
        if (!recover(old, new RecoveryRequest(true, false, false, Households.policy(partitions)))) {
            throw new AssertionError(name + " cannot even be discarded");
        }
        observer.count("drill: a discard", 1);
        return Fate.DISCARDED;
    }

    void restoreAll(Collection<String> wanted) {
        patience.eventually(() -> {
            RestoreProgress ended = restore(RestoreRequest.ofAll(Cluster.ARCHIVE));
            boolean isWhole = ended.results().stream()
                    .filter(result -> result.status() != RestoreProgress.Status.FAILED)
                    .map(RestoreProgress.Result::tenant)
                    .toList()
                    .containsAll(wanted);
            return isWhole && ended.error() == null ? null : "not all were restored: " + ended;
        });
    }

    /** Follows the job on one node to its end, and gives all its results. It ends with an error if that node stops. */
    RestoreProgress restore(RestoreRequest request) {
        SimulatedNode via = anyRunningNode();
        List<RestoreProgress.Result> results = new ArrayList<>();
        String job = world.await(
                via.call(
                                "restore",
                                node -> CompletableFuture.completedFuture(
                                        node.service().beginRestore(request)))
                        .exceptionally(_ -> ""),
                Patience.LIMIT_MILLIS);
        for (long deadline = world.millis() + RESTORE_MILLIS_MAX; world.millis() < deadline; ) {
            RestoreProgress progress = world.await(
                    via.call("restore", node -> node.service().restoreProgress(job, results.size()))
                            .exceptionally(thrown -> new RestoreProgress(true, 0, thrown.toString(), List.of())),
                    Patience.LIMIT_MILLIS);
            results.addAll(progress.results());
            if (progress.done() || progress.error() != null) {
                return new RestoreProgress(true, progress.share(), progress.error(), results);
            }
        }
        throw new AssertionError("a restore does not end: " + request + ", " + problems());
    }

    /** Commits a wish that the planner might have had, if the control group has a leader. */
    void wish(Change wish) {
        byte[] entry =
                new ByteWriter().u8(1).list(List.of(wish), Change::writeTo).toBytes();
        cluster.nodes()
                .forEach(node -> Futures.detach(node.call("a wish", running -> {
                    Group control = running.replicas().group(ShardEntry.CONTROL_GROUP);
                    return control != null && control.isLeader()
                            ? control.propose(entry).thenAccept(_ -> {})
                            : CompletableFuture.<Void>completedFuture(null);
                })));
    }

    SimulatedNode anyRunningNode() {
        List<SimulatedNode> running = cluster.members().stream()
                .filter(node -> node.machine().isRunning())
                .toList();
        return world.pick(running.isEmpty() ? cluster.members() : running);
    }

    private boolean isSetAside(String name) {
        return insist(
                        "a description of " + name,
                        node -> node.service()
                                .tenant(name)
                                .thenCompose(node.service()::describe)
                                .thenApply(_ -> false)
                                .exceptionallyCompose(
                                        thrown -> ServiceException.of(thrown).failure() == Failure.SET_ASIDE
                                                ? CompletableFuture.completedFuture(true)
                                                : CompletableFuture.failedFuture(thrown)))
                .orElseThrow();
    }

    /** False if it is refused. */
    private boolean recover(TenantEntry old, RecoveryRequest request) {
        return insist(
                        "tenant recover " + old.name(),
                        node -> node.service()
                                .tenant(old.name())
                                .thenCompose(listed -> listed.id() != old.id()
                                        ? CompletableFuture.completedFuture(true)
                                        : node.service().recover(old, request).thenApply(progress -> {
                                            require(progress.done(), "under way");
                                            return true;
                                        }))
                                .exceptionallyCompose(thrown -> {
                                    ServiceException failure = ServiceException.of(thrown);
                                    observer.trace(() -> "tenant recover " + old.name() + ": " + failure.getMessage());
                                    boolean isRefused = failure.failure() == Failure.CONFLICT
                                            && failure.getMessage().contains("with --");
                                    return isRefused
                                            ? CompletableFuture.completedFuture(false)
                                            : CompletableFuture.failedFuture(thrown);
                                }))
                .orElseThrow();
    }

    private void requireKept(TenantEntry tenant, Set<Integer> holders) {
        patience.eventually(() -> shardsWithRecordsOf(tenant.id()).containsAll(holders)
                ? null
                : "a promise was broken: records of " + tenant.name() + " on shards " + holders
                        + " were freed unasked");
    }

    /** By their leaders, since another replica may be one of a lost history. */
    private Set<Integer> shardsWithRecordsOf(int tenant) {
        return cluster.nodes().stream()
                .flatMap(node -> node.peekAll(loop -> loop))
                .flatMap(loop -> loop.loads().stream()
                        .filter(shard -> loop.replicas().groups().stream()
                                .anyMatch(group -> group.id() == shard.shard() && group.isLeader())))
                .filter(shard ->
                        shard.tenants().stream().anyMatch(part -> part.tenant() == tenant && part.homeMoves() >= 0))
                .map(ShardLoad::shard)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private List<Problem> problems() {
        return cluster.nodes().stream()
                .flatMap(node -> node.peekAll(Node::problems).flatMap(List::stream))
                .distinct()
                .toList();
    }

    private <T> @Nullable ServiceException attempt(
            String what, Function<Node, CompletableFuture<T>> call, Consumer<T> onAnswer) {
        return world.await(
                        anyRunningNode().call(what, call).handle((answer, thrown) -> {
                            if (thrown == null) {
                                onAnswer.accept(answer);
                            }
                            return Optional.ofNullable(thrown).map(ServiceException::of);
                        }),
                        Patience.LIMIT_MILLIS)
                .orElse(null);
    }
}
