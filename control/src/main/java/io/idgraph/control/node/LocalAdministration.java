package io.idgraph.control.node;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.CensusView;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ClusterView.NodeProblem;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.LossRecords;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.ClusterViews;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.control.placement.Observations;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keys, tenant lists and cluster operations, as asked of this node. */
public final class LocalAdministration implements Administration {
    /** Leaves time, within the 8 seconds promised, for the steps that come before or after a call. */
    private static final long CALL_MILLIS = 4_500;

    /** Kept back from a request's time, so that it is answered with what is known by then. */
    private static final long ANSWER_MILLIS = 200;

    /** Well within the time for which a survey lets nodes be given orders. */
    private static final long LIFT_MILLIS = 1_000;

    private static final long VIEW_MILLIS = 2_500;
    private static final long VIEW_KEPT_MILLIS_PER_NODE = 5;

    /** Beyond this size, a view of the cluster is shared among callers, and not every node is asked for its problems. */
    private static final int NODES_ASKED_MAX = 32;

    private final Loop loop;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final LocalDirectory directory;
    private final Heartbeats heartbeats;
    private final Absences absences;
    private final KeyLease lease;
    private final RestoreBarrier gathering;
    private final ClockSteps clockSteps;
    private final CompletableFuture<Void> firstContact;
    private final TimeLimit limit;
    private @Nullable CompletableFuture<ClusterView> view;

    /** Keys wait for the first heartbeat, since the saved copy may hold some revoked while this node was stopped. */
    public LocalAdministration(
            Loop loop,
            CatalogCopy copy,
            ControlLink link,
            LocalDirectory directory,
            Heartbeats heartbeats,
            Absences absences,
            KeyLease lease,
            RestoreBarrier gathering,
            ClockSteps clockSteps) {
        this(loop, copy, link, directory, heartbeats, absences, lease, gathering, clockSteps, TimeLimit.NONE);
    }

    private LocalAdministration(
            Loop loop,
            CatalogCopy copy,
            ControlLink link,
            LocalDirectory directory,
            Heartbeats heartbeats,
            Absences absences,
            KeyLease lease,
            RestoreBarrier gathering,
            ClockSteps clockSteps,
            TimeLimit limit) {
        this.clockSteps = clockSteps;
        this.limit = limit;
        this.loop = loop;
        this.copy = copy;
        this.link = link;
        this.directory = directory;
        this.heartbeats = heartbeats;
        this.absences = absences;
        this.lease = lease;
        this.gathering = gathering;
        this.firstContact = heartbeats.firstContact();
    }

    @Override
    public Administration within(TimeLimit ofRequest) {
        return new LocalAdministration(
                loop, copy, link, directory, heartbeats, absences, lease, gathering, clockSteps, ofRequest);
    }

    @Override
    public @Nullable KeyEntry cachedKey(KeyHash hash) {
        long now = loop.millis();
        boolean isCurrent =
                firstContact.isDone() && lease.holdsAt(now) && !absences.mayHaveMissedNews(now) && !copy.isOutsider();
        Catalog catalog = copy.catalog();
        return isCurrent && whyKeysWait(catalog) == null ? catalog.keys().find(hash) : null;
    }

    @Override
    public boolean isRevoked(KeyHash hash) {
        return copy.catalog().keys().find(hash) == null;
    }

    @Override
    public @Nullable TenantEntry cachedTenant(String name) {
        return directory.cachedTenant(name);
    }

    @Override
    public @Nullable Long cachedLastDeletion() {
        Catalog catalog = copy.catalog();
        return Feature.NUMBERED_DELETIONS.isOnAt(catalog.level())
                ? catalog.deleted().lastVersion()
                : null;
    }

    @Override
    public long cachedLastDeletionOf(String name) {
        return copy.catalog().deleted().lastVersionOf(name);
    }

    @Override
    public long cachedDeletionTimeOf(String name) {
        return directory.deletions().lastSentAt(name);
    }

    @Override
    public long timesInDoubtUntil() {
        return clockSteps.timesInDoubtUntil();
    }

    @Override
    public CompletableFuture<String> keySalt() {
        CompletableFuture<Void> known =
                copy.catalog().mark() == 0 ? link.refresh(deadline()) : CompletableFuture.completedFuture(null);
        return known.thenApply(_ ->
                clusterId() + " " + copy.catalog().mark() + " " + copy.catalog().lossSeconds());
    }

    @Override
    public List<TenantEntry> cachedTenants() {
        return copy.catalog().image().listTenants();
    }

    @Override
    public ClusterView cachedCluster() {
        return heartbeats
                .roster()
                .observations(copy.catalog())
                .view(copy.catalog(), null, List.of())
                .byNode();
    }

    @Override
    public CompletableFuture<KeyEntry> key(KeyHash hash) {
        long deadline = deadline();
        return link.await(firstContact, deadline)
                .thenCompose(_ -> link.await(absences.madeUpFor(), deadline))
                .thenCompose(_ -> link.await(lease.settled(), deadline))
                .thenRun(lease::require)
                .thenCompose(_ -> cachedKey(hash) != null
                        ? firstContact
                        : link.refreshUnless(() -> cachedKey(hash) != null, deadline))
                .thenApply(_ -> require(hash));
    }

    @Override
    public CompletableFuture<KeyEntry> createKey(
            String tenant, KeyHash hash, KeyScope scope, String name, List<String> types) {
        return Futures.attempt(() -> {
            var key = new KeyEntry(hash, tenant, scope, directory.roughMillis(), name, types);
            if (!key.fitsLevel(copy.catalog().level())) {
                throw new ServiceException(
                        Failure.CONFLICT, "a key can have types only after idgraph upgrade finalize");
            }
            return link.askLeader(ControlRequest.CREATE_KEY, out -> key.writeTo(out.string(tenant)), deadline())
                    .thenApply(_ ->
                            Objects.requireNonNullElse(copy.catalog().keys().find(hash), key));
        });
    }

    @Override
    public CompletableFuture<List<KeyEntry>> keys(String tenant) {
        TenantEntry meant = cachedTenant(tenant);
        return link.refresh(deadline()).thenApply(_ -> {
            if (!tenant.equals(KeyEntry.EVERY_TENANT)) {
                directory.require(tenant).requireSameAs(meant);
            }
            return copy.catalog().keys().of(tenant);
        });
    }

    @Override
    public CompletableFuture<List<String>> revokeKey(String tenant, String keyId) {
        long deadline = deadline();
        return keys(tenant)
                .thenApply(keys -> keys.stream()
                        .map(KeyEntry::hash)
                        .filter(hash -> hash.id().equals(keyId))
                        .findFirst()
                        // The answer to an earlier attempt may have been lost.
                        .or(() -> Optional.ofNullable(copy.catalog().keys().findRevoked(keyId)))
                        .orElseThrow(LocalAdministration::noSuchKey))
                .thenCompose(hash -> link.askLeaderUntilAnswered(
                                ControlRequest.REVOKE_KEY, out -> hash.writeTo(out.string(tenant)), deadline)
                        .thenCompose(_ -> spreadRevocation(hash)));
    }

    private CompletableFuture<List<String>> spreadRevocation(KeyHash hash) {
        long deadline = Math.min(loop.millis() + ControlLink.SPREAD_MILLIS, deadline() - ANSWER_MILLIS);
        return link.spread(link.mayServe(), ControlRequest.DROP_KEY, hash::writeTo, deadline);
    }

    @Override
    public CompletableFuture<List<TenantEntry>> tenants() {
        return link.refresh(deadline())
                .thenApply(_ -> cachedTenants())
                .thenCompose(tenants -> loop.aside(() -> tenants.stream()
                        .sorted(Comparator.comparing(TenantEntry::name))
                        .toList()));
    }

    @Override
    public CompletableFuture<ClusterView> cluster() {
        int nodes = copy.catalog().nodes().size();
        if (nodes <= NODES_ASKED_MAX) {
            return fetchView();
        }
        // A view grows with the cluster, and so does the number of nodes that may be asked for one.
        if (view == null) {
            view = fetchView();
            Futures.whenDone(view, (_, _) -> loop.schedule(VIEW_KEPT_MILLIS_PER_NODE * nodes, () -> view = null));
        }
        return view;
    }

    @Override
    public String clusterId() {
        return gathering.identity().cluster().toString();
    }

    @Override
    public int level() {
        return gathering.identity().current();
    }

    @Override
    public CompletableFuture<Integer> finalizeUpgrade() {
        return new Finalization(loop, copy, link, deadline() - ANSWER_MILLIS).run();
    }

    private CompletableFuture<ClusterView> fetchView() {
        return link.askLeader(ControlRequest.VIEW, _ -> {}, loop.millis() + VIEW_MILLIS)
                .thenApply(ClusterViews::read)
                .exceptionallyCompose(_ ->
                        surveyProblems().thenApply(problems -> Observations.NONE.view(copy.catalog(), null, problems)))
                .thenApply(ClusterView::byNode);
    }

    /** A request that would be refused is not sent, since a late repeat of it might succeed after the refusal. */
    @Override
    public CompletableFuture<Void> decommission(String node) {
        long deadline = deadline();
        return link.refresh(deadline)
                .thenRun(() -> requireCanLeave(node))
                .thenCompose(_ -> link.askLeader(ControlRequest.DECOMMISSION, out -> out.string(node), deadline))
                .thenRun(() -> {
                    if (isActive(node)) {
                        throw tooFewNodes(node);
                    }
                });
    }

    @Override
    public List<String> cachedUnconfirmedLeavers() {
        return LoopIds.nodesOf(copy.catalog().unconfirmedLeavers());
    }

    @Override
    public CompletableFuture<Void> declareDead(String node) {
        long deadline = deadline();
        return link.refresh(deadline).thenCompose(_ -> {
            if (isActive(node) || !copy.catalog().isRetired(node)) {
                throw new ServiceException(Failure.CONFLICT, node + " has not left the cluster; decommission it first");
            }
            List<String> loops = LoopIds.within(
                    List.of(node), copy.catalog().nodes().stream().map(NodeEntry::id));
            return link.commit(
                    deadline, loops.stream().map(Change.NodeLeft::new).toArray(Change[]::new));
        });
    }

    @Override
    public CompletableFuture<CensusView> census() {
        return link.refresh(deadline()).thenApply(_ -> {
            LossRecords losses = copy.catalog().losses();
            SortedMap<String, Verdict> verdicts = new TreeMap<>();
            for (TenantEntry tenant : cachedTenants()) {
                Optional.ofNullable(losses.verdictOn(tenant.id()))
                        .filter(verdict -> verdict.census() > 0)
                        .ifPresent(verdict -> verdicts.put(tenant.name(), verdict));
            }
            return new CensusView(
                    losses.openCensus() != null, losses.lastCensusEnded(), losses.areKeysSuspended(), verdicts);
        });
    }

    @Override
    public CompletableFuture<Void> resumeKeys() {
        return link.commit(deadline(), new Change.KeysResumed());
    }

    @Override
    public CompletableFuture<StallReport> stalls() {
        return gathering.answersForStalls()
                ? gathering.stalls()
                : StallSurvey.of(link).thenApply(StallSurvey::report);
    }

    @Override
    public CompletableFuture<StallReport> acceptLoss(List<String> gone) {
        if (gathering.answersForStalls()) {
            gathering.giveUp(gone);
            return stalls();
        }
        return afterSurvey(survey -> survey.acceptLoss(gone));
    }

    @Override
    public CompletableFuture<StallReport> vouch(List<String> nodes) {
        return nodes.stream()
                .filter(node -> !LoopIds.nodesOf(link.knownNodes()).contains(node))
                .findFirst()
                .map(node -> ServiceException.<StallReport>failed(Failure.NOT_FOUND, "there is no node named " + node))
                .orElseGet(() ->
                        afterSurvey(survey -> liftHolds(nodes).thenCompose(_ -> survey.vouch(nodes, level()))));
    }

    /** Never fails, since the control group may itself be waiting for this word. What still waits is listed as a problem. */
    private CompletableFuture<Void> liftHolds(List<String> vouchedFor) {
        LossRecords losses = copy.catalog().losses();
        List<String> forked = losses.holds().forkedNodes();
        if ((forked.isEmpty() && !losses.holds().awaitsComparison())
                || !LoopIds.areMostOn(directory.nodesOf(ShardEntry.CONTROL_GROUP), vouchedFor)) {
            return CompletableFuture.completedFuture(null);
        }
        return link.commit(loop.millis() + LIFT_MILLIS, new Change.HoldsLifted(losses.versionAtLoss(), forked))
                .exceptionally(Futures.fallingBackTo(() -> null));
    }

    private CompletableFuture<StallReport> afterSurvey(Function<StallSurvey, CompletableFuture<StallSurvey>> order) {
        return StallSurvey.of(link)
                .thenCompose(survey ->
                        limit.millisLeft() > 0 ? order.apply(survey) : CompletableFuture.completedFuture(survey))
                .thenApply(StallSurvey::report);
    }

    private CompletableFuture<List<NodeProblem>> surveyProblems() {
        List<NodeProblem> found = new ArrayList<>();
        List<CompletableFuture<Boolean>> answers = Stream.concat(
                        Stream.of(link.localNode()), link.knownNodes().stream())
                .distinct()
                .limit(NODES_ASKED_MAX)
                .map(node -> link.askPeer(node, ControlRequest.PROBLEMS, _ -> {})
                        .thenApply(reply -> found.addAll(reply.list(in -> new NodeProblem(node, Problem.read(in)))))
                        .exceptionally(_ -> false))
                .toList();
        return Futures.all(answers)
                .thenApply(_ -> found.stream()
                        .sorted(Comparator.comparing(NodeProblem::node))
                        .toList());
    }

    private void requireCanLeave(String node) {
        if (isActive(node) && !copy.catalog().canSpareNode()) {
            throw tooFewNodes(node);
        }
    }

    private boolean isActive(String id) {
        NodeEntry node = copy.catalog().node(id);
        if (node == null || !LoopIds.isFirst(id)) {
            throw new ServiceException(Failure.NOT_FOUND, "there is no node named " + id);
        }
        return node.isActive();
    }

    private KeyEntry require(KeyHash hash) {
        lease.require();
        String obstacle = whyKeysWait(copy.catalog());
        if (obstacle != null) {
            throw new ServiceException(Failure.UNAVAILABLE, obstacle);
        }
        KeyEntry key = copy.catalog().keys().find(hash);
        if (key == null) {
            throw noSuchKey();
        }
        return key;
    }

    /** A key that was made after the backup is unknown, but gets the same answer, so that its sender keeps its events. */
    private static @Nullable String whyKeysWait(Catalog catalog) {
        if (!catalog.losses().holds().forkedNodes().isEmpty()) {
            return ForkWatch.REFUSAL;
        }
        if (catalog.losses().holdsAllTenants()) {
            return "the cluster was restored, and its census has not ended";
        }
        if (catalog.losses().holds().awaitsComparison()) {
            return "keys wait after a reboot until the archive has answered; see idgraph status";
        }
        return catalog.losses().areKeysSuspended()
                ? "keys are suspended since the cluster was restored, until an operator resumes them"
                : null;
    }

    private long deadline() {
        return limit.deadline(loop, CALL_MILLIS);
    }

    private static ServiceException tooFewNodes(String node) {
        return new ServiceException(
                Failure.CONFLICT, "a cluster needs three nodes; add one before decommissioning " + node);
    }

    private static ServiceException noSuchKey() {
        return new ServiceException(Failure.NOT_FOUND, "there is no such key");
    }
}
