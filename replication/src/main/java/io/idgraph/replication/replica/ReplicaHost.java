package io.idgraph.replication.replica;

import io.idgraph.platform.Disk;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Group;
import io.idgraph.replication.Guide;
import io.idgraph.replication.Holding;
import io.idgraph.replication.Member;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.Replicas.StateMachineFactory;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.Restart;
import io.idgraph.replication.Stall;
import io.idgraph.replication.TermSurvey;
import io.idgraph.replication.checkpoint.CheckpointFiles;
import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.log.FileCheck;
import io.idgraph.replication.log.Housekeeping;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.log.Scrub;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.Trust;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.recovery.RunCheck;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All of one node's replicas: routes their messages, gives them a heartbeat, and lets them checkpoint in turn. */
public final class ReplicaHost implements Replicas {
    private static final long FAILED_DISK_MILLIS = 10_000;
    private static final long FLAKY_DISK_MILLIS = 30_000;

    private final NodeContext context;
    private final NodeStore store;
    private final Map<Integer, Replica> replicas = new TreeMap<>();
    private final RunCheck runCheck;
    private final Scrub scrub;
    private final TermSurveys surveys;
    private @Nullable Member self;
    private boolean startsWithoutProof;

    public ReplicaHost(Platform platform, ReplicationSettings settings, StateMachineFactory machines) {
        this.context = new NodeContext(platform, settings, machines);
        this.store = context.store();
        this.scrub = new Scrub(store.io(), this::fileChecks);
        this.surveys = new TermSurveys(context, id -> {
            Replica replica = replicas.get(id);
            return replica == null ? null : replica.term();
        });
        this.runCheck = new RunCheck(context, () -> {
            self = new Member(context.self(), store.incarnation());
            all().forEach(Replica::proofLost);
        });
    }

    /** Must come before the start. Without it any clone that has run in a directory's place makes that old. */
    public void setHousekeeping(Housekeeping known) {
        store.log().setHousekeeping(known);
    }

    /** Gives an empty disk the founder's incarnation. Fails on a disk that has been used. */
    public static CompletableFuture<Void> format(Disk disk) {
        return NodeStore.format(disk, CheckpointFiles::isCheckpoint);
    }

    /** Declares that a stopped node's disk was put back from a snapshot, which nothing on it can show. */
    public static CompletableFuture<Void> markRestored(Disk disk) {
        return NodeStore.markRestored(disk);
    }

    /** Whether a stopped node's directory is a copy, or was marked, and has not run since. */
    public static boolean isCopy(Disk disk) throws IOException {
        return NodeStore.isCopy(disk);
    }

    /** Begins reading the disk, and returns at once. */
    public void start() {
        store.recover(logIsSound -> CheckpointFiles.recover(context.platform().disk(), store, logIsSound), () -> {
            self = new Member(context.self(), store.incarnation());
            store.groups().forEach(group -> replica(group.id()));
            if (startsWithoutProof) {
                store.giveUpProof();
            }
            runCheck.start();
            all().forEach(Replica::start);
            LoadOrder.arrange(replicas.values());
            Network network = context.platform().network();
            network.listen(Network.Lane.REPLICATION, (from, bytes) -> receive(from, Envelope.decode(bytes)));
            network.onUnreachable(node -> all().forEach(replica -> replica.suspect(node)));
            context.loop().every(context.settings().heartbeatMillis(), this::heartbeat);
        });
    }

    @Override
    public @Nullable Member self() {
        return self;
    }

    @Override
    public void consult(Guide guide) {
        context.surroundings().consult(guide);
    }

    @Override
    public @Nullable Group group(int id) {
        Replica replica = replicas.get(id);
        return replica != null && replica.mayAnswer() ? replica.group() : null;
    }

    @Override
    public Collection<Group> groups() {
        return replicas.values().stream()
                .filter(Replica::mayAnswer)
                .map(Replica::group)
                .toList();
    }

    @Override
    public TermSurvey surveyTerms(List<TermSurvey.Subject> subjects) {
        return surveys.begin(subjects);
    }

    @Override
    public void found(int id, List<Member> founders) {
        List<String> nodes = founders.stream().map(Member::node).distinct().toList();
        if (nodes.isEmpty() || nodes.size() > 3 || nodes.size() != founders.size()) {
            throw new IllegalArgumentException("a group needs one to three different founders, not " + founders);
        }
        if (self == null || !founders.contains(self)) {
            return;
        }
        if (store.group(id).isSaved()) {
            replica(id).recogniseAsFounder();
        } else {
            replica(id).found(new Membership(nodes, List.of()));
        }
    }

    @Override
    public List<Stall> stalls() {
        return replicas.values().stream()
                .flatMap(replica -> Stream.ofNullable(replica.stall()))
                .toList();
    }

    @Override
    public List<Integer> leaderless() {
        return copies().stream().filter(id -> replica(id).isLonely()).toList();
    }

    @Override
    public void vouch() {
        all().forEach(Replica::vouch);
    }

    @Override
    public void acceptLoss(Collection<Integer> groups, Collection<String> gone) {
        groups.stream()
                .map(replicas::get)
                .filter(Objects::nonNull)
                .forEach(replica -> replica.rescue().acceptLoss(gone));
    }

    @Override
    public List<Integer> copies() {
        return replicas.keySet().stream().filter(id -> store.group(id).hasLog()).toList();
    }

    @Override
    public boolean hasGivenUp(int id) {
        return context.guide().hasGivenUp(id);
    }

    @Override
    public void giveUpProof() {
        if (self == null) {
            startsWithoutProof = true;
        } else {
            store.giveUpProof();
            all().forEach(Replica::proofLost);
        }
    }

    @Override
    public @Nullable List<Holding> holdings() {
        return self == null || replicas.values().stream().anyMatch(Replica::isLoading)
                ? null
                : replicas.values().stream()
                        .map(replica -> replica.restarting().holding())
                        .toList();
    }

    @Override
    public void awaitRestarts() {
        store.withholdNote(true);
    }

    @Override
    public CompletableFuture<Void> prepareRestarts(NavigableMap<Integer, Restart> restarts) {
        store.withholdNote(false);
        store.forgetRunsOfPeers();
        List<Integer> held = copies();
        restarts.forEach((id, restart) -> {
            if (held.contains(id) || restart.members().contains(context.self())) {
                replica(id).restarting().prepare(restart);
                replica(id).start();
            }
        });
        var synced = new CompletableFuture<Void>();
        store.log().afterSync(() -> synced.complete(null));
        return synced;
    }

    @Override
    public void acceptTotalLoss(int id, List<String> members, Collection<String> gone) {
        if (self != null && !store.group(id).hasLog()) {
            store.group(id).found(new Membership(members, List.of()), Trust.LOST);
            replica(id).start();
            replica(id).rescue().acceptLossOnceStalled(gone);
        }
    }

    @Override
    public boolean isLoading() {
        return context.availability().isLoading();
    }

    @Override
    public boolean isLoading(int id) {
        Replica replica = replicas.get(id);
        return replica != null && replica.isLoading();
    }

    @Override
    public void retire() {
        context.availability().retire();
        all().stream().map(Replica::openLeadership).filter(Objects::nonNull).forEach(Leadership::handOverIfUnfit);
    }

    @Override
    public boolean isShortOfSpace() {
        return self != null && store.free().isShort();
    }

    @Override
    public boolean canWrite() {
        return self != null && store.canWrite();
    }

    @Override
    public boolean hasFailedDisk() {
        return store.log().stuckMillis() >= FAILED_DISK_MILLIS;
    }

    @Override
    public boolean hasFlakyDisk() {
        return store.log().hasFailedTwiceSince(context.now() - FLAKY_DISK_MILLIS);
    }

    @Override
    public boolean isRelieved() {
        return context.cpu().isStarved(context.now())
                && context.guide().mayTellOfStarving()
                && !groups().isEmpty()
                && groups().stream().noneMatch(group -> context.self().equals(group.leader()));
    }

    @Override
    public boolean isRelievedForLong() {
        return context.cpu().isLasting() && isRelieved();
    }

    @Override
    public boolean hasFullDisk() {
        return store.free().isFull();
    }

    @Override
    public CompletableFuture<Void> rewriteFiles() {
        all().forEach(replica -> replica.checkpoints().renew());
        return store.leaveSegments(
                () -> all().stream().noneMatch(replica -> replica.checkpoints().awaitsRenewal()));
    }

    private void receive(String from, Envelope envelope) {
        if (!runCheck.admits(from, envelope)) {
            return;
        }
        Message message = envelope.message();
        context.loop().nameTaskAfter(message);
        surveys.heardFrom(from);
        switch (message) {
            case Message.TermsRequest m -> surveys.asked(from, envelope.group(), m);
            case Message.Terms m -> surveys.answered(from, m);
            default -> passToReplica(from, envelope.group(), message);
        }
    }

    private void passToReplica(String from, int group, Message message) {
        boolean invites = message instanceof Message.Probe
                || message instanceof Message.Call
                || message instanceof Message.Reopening;
        Replica replica = invites ? replica(group) : replicas.get(group);
        if (replica != null) {
            replica.receive(from, message);
        }
    }

    private void heartbeat() {
        if (LoadOrder.arrange(replicas.values())) {
            context.availability().finishedLoading();
        }
        context.cpu().heartbeat(context.now());
        all().forEach(Replica::heartbeat);
        runCheck.heartbeat();
        scrub.heartbeat();
        store.tidy(group -> replica(group.id()).checkpoints().keepAfterIndex());
        startMostUrgentCheckpoint();
    }

    private List<FileCheck> fileChecks() {
        return Stream.concat(store.segmentChecks(), CheckpointFiles.checks(store))
                .toList();
    }

    private void startMostUrgentCheckpoint() {
        Checkpoints writing = null;
        Checkpoints chosen = null;
        long highest = 0;
        for (Replica replica : replicas.values()) {
            Checkpoints checkpoints = replica.checkpoints();
            if (checkpoints.isWriting()) {
                writing = checkpoints;
            }
            long urgency = checkpoints.urgency();
            // Loading comes first, unless a peer waits for the checkpoint.
            if (urgency > highest && (!isLoading() || urgency == Long.MAX_VALUE)) {
                chosen = checkpoints;
                highest = urgency;
            }
        }
        if (writing != null) {
            writing.adjustPace(highest == Long.MAX_VALUE);
        } else if (chosen != null) {
            context.loop().nameTaskAfter(chosen);
            chosen.write();
        }
    }

    private Replica replica(int id) {
        return replicas.computeIfAbsent(id, key -> new Replica(context, store.group(id)));
    }

    /** A copy, since a state machine may found a group from any callback. */
    private List<Replica> all() {
        return List.copyOf(replicas.values());
    }
}
