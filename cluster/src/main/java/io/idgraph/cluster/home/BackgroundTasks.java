package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.epoch.EpochSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.Policy;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All that a home's leader does for a tenant beside ordering its writes. The {@link Sequencer} makes the pauses for it. */
final class BackgroundTasks {
    private static final long REST_PER_PAUSE = 2;
    private static final long REST_MILLIS_MAX = 1_000;

    final ExclusiveTasks exclusiveTasks = new ExclusiveTasks();
    final TypeCounter typeCounter;

    private final LeaderContext context;
    private final Shard shard;
    private final TenantReplica tenant;
    private final WriteQueue queue;
    private final EpochSender sender;
    private final Relocator relocator;
    private final Repairer repairer;
    private final Sweeper sweeper;
    private final GiantThreshold giantThreshold;
    private final HotspotRefiller hotspotRefiller;
    private long lastWritesAt;
    private long movesRestUntil;
    private boolean isClosed;

    BackgroundTasks(
            LeaderContext context,
            Shard shard,
            TenantReplica tenant,
            Sequencer sequencer,
            WriteQueue queue,
            EpochSender sender,
            SweepPace pace) {
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
        this.queue = queue;
        this.sender = sender;
        repairer = new Repairer(context.loop(), tenant.ref(), sequencer, queue);
        sweeper = new Sweeper(context, tenant, sequencer, pace);
        typeCounter = new TypeCounter(context.loop(), tenant, sequencer, pace);
        giantThreshold = new GiantThreshold(context, tenant.ref(), sequencer::commitExclusively);
        hotspotRefiller = new HotspotRefiller(tenant.ref(), sequencer);
        relocator = new Relocator(context, shard, tenant, sender, sequencer::advance);
    }

    /** Whether there can be none until a request comes, or the directory's wish changes. */
    static boolean noneAhead(HomeReplica home, TenantEntry wish, Shard shard) {
        Policy policy = home.rules().policy();
        return home.isWhole()
                && wish.wantedHome() == shard.id()
                && wish.wantedShards().equals(List.of(shard.id()))
                && policy.partitions() == 1
                && policy.edition().isAtLeast(Editions.at(shard.level()))
                && (policy.expireAfterDays().isEmpty() || home.rules().counts().identifiers() == 0)
                && !home.hasChores()
                && !Concealer.isBehind(home);
    }

    /** Whether it can do without ticks. */
    boolean isCalm() {
        return relocator.isWantedHere() && !sweeper.isUnderWay();
    }

    /** Whether events have left work that a {@link #look} would take up. */
    boolean areWaiting(HomeReplica home) {
        return home.hasChores() || sweeper.hasNewWork(home);
    }

    /** Looks for work that no request announces. */
    void look(HomeReplica home, boolean isCaughtUp) {
        repairer.look(home);
        giantThreshold.look(home);
        hotspotRefiller.look(home);
        // An archive that has yet to be set may have a later policy.
        if (isCaughtUp && !context.directory().backups().awaitsSetting()) {
            sweeper.look(home);
        }
        relocator.look(home);
    }

    /** Repairs and expiries that still wait were worked out under the policy before. */
    CompletableFuture<?> changePolicy(Command command, TimeLimit limit) {
        return exclusiveTasks.addChange(_ -> {
            if (limit.millisLeft() < 0) {
                throw ServiceException.tryOtherNode(); // The pause waits for every slice, however long that takes.
            }
            repairer.withdraw();
            return shard.propose(command).whenComplete((_, _) -> sweeper.followPolicy());
        });
    }

    /** Must be called before writes are ordered. */
    void beforeWrites(HomeReplica home) {
        sweeper.barUndated(home);
        lastWritesAt = context.loop().millis();
    }

    void noteShortage() {
        sweeper.noteShortage();
    }

    boolean needPause() {
        return !exclusiveTasks.isEmpty() || mayRepair() || mayRelocate();
    }

    /** Repairs come last, so that nothing gets between working them out and their place at the head of the queue. */
    CompletableFuture<?> usePause(HomeReplica home) {
        return sender.deliver(home)
                .thenCompose(_ -> exclusiveTasks.runAll(home))
                .thenCompose(_ -> mayRelocate()
                        ? relocator.step(home, this::restIfWritesWait)
                        : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> mayRepair() && tenant.ownership().active() != null
                        ? repairer.start(home)
                        : CompletableFuture.completedFuture(null));
    }

    CompletableFuture<Void> finishHandover(HomeReplica leaving) {
        return relocator.finishHandover(leaving);
    }

    void close() {
        isClosed = true;
        sweeper.close();
        typeCounter.close();
    }

    private boolean mayRepair() {
        return repairer.isDue() && !queue.isMidRetrial();
    }

    private boolean mayRelocate() {
        return !isClosed && relocator.isDue() && context.loop().millis() >= movesRestUntil;
    }

    /** A move empties every stage of the epochs. If that has left many writes waiting, they get most of the time. */
    private void restIfWritesWait() {
        long now = context.loop().millis();
        if (queue.bytes() > context.settings().busyEpochBytes()) {
            movesRestUntil = now + Math.min(REST_MILLIS_MAX, REST_PER_PAUSE * (now - lastWritesAt));
        }
    }
}
