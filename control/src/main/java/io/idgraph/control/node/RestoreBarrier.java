package io.idgraph.control.node;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.identity.Identity;
import io.idgraph.control.identity.RestorePlan;
import io.idgraph.control.identity.RestorePlanner;
import io.idgraph.control.identity.Seal;
import io.idgraph.control.identity.SealReport;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.Restart;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the sealed nodes of one restore to one {@link RestorePlan}.
 *
 * <p>Their reports spread the newest directory, and the nodes that an operator has named as gone. The first of the
 * remaining listed nodes makes the plan, once all of those have saved and reported the same two. A node takes a plan
 * from any marked node that is not gone. So if a plan's maker is given up, either a remaining node has its plan and
 * passes it on, or none will ever take it.
 *
 * <p>No directory passes between two histories, and no plan is made until one of them is named as gone. Versions leap at
 * random, so the higher one need not be the one that is wanted.
 */
public final class RestoreBarrier {
    private static final long TICK_MILLIS = 250;
    private static final long PRESENT_MILLIS = 3_000;

    /** Time for nodes that only a newer directory lists to start, and call their seeds. */
    private static final long UNLISTED_WAIT_MILLIS = 5_000;

    /** How many of the first nodes it tries at once, when looking for one that answers. */
    private static final int TRIED_MAX = 32;

    private final Platform platform;
    private final NodeInfo self;
    private final List<String> seeds;
    private final Identity identity;
    private final CatalogCopy copy;
    private final NavigableMap<String, Heard> heard = new TreeMap<>();
    private @Nullable Replicas replicas;
    private long lastIncompleteMillis;
    private boolean isFollowing;
    private boolean isJoining;

    private enum Kind {
        REPORT,
        ANSWER,
        PLAN,
        /** Only makes an empty node dial its seeds. */
        KNOCK
    }

    /**
     * @param skipped the nodes whose directories have changes that the sender's history lacks
     * @param rivals the nodes of other histories than the sender's
     */
    private record Heard(
            SealReport report, List<String> awaited, List<String> skipped, List<String> rivals, long atMillis) {}

    public RestoreBarrier(Platform platform, NodeInfo self, List<String> seeds, Identity identity, CatalogCopy copy) {
        this.platform = platform;
        this.self = self;
        this.seeds = seeds;
        this.identity = identity;
        this.copy = copy;
        RestorePlan plan = identity.plan();
        if (plan != null && !isOver()) {
            learnAddresses(plan);
        }
    }

    /** Calls back once this node has the directory of its present cluster, which is usually at once. */
    public void start(Replicas started, Runnable whenOver) {
        replicas = started;
        if (identity.isSealed()) {
            started.awaitRestarts();
        }
        lastIncompleteMillis = platform.loop().millis();
        platform.network().listen(Network.Lane.RESTORE, (from, message) -> receive(from, new ByteReader(message)));
        tick(whenOver);
    }

    /**
     * False while the node is in no cluster, or its directory may be that of the one which was restored. A node that joined
     * too late for the plan cannot tell by itself, and its peers may still pass on the old directory.
     */
    public boolean isOver() {
        RestorePlan plan = identity.plan();
        return identity.cluster().isKnown()
                && !identity.isSealed()
                && !(plan == null
                        ? identity.cluster().isRestored() && copy.awaitsLeader()
                        : plan.isAwaitedBy(copy.catalog()));
    }

    Identity identity() {
        return identity;
    }

    /** A node that answers is not given up, unless it is of another history. */
    void giveUp(List<String> nodes) {
        identity.giveUp(LoopIds.within(nodes, obstacles().stream()));
    }

    /** Whether no peer would answer a survey. */
    boolean answersForStalls() {
        return identity.isSealed() || !identity.cluster().isKnown();
    }

    CompletableFuture<StallReport> stalls() {
        return identity.seal() == null
                ? ServiceException.failed(Failure.UNAVAILABLE, "this node has not joined a cluster")
                : CompletableFuture.completedFuture(new StallReport(List.of(stall()), List.of()));
    }

    public List<Problem> problems() {
        List<String> rivals = identity.isSealed() && !isFollowing ? rivals() : List.of();
        if (!rivals.isEmpty()) {
            return List.of(new Problem("restore_waits", describeFork(rivals)));
        }
        return identity.isSealed() && !stall().isReopening()
                ? List.of(new Problem("restore_waits", stall().explanation()))
                : List.of();
    }

    private String describeFork(List<String> rivals) {
        List<String> own = Stream.concat(Stream.of(self.id()), markedNodes())
                .filter(node -> !rivals.contains(node))
                .sorted()
                .toList();
        return "the marked nodes are of two histories: %s, and %s. Choose one, and name the other's nodes to a node that you keep, with idgraph accept-loss --gone"
                .formatted(LoopIds.nodesOf(own), LoopIds.nodesOf(rivals));
    }

    private Stall stall() {
        List<String> awaited = obstacles();
        // Stand-ins are needed only if under three nodes are marked, and then report to each of those.
        boolean isComplete = awaited.isEmpty()
                && (canHoldGroup(expected())
                        || canHoldGroup(
                                Stream.concat(present(), Stream.of(self.id())).toList()));
        return new Stall(
                ShardEntry.CONTROL_GROUP,
                isComplete || isFollowing ? Stall.Cause.REOPENING : Stall.Cause.RESTORE_WAITS,
                chair(),
                isFollowing ? List.of() : awaited,
                List.of(),
                List.of());
    }

    private void tick(Runnable whenOver) {
        if (isJoining && identity.cluster().isRestored() && !identity.isSealed()) {
            copy.awaitLeader();
        }
        isJoining = !identity.cluster().isKnown() && !identity.isSealed();
        if (isOver()) {
            heard.clear();
            whenOver.run();
            return;
        }
        platform.loop().schedule(identity.isSealed() ? TICK_MILLIS : TICK_MILLIS / 5, () -> tick(whenOver));
        if (identity.seal() != null) {
            Futures.detach(copy.save());
            giveUpLaterLoops();
            recipients().forEach(node -> report(node, Kind.REPORT));
            planIfAgreed();
        } else if (!identity.cluster().isKnown()) {
            identity.guides().forEach(seed -> send(seed, new ByteWriter().constant(Kind.KNOCK)));
        }
    }

    private void giveUpLaterLoops() {
        Seal seal = identity.seal();
        if (seal != null && !seal.isStandIn()) {
            identity.giveUp(LoopIds.within(
                    List.of(self.id()), expected().stream().filter(loop -> LoopIds.indexOf(loop) >= seal.loops())));
        }
    }

    /** The seeds hear from all, since only they can be found when the addresses are new. */
    private Stream<String> recipients() {
        String chair = chair();
        return Stream.of(
                        seeds.stream(),
                        expected().stream().limit(TRIED_MAX).filter(node -> node.compareTo(chair) < 0 || isStandIn()),
                        chair.equals(self.id())
                                ? expected().stream().filter(node -> !isPresent(node))
                                : Stream.of(chair),
                        canHoldGroup(expected()) ? Stream.<String>empty() : present())
                .flatMap(nodes -> nodes)
                .filter(node -> !node.equals(self.id()))
                .distinct();
    }

    private void receive(String from, ByteReader in) {
        Kind kind = in.constant(Kind.values());
        Seal own = identity.seal();
        RestorePlan plan = identity.plan();
        if (kind == Kind.KNOCK) {
            return;
        }
        if (own == null) {
            if (plan != null && kind != Kind.PLAN) {
                send(from, new ByteWriter().constant(Kind.PLAN).add(plan::writeTo));
            }
        } else if (kind == Kind.PLAN) {
            RestorePlan offered = RestorePlan.read(in);
            if (expected().contains(from) && offered.admits(self.id(), own)) {
                follow(offered);
            }
        } else {
            SealReport theirs = SealReport.read(in);
            take(
                    from,
                    new Heard(
                            theirs,
                            in.list(ByteReader::string),
                            in.list(ByteReader::string),
                            in.list(ByteReader::string),
                            platform.loop().millis()),
                    in.optional(Update::read));
            if (kind == Kind.REPORT) {
                // Only an answer carries the directory.
                report(from, theirs.directoryVersion() > copy.catalog().version() ? Kind.REPORT : Kind.ANSWER);
            }
        }
    }

    private void take(String from, Heard news, @Nullable Update update) {
        Seal theirs = news.report().seal();
        if (theirs.isStandIn() || !gone().contains(from)) {
            heard.put(from, news);
            identity.giveUp(theirs.gone());
            if (update != null) {
                copy.takeFromAnyHistory(update);
            }
        }
    }

    private void report(String node, Kind kind) {
        var out = new ByteWriter()
                .constant(kind)
                .add(ownReport()::writeTo)
                .strings(chair().equals(self.id()) ? awaited() : List.of())
                .strings(markedNodes().filter(this::isSkipped).toList())
                .strings(chair().equals(self.id()) ? rivals() : rivalsMet().toList());
        Heard known = heard.get(node);
        if (kind == Kind.ANSWER
                && known != null
                && !isSkipped(node)
                && known.report().directoryVersion() < copy.catalog().version()) {
            send(
                    node,
                    out.bool(true)
                            .raw(Update.writeEvenIfLarge(
                                            copy.catalog(), known.report().directoryVersion())
                                    .toBytes()));
        } else {
            send(node, out.bool(false));
        }
    }

    private SealReport ownReport() {
        boolean isSettled = identity.isSaved() && copy.isSaved() && !isFollowing;
        return new SealReport(
                Objects.requireNonNull(identity.seal()),
                self.address(),
                copy.catalog().version(),
                platform.loop().wallMillis(),
                isSettled ? Objects.requireNonNull(replicas).holdings() : null);
    }

    private void planIfAgreed() {
        List<String> expected = expected();
        SealReport own = ownReport();
        long now = platform.loop().millis();
        lastIncompleteMillis = obstacles().isEmpty() ? lastIncompleteMillis : now;
        if (expected.indexOf(self.id()) != 0
                || isStandIn()
                || own.holdings() == null
                || now - lastIncompleteMillis < UNLISTED_WAIT_MILLIS) {
            return;
        }
        NavigableMap<String, SealReport> reports = new TreeMap<>(Map.of(self.id(), own));
        present()
                .forEach(node -> reports.put(
                        node, Objects.requireNonNull(heard.get(node)).report()));
        reports.entrySet()
                .removeIf(report -> !report.getValue().concursWith(own)
                        || !(expected.contains(report.getKey())
                                || report.getValue().seal().isStandIn()
                                || isNewcomer(report.getKey())));
        if (reports.keySet().containsAll(expected) && canHoldGroup(reports.keySet())) {
            follow(new RestorePlanner(reports, copy.catalog())
                    .plan(platform.loop().random()));
        }
    }

    private static boolean canHoldGroup(Collection<String> loops) {
        return LoopIds.nodesOf(loops).size() >= ShardEntry.REPLICAS;
    }

    /** The promises go first, so that none is voided once the node has the new ID. */
    private void follow(RestorePlan plan) {
        Replicas local = Objects.requireNonNull(replicas);
        if (isFollowing || local.self() == null) {
            return;
        }
        isFollowing = true;
        learnAddresses(plan);
        NavigableMap<Integer, Restart> restarts = new TreeMap<>();
        if (plan.names(self.id(), Objects.requireNonNull(identity.seal()))) {
            plan.groups().keySet().forEach(group -> restarts.put(group, plan.restartOf(group)));
        }
        Futures.onSuccess(local.prepareRestarts(restarts), _ -> identity.follow(plan));
    }

    /** The listed nodes that are not gone, in order. */
    private List<String> expected() {
        List<String> listed = copy.catalog().nodes().stream()
                .filter(node -> !node.isRetired())
                .map(NodeEntry::id)
                .toList();
        Set<String> gone = Set.copyOf(gone());
        return (listed.isEmpty() ? seeds : listed)
                .stream().filter(node -> !gone.contains(node)).toList();
    }

    /** It joined so shortly before the copies were made that no saved directory lists it. */
    private boolean isNewcomer(String node) {
        return copy.catalog().node(node) == null && !gone().contains(node);
    }

    /** The first of those that answers. It hears from all, and tells them who is missing. */
    private String chair() {
        return expected().stream().filter(this::isMarkedAndPresent).findFirst().orElse(self.id());
    }

    private List<String> awaited() {
        Heard chair = heard.get(chair());
        return expected().stream()
                .filter(node -> !isMarkedAndPresent(node)
                        && (chair == null || chair.awaited().contains(node)))
                .toList();
    }

    /** The nodes that must come, or be named as gone. */
    private List<String> obstacles() {
        return Stream.concat(awaited().stream(), rivals().stream()).distinct().toList();
    }

    /** The marked nodes of other histories. Only the chair passes on hearsay, which would else go round for ever. */
    private List<String> rivals() {
        Set<String> met = rivalsMet().collect(Collectors.toSet());
        Stream<String> told = markedNodes()
                .filter(node -> isPresent(node) && !met.contains(node))
                .flatMap(node -> heardFrom(node).rivals().stream());
        return Stream.concat(met.stream(), told)
                .filter(node -> !node.equals(self.id()) && !gone().contains(node))
                .distinct()
                .sorted()
                .toList();
    }

    /** Only the higher version shows a fork, so the lower one is told. */
    private Stream<String> rivalsMet() {
        return markedNodes()
                .filter(node -> isSkipped(node) || heardFrom(node).skipped().contains(self.id()));
    }

    private boolean isSkipped(String node) {
        SealReport report = heardFrom(node).report();
        return !report.seal().isStandIn() && copy.catalog().hasSkipped(report.directoryVersion());
    }

    /** Those that have reported and are not gone, even if they have fallen silent. */
    private Stream<String> markedNodes() {
        return heard.keySet().stream()
                .filter(node -> !heardFrom(node).report().seal().isStandIn() && !gone().contains(node));
    }

    private Heard heardFrom(String node) {
        return Objects.requireNonNull(heard.get(node));
    }

    private Stream<String> present() {
        return heard.keySet().stream().filter(this::isPresent);
    }

    private boolean isPresent(String node) {
        Heard last = heard.get(node);
        return last != null && platform.loop().millis() - last.atMillis() < PRESENT_MILLIS;
    }

    private boolean isMarkedAndPresent(String node) {
        return node.equals(self.id())
                ? !isStandIn()
                : isPresent(node)
                        && !Objects.requireNonNull(heard.get(node))
                                .report()
                                .seal()
                                .isStandIn();
    }

    private boolean isStandIn() {
        Seal seal = identity.seal();
        return seal != null && seal.isStandIn();
    }

    private List<String> gone() {
        Seal seal = identity.seal();
        return seal == null ? List.of() : seal.gone();
    }

    private void learnAddresses(RestorePlan plan) {
        plan.participants().forEach((node, participant) -> platform.network().learn(node, participant.address()));
    }

    private void send(String node, ByteWriter message) {
        platform.network().send(node, Network.Lane.RESTORE, message.toBytes());
    }
}
