package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.epoch.EpochSender;
import io.idgraph.cluster.epoch.Epochs;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.request.RequestPart;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.InternalErrors;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what enters one tenant's log next, for as long as this node leads its home. Writes flow freely, as batches
 * or as epochs. Everything else is a <em>step</em> that has the tenant to itself, and steps take turns with the writes.
 */
public final class Sequencer {
    private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
    private static final int BYTES_IN_FLIGHT_MAX = 512 << 10;
    private static final long RETRY_MILLIS = 50;
    private static final int EAGER_TICKS = 10;
    private static final long IDLE_EPOCH_BYTES_MAX = 16 << 10;
    private static final long REST_PER_PAUSE = 2;
    private static final long REST_MILLIS_MAX = 1_000;

    private final LeaderContext context;
    private final Shard shard;
    private final TenantReplica tenant;
    private final Runnable askForTick;
    private final Executor turns;
    private final WriteQueue queue;
    private final EpochSender sender;
    private final Epochs epochs;

    private final Relocator relocator;
    private final Repairer repairer;
    private final Sweeper sweeper;
    private final TypeCounter typeCounter;
    private final GiantThreshold giantThreshold;
    private final HotspotRefiller hotspotRefiller;
    private final ExclusiveTasks exclusiveTasks = new ExclusiveTasks();

    private boolean inStep;
    private boolean caughtUp;
    private boolean mustForgetEpochs;
    private boolean closed;
    private boolean failed;
    private boolean writesTurn;
    private long lastWritesAt;
    private long movesRestUntil;
    private int bytesInFlight;
    private int eagerTicks;

    /** The tenant's spelling while it is whole and nothing waits, so that a batch may go straight to the log. */
    private @Nullable String openForSpelling;

    Sequencer(
            LeaderContext context,
            Shard shard,
            TenantReplica tenant,
            WriteQueue.NodeBudget budget,
            SweepPace pace,
            Runnable askForTick) {
        this.askForTick = askForTick;
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
        turns = task -> context.loop().execute(() -> supervise(task));
        queue = new WriteQueue(context.loop(), budget);
        sender = new EpochSender(context, shard, tenant.ref());
        epochs = new Epochs(context, shard, tenant, queue, sender, turns, this::epochsProgressed);
        repairer = new Repairer(context.loop(), tenant.ref(), this, queue);
        sweeper = new Sweeper(context, tenant, this, pace);
        typeCounter = new TypeCounter(context.loop(), tenant, this, pace);
        giantThreshold = new GiantThreshold(context, tenant.ref(), this::commitExclusively);
        hotspotRefiller = new HotspotRefiller(tenant.ref(), this);
        relocator = new Relocator(context, shard, tenant, sender, this::advance);
    }

    /** Reads only the batch's header, so a refusal costs next to nothing. */
    void requireRoomFor(EventBatch batch) {
        requireRoomFor(batch, 0, 0);
    }

    private void requireRoomFor(EventBatch batch, long weight, long growth) {
        context.capacity().requireDiskFor(shard.id());
        long room = Math.min(
                context.capacity().room(shard.id(), tenant.ref().id(), batch.hasLinks()),
                sender.rooms().least(tenant.ownership().require(), batch.hasLinks()));
        queue.requireRoomFor(batch, weight, growth, room);
    }

    /** If so, the caller must propose the batch at once, and call {@link #batchEnded}. */
    boolean admitPastQueue(int bytes, String spelling) {
        if (!spelling.equals(openForSpelling)
                || bytesInFlight >= BYTES_IN_FLIGHT_MAX
                || tenant.isBehind()
                || tenant.whySetAside() != null) {
            return false;
        }
        bytesInFlight += bytes;
        return true;
    }

    void batchEnded(int bytes, boolean succeeded) {
        bytesInFlight -= bytes;
        caughtUp &= succeeded;
        if (openForSpelling == null || !succeeded) {
            advance();
        }
    }

    CompletableFuture<Outcomes> write(EventBatch batch, RequestPart request, String spelling, TimeLimit limit) {
        var write = new Write(batch, request, spelling, context.loop().millis(), limit);
        requireRoomFor(batch, write.weight(), write.growth());
        queue.add(write);
        eagerTicks = EAGER_TICKS;
        advance();
        return write.result();
    }

    /** For a sweep's entries, which give room back and so need none. */
    Write append(HomeReplica home, EventBatch events) {
        Write write = unrequested(home, events);
        queue.add(write);
        advance();
        return write;
    }

    /** The same ahead of every write that waits, for a caller that lets the writes go on itself. */
    Write prepend(HomeReplica home, EventBatch events) {
        Write write = unrequested(home, events);
        queue.addFirst(write);
        return write;
    }

    private Write unrequested(HomeReplica home, EventBatch events) {
        return new Write(
                events,
                new RequestPart(null, 0, events.count()),
                home.spelling(),
                context.loop().millis());
    }

    TypeCounter typeCounter() {
        return typeCounter;
    }

    /** Runs a read while nothing changes the tenant and every slice is up to date. */
    public <T> CompletableFuture<T> readExclusively(Function<HomeReplica, CompletableFuture<T>> read) {
        CompletableFuture<T> result = exclusiveTasks.addRead(read);
        advance();
        return result;
    }

    /** Commits a command between epochs, so that no plan is spoilt by it. */
    CompletableFuture<?> commitExclusively(Command command) {
        return commitExclusively(_ -> CompletableFuture.completedFuture(command));
    }

    /** The same for a command that is worked out in that pause. */
    CompletableFuture<?> commitExclusively(Function<HomeReplica, CompletableFuture<Command>> command) {
        CompletableFuture<?> result =
                exclusiveTasks.addChange(home -> command.apply(home).thenCompose(shard::propose));
        advance();
        return result;
    }

    /** Repairs and expiries that still wait were worked out under the policy before. */
    CompletableFuture<?> changePolicy(Command command, TimeLimit limit) {
        CompletableFuture<?> result = exclusiveTasks.addChange(_ -> {
            if (limit.millisLeft() < 0) {
                throw ServiceException.tryOtherNode(); // The pause waits for every slice, however long that takes.
            }
            repairer.withdraw();
            return shard.propose(command).whenComplete((_, _) -> sweeper.followPolicy());
        });
        advance();
        return result;
    }

    public <R> CompletableFuture<R> inquire(HomeReplica home, Function<ReadPlanner, ScatterGather<R>> opener) {
        var point = ReadPoint.awaiting(home.publish(home.view()));
        var asker = home.isWhole()
                ? SliceQuestions.inPlace(tenant, home)
                : context.questions()
                        .forReader(new Address(shard.id(), tenant.ref().id()), point, false, context.deadline());
        return InquiryRunner.run(opener.apply(point.planner(tenant.keys())), asker);
    }

    public long deliveredEpoch() {
        return sender.deliveredEpoch();
    }

    /** Whether it can do without ticks. */
    private boolean isCalm() {
        return openForSpelling != null && eagerTicks == 0 && relocator.isWantedHere() && !sweeper.isUnderWay();
    }

    /** Whether events have left work that a tick would take up. */
    boolean hasChores() {
        HomeReplica home = tenant.ownership().active();
        return home == null || home.hasChores() || sweeper.isDue(home);
    }

    /** Looks for work that no request announces. */
    void tick() {
        eagerTicks = Math.max(0, eagerTicks - 1);
        supervise(this::lookForWork);
    }

    /** Whether it has closed itself after an internal error, so that a new one must take over. */
    boolean hasFailed() {
        return failed;
    }

    private void lookForWork() {
        queue.expire();
        sender.rooms().recheck();
        caughtUp &= !sender.hasFailed();
        HomeReplica home = tenant.ownership().active();
        if (home != null) {
            repairer.look(home);
            giantThreshold.look(home);
            hotspotRefiller.look(home);
            // A leap adds an epoch that no step has sent.
            if (caughtUp) {
                Futures.detach(sender.deliver(home));
                forgetEpochsIfIdle(home);
                sweeper.look(home);
            }
            relocator.look(home);
        }
        advance();
    }

    /** For a purge. A busy tenant forgets its epochs anyway. */
    public void forgetEpochsSoon() {
        mustForgetEpochs = true;
    }

    /** A few small write sets stay, since they can heal a slice that goes back. */
    private void forgetEpochsIfIdle(HomeReplica home) {
        if (eagerTicks == 0
                && !inStep
                && !epochs.isBusy()
                && (mustForgetEpochs
                        || home.recent().bytes() > IDLE_EPOCH_BYTES_MAX
                        || home.recent().hasOverflows())
                && sender.owesNothing(home)) {
            mustForgetEpochs = false;
            var delivered = new ByteWriter().varint(sender.deliveredEpoch());
            Futures.detach(commitExclusively(Command.of(Command.Kind.FORGET_EPOCHS, tenant.ref(), delivered)));
        }
    }

    void close() {
        closed = true;
        openForSpelling = null;
        epochs.dropDrafts();
        sweeper.close();
        typeCounter.close();
        turnAway();
    }

    /** An exception leaves the stages in no known state. None of it is replicated, so they can start afresh. */
    private void supervise(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException unexpected) {
            InternalErrors.report(unexpected);
            failed = true;
            close();
        }
        if (!isCalm()) {
            askForTick.run();
        }
    }

    private void advance() {
        supervise(this::beginWhatIsDue);
    }

    private void beginWhatIsDue() {
        openForSpelling = null;
        if (closed) {
            // A step that was under way may have put writes back.
            turnAway();
        }
        if (inStep || closed) {
            return;
        }
        HomeReplica home = tenant.ownership().active();
        if (!caughtUp || home == null) {
            if (!writesUnderWay()) {
                recover();
            }
            return;
        }

        if (home.rules().edition() != Edition.CURRENT) {
            step(this::upgrade);
            return;
        }
        sweeper.barUndated(home);
        boolean choresDue = !exclusiveTasks.isEmpty() || repairer.isDue() || mayRelocate();
        if (writesTurn || !choresDue) {
            lastWritesAt = context.loop().millis();
            writesTurn = false;
            if (home.isWhole()) {
                proposeBatches(home);
                openForSpelling = choresDue || !queue.isEmpty() ? null : home.spelling();
            } else {
                epochs.begin(home);
            }
        }
        if (choresDue && !writesUnderWay()) {
            writesTurn = true;
            step(() -> doChores(home));
        }
    }

    /** Logs where the current rules begin. Nothing else is ordered for a tenant of an earlier release until then. */
    private CompletableFuture<?> upgrade() {
        var change =
                new ByteWriter().add(PolicyChange.upgrade(context.directory().nowMillis())::writeTo);
        return shard.propose(Command.of(Command.Kind.POLICY, tenant.ref(), change));
    }

    private boolean writesUnderWay() {
        return bytesInFlight > 0 || epochs.isBusy();
    }

    private void epochsProgressed(@Nullable Throwable failure) {
        if (failure == null) {
            advance();
        } else {
            step(() -> CompletableFuture.failedFuture(failure));
        }
    }

    private void proposeBatches(HomeReplica home) {
        while (bytesInFlight < BYTES_IN_FLIGHT_MAX && !queue.isEmpty()) {
            for (Write.Part part : queue.take(Integer.MAX_VALUE, 1, Long.MAX_VALUE, home.spelling())) {
                int bytes = part.events().byteSize();

                bytesInFlight += bytes;
                var decided = Futures.attempt(() -> shard.propose(
                        Command.ofEvents(tenant.ref(), part.events()).carrying(List.of(part.request()))));
                Write.answer(List.of(part), decided);
                Futures.whenDone(decided, turns, (_, thrown) -> batchEnded(bytes, thrown == null));
            }
        }
    }

    /** After taking office or any failure: learn what was committed, and finish what it left owing. */
    private void recover() {
        if (caughtUp && tenant.ownership().leaving() == null && queue.isEmpty() && exclusiveTasks.isEmpty()) {
            return;
        }
        step(() -> shard.latest(tenant.ref().id()).thenCompose(_ -> {
            caughtUp = true;
            HomeReplica home = tenant.ownership().active();
            if (home != null) {
                Futures.detach(sender.deliver(home));
                return CompletableFuture.completedFuture(null);
            }
            turnAway();
            HomeReplica leaving = tenant.ownership().leaving();
            return leaving != null ? relocator.finishHandover(leaving) : CompletableFuture.completedFuture(null);
        }));
    }

    /** Repairs come last, so that nothing gets between working them out and their place at the head of the queue. */
    private CompletableFuture<?> doChores(HomeReplica home) {
        return sender.deliver(home)
                .thenCompose(_ -> exclusiveTasks.runAll(home))
                .thenCompose(_ -> mayRelocate() && !closed
                        ? relocator.step(home, this::restIfWritesWait)
                        : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> repairer.isDue() && tenant.ownership().active() != null
                        ? repairer.start(home)
                        : CompletableFuture.completedFuture(null));
    }

    private boolean mayRelocate() {
        return relocator.isDue() && context.loop().millis() >= movesRestUntil;
    }

    /** A move empties every stage of the epochs. If that has left many writes waiting, they get most of the time. */
    private void restIfWritesWait() {
        long now = context.loop().millis();
        if (queue.bytes() > context.settings().busyEpochBytes()) {
            movesRestUntil = now + Math.min(REST_MILLIS_MAX, REST_PER_PAUSE * (now - lastWritesAt));
        }
    }

    private void step(Supplier<CompletableFuture<?>> work) {
        inStep = true;
        eagerTicks = EAGER_TICKS;
        openForSpelling = null;
        Futures.whenDone(Futures.attempt(() -> work.get().thenAccept(_ -> {})), (_, thrown) -> {
            Runnable next = () -> {
                inStep = false;
                advance();
            };
            if (thrown == null) {
                context.loop().execute(next);
            } else {
                LOG.debug(
                        "A step for tenant {} failed: {}",
                        tenant.ref().id(),
                        ServiceException.of(thrown).failure());
                caughtUp = false;
                context.loop().schedule(RETRY_MILLIS, next);
            }
        });
    }

    /** The callers ask again, and then learn who leads or where the home went. */
    private void turnAway() {
        queue.close();
        exclusiveTasks.close();
    }
}
