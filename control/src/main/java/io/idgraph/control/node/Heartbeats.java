package io.idgraph.control.node;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Feature;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.control.message.LeaderRoster;
import io.idgraph.control.message.NodeLoad;
import io.idgraph.control.message.Report;
import io.idgraph.control.placement.Health;
import io.idgraph.control.placement.LeaderTransfer;
import io.idgraph.control.placement.Sizing;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's only regular control traffic: one call to the control leader, which carries its report and brings back
 * news and orders. Joining is nothing more than the first of them.
 */
public final class Heartbeats {
    private static final long CALL_MILLIS = 1_000;

    /** How long after a missed beat the leader's last word is still believed. */
    private static final long BELIEF_MILLIS = 1_000;

    /** How much faster a node beats until it has joined, as founding a cluster takes several exchanges. */
    private static final int STARTING_PACE = 5;

    private final Loop loop;
    private final ControlSettings settings;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final Problems problems;
    private final LoadMeter meter;
    private final PeerNews news;
    private BooleanSupplier holdsAudit = () -> false;
    private BooleanSupplier awaitsAudit = () -> false;

    /** Until it has first been healthy. */
    private boolean mayLackAudit = true;

    private Supplier<List<Integer>> coldCopies = List::of;
    private BooleanSupplier steady = () -> false;
    private boolean joined;
    private volatile boolean up;
    private long answeredMillis = Long.MIN_VALUE;
    private @Nullable Report lastHeard;
    private LeaderRoster roster = LeaderRoster.NONE;
    private boolean accountedFor;
    private boolean calling;
    private long restEnd;
    private long nextBeat;
    private long nextLoads;

    public Heartbeats(
            Loop loop,
            ControlSettings settings,
            CatalogCopy copy,
            ControlLink link,
            PeerNews news,
            Problems problems,
            LoadMeter meter) {
        this.meter = meter;
        this.loop = loop;
        this.settings = settings;
        this.copy = copy;
        this.link = link;
        this.news = news;
        this.problems = problems;
        nextBeat = loop.millis();
        nextLoads = nextBeat;
        restEnd = nextBeat;
    }

    public void reportAudit(BooleanSupplier holdsAny, BooleanSupplier awaitsRefill) {
        holdsAudit = holdsAny;
        awaitsAudit = awaitsRefill;
    }

    public void reportColdCopies(Supplier<List<Integer>> source) {
        coldCopies = source;
    }

    public void start(LocalReplicas replicas, BooleanSupplier isSteady) {
        steady = isSteady;
        tick(replicas);
    }

    /** Completes when the control leader first answers, or has had a fair chance to. */
    public CompletableFuture<Void> firstContact() {
        return news.informed();
    }

    LeaderRoster roster() {
        return roster;
    }

    /** Whether the control leader has heard, or given up on, every node, and the catalog has what they told it. */
    boolean isEveryNodeAccountedFor() {
        return accountedFor && isAnswered();
    }

    public boolean isKnownToBeLed(int group) {
        return isAnswered() && roster.observations(copy.catalog()).leaders().containsKey(group);
    }

    boolean isAnyNodeUp() {
        return roster.observations(copy.catalog()).health().containsValue(Health.UP);
    }

    /** Whether this node knows enough of the cluster to take requests. */
    boolean hasJoined() {
        return joined;
    }

    boolean isSavingJoin() {
        return copy.isSavingJoin();
    }

    /** Whether it has joined, and reports itself as healthy. Any thread. */
    boolean isUp() {
        return up;
    }

    boolean isAnswered() {
        return wasAnsweredWithin(BELIEF_MILLIS);
    }

    /** Whether the control leader has answered since a beat was due this long ago. */
    boolean wasAnsweredWithin(long millis) {
        return answeredMillis
                >= loop.millis()
                        - millis
                        - settings.beatMillis(copy.catalog().nodes().size());
    }

    private void tick(LocalReplicas replicas) {
        Catalog catalog = copy.catalog();
        joined = joined || (firstContact().isDone() && catalog.openShards().size() >= Sizing.SHARDS_MIN);
        int pace = joined ? 1 : STARTING_PACE;
        replicas.foundGroups(catalog);
        problems.poll();
        Report report = replicas.report(
                // A cluster's first shards go to nodes that are up, and no node is steady before there are shards.
                (steady.getAsBoolean() && hasAudit(replicas))
                        || catalog.openShards().size() < Sizing.SHARDS_MIN,
                holdsAudit.getAsBoolean(),
                Feature.COLD_COPY_REPORTS.isOnAt(catalog.level()) ? coldCopies.get() : List.of(),
                this::isKnownToBeLed,
                problems.reported());
        up = joined && report.healthy();
        // Looking costs nothing, and lets the end of a recovery be told at once.
        loop.schedule(settings.heartbeatMillis() / (report.healthy() ? pace : STARTING_PACE), () -> tick(replicas));
        if (!calling && loop.millis() >= restEnd && (loop.millis() >= nextBeat || !report.equals(lastHeard))) {
            // Half a tick early, so that a timer's jitter does not put the beat off by a whole one.
            nextBeat = loop.millis()
                    + (settings.beatMillis(catalog.nodes().size()) - settings.heartbeatMillis() / 2) / pace;
            beat(replicas, report);
        }
    }

    /** An operator who sees the node up will replace the next disk. A cluster that is being founded has nothing to lose. */
    private boolean hasAudit(LocalReplicas replicas) {
        Catalog catalog = copy.catalog();
        mayLackAudit = mayLackAudit
                && copy.activeAtStart() == Long.MAX_VALUE
                && !(catalog.tenants().isEmpty() && catalog.deleted().all().isEmpty())
                && (!replicas.isDiskInCatalog() || awaitsAudit.getAsBoolean());
        return !mayLackAudit;
    }

    private void beat(LocalReplicas replicas, Report report) {
        boolean loadsDue = loop.millis() >= nextLoads;
        nextLoads = loadsDue ? loop.millis() + settings.balanceMillis() : nextLoads;
        NodeLoad load = loadsDue ? meter.read(replicas.loadsOfLedShards()) : null;
        calling = true;
        Consumer<ByteWriter> body = out -> {
            out.add(report.withLoad(load)::writeTo).i32(roster.checksum());
            if (load != null) {
                load.writeIdentifiers(out);
                if (Feature.STARVED_TIME.isOnAt(copy.catalog().level())) {
                    out.varint(load.starvedSeconds());
                }
            }
        };

        Futures.whenDone(
                link.askLeader(ControlRequest.HEARTBEAT, body, loop.millis() + CALL_MILLIS), loop, (reply, thrown) -> {
                    calling = false;
                    // Whatever happens to them all at once, the nodes then send about 2,000 beats a second at most.
                    restEnd = loop.millis() + copy.catalog().nodes().size() / 2;
                    if (thrown != null) {
                        link.fetchFromSomePeer();
                        return;
                    }
                    lastHeard = report;
                    answeredMillis = loop.millis();
                    copy.leaderAnswered();
                    news.leaderAnswered();
                    replicas.foundGroups(copy.catalog());
                    replicas.obey(copy.catalog(), reply.list(LeaderTransfer::read));
                    accountedFor = reply.bool();
                    if (reply.bool()) { // The leader lacks this node's loads, and plans nothing without them.
                        nextLoads = loop.millis();
                        nextBeat = nextLoads;
                    }
                    roster = roster.updatedBy(reply);
                });
    }
}
