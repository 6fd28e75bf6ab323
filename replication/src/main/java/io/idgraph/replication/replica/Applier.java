package io.idgraph.replication.replica;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.checkpoint.CheckpointLoad;
import io.idgraph.replication.log.Confirmations;
import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.RecoveryMarker;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.recovery.AppliedState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a replica's state machine up to the commit index: from its checkpoint, then from its log, in short steps. */
final class Applier implements AppliedState {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
    private static final int STEP_BYTES = 1 << 20;

    private static final long STEP_NANOS = 250_000;

    private final NodeContext context;
    private final GroupStore store;
    private final Replica replica;
    private final Freshness freshness;

    private @Nullable StateMachine machine;
    private @Nullable CheckpointLoad loading;

    /** The entries after {@link #index} that were read back from the disk, and whether more are being read. */
    private final ArrayDeque<Entry> readBack = new ArrayDeque<>();

    private boolean isReading;
    private boolean isHeldBack;
    private long index;
    private int term;
    private Membership members = Membership.NONE;
    private boolean stepScheduled;
    private boolean appliesUncommitted;
    private long certainIndex;
    private int secondsOfLoss;

    Applier(NodeContext context, GroupStore store, Replica replica, Freshness freshness) {
        this.freshness = freshness;
        this.context = context;
        this.store = store;
        this.replica = replica;
    }

    @Override
    public @Nullable StateMachine machine() {
        return loading == null ? machine : null;
    }

    @Override
    public long appliedIndex() {
        return machine() == null ? 0 : index;
    }

    @Override
    public @Nullable StateMachine machineAtEndOfLog() {
        StateMachine loaded = machine();
        return loaded != null && index == store.log().lastIndex() && !loaded.hasBacklog() ? loaded : null;
    }

    boolean isMachineBehind() {
        StateMachine loaded = machine();
        return loaded != null && loaded.hasBacklog() && isFarBehind();
    }

    /** Whether it has applied all that it can of the committed entries up to this one. */
    boolean hasCaughtUpTo(long wanted) {
        return appliedIndex() >= Math.min(wanted, Confirmations.decidedIndex(store));
    }

    Entry.Kind kindOfProposals() {
        return machine != null && machine.needsConfirmations() ? Entry.Kind.PROVISIONAL : Entry.Kind.PROPOSAL;
    }

    int appliedTerm() {
        return term;
    }

    CommitPoint position() {
        return new CommitPoint(new EntryId(term, index), members);
    }

    @Override
    public boolean isStranded() {
        return !store.hasLog()
                || (machine == null && store.checkpointIndex() < store.log().baseIndex());
    }

    @Override
    public void wake() {
        if (!stepScheduled && hasWork()) {
            stepScheduled = true;
            context.loop().execute(this::step);
        }
    }

    @Override
    public void applyUncommitted(long certainIndex, int secondsOfLoss) {
        this.certainIndex = certainIndex;
        this.secondsOfLoss = secondsOfLoss;
        appliesUncommitted = true;
        wake();
    }

    @Override
    public void startOver() {
        appliesUncommitted = false;
        discard();
        wake();
    }

    @Override
    public void discard() {
        if (machine != null) {
            replica.machineClosing();
            machine.close();
            machine = null;
        }
        stopLoading();
        readBack.clear();
    }

    /** A small group is never held back: that would gain the others nothing. */
    void holdBack(boolean holds) {
        isHeldBack = holds
                && store.checkpointBytes() + store.log().appendedWeight()
                        > context.settings().segmentBytes() / 4;
        wake();
    }

    void reloadSoon() {
        discardSoon(() -> {});
    }

    /** The checkpoint may be as wrong as the state. Without the log up to here, only a peer's can take its place. */
    void disownSoon() {
        discardSoon(() -> {
            replica.checkpoints().disown();
            store.lose(Math.min(index, store.commitIndex()));
        });
    }

    private void discardSoon(Runnable then) {
        StateMachine unwanted = machine;
        context.loop().execute(() -> {
            if (unwanted != null && unwanted.equals(machine)) {
                discard();
                then.run();
                wake();
            }
        });
    }

    private boolean hasWork() {
        if (isStranded()
                || (isHeldBack && !appliesUncommitted)
                || replica.checkpoints().isOpening()) {
            return false;
        }
        if (loading != null) {
            return loading.isReady();
        }
        return machine == null || (index < targetIndex() && !isReading);
    }

    /** Whether old entries, and not the newest, are what it has to apply. */
    private boolean isFarBehind() {
        return freshness.stalenessMillis() > 2 * context.settings().silenceMillis();
    }

    /** Entries wait more cheaply in the log than as work in memory. Nobody waits for a follower's. */
    private boolean mustFinishFirst(StateMachine loaded) {
        return loaded.hasBacklog()
                && (isFarBehind()
                        || (loaded.isBehind()
                                && !context.self().equals(replica.group().leader())));
    }

    private long targetIndex() {
        return appliesUncommitted ? store.log().lastIndex() : Confirmations.decidedIndex(store);
    }

    private void step() {
        stepScheduled = false;
        if (index < store.log().baseIndex()) {
            discard();
        }
        if (!hasWork()) {
            return;
        }
        StateMachine loaded = machine();
        if ((machine != null && machine.awaitsDisk()) || (loaded != null && mustFinishFirst(loaded))) {
            stepScheduled = true;
            context.loop().schedule(1, this::step);
        } else if (loaded == null) {
            if (loadSome()) {
                wake();
            }
        } else {
            applySome(loaded);
            wake();
        }
    }

    /** Returns false if the disk failed, and the next heartbeat should try again. */
    private boolean loadSome() {
        try {
            if (machine == null) {
                beginLoading();
            } else {
                loadFrame(machine, Objects.requireNonNull(loading));
            }
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot load the checkpoint of group {}: {}", store.id(), e.toString());
            discard();
            if (e instanceof CorruptFileException) {
                store.checkpointDamaged();
            }
            return false;
        }
    }

    private void beginLoading() {
        index = store.checkpointIndex();
        if (index > 0) {
            loading = new CheckpointLoad(context, store.id(), this::wake);
        }
        machine = context.machines().create(store.id());
        if (loading == null) {
            startAt(CommitPoint.NONE, machine);
        }
    }

    private void startAt(CommitPoint start, StateMachine target) {
        index = start.index();
        term = start.entry().term();
        members = start.members();
        target.start(replica.group());
    }

    private void loadFrame(StateMachine target, CheckpointLoad load) throws IOException {
        if (load.restoreFrame(target)) {
            stopLoading();
            startAt(load.position(), target);
            replica.afterApplying();
        }
    }

    private void stopLoading() {
        if (loading != null) {
            loading.close();
            loading = null;
        }
    }

    private void applySome(StateMachine target) {
        long started = context.loop().nanoTime();
        long last = store.log().endOfRun(index, targetIndex(), STEP_BYTES);
        while (index < last && context.loop().nanoTime() - started < STEP_NANOS) {
            StoredEntry stored = store.log().get(index + 1);
            if (readBack.isEmpty() && !stored.isCached()) {
                break;
            }
            Entry entry = readBack.isEmpty() ? stored.cached() : readBack.removeFirst();
            if (entry.term() < term || entry.term() != stored.term()) {
                throw new IllegalStateException("entry " + stored.index() + " is out of order in group " + store.id());
            }
            if (appliesUncommitted && index == certainIndex) {
                target.beforeUncertainEntries(secondsOfLoss);
            }
            index++;
            term = entry.term();
            members = Objects.requireNonNullElse(stored.members(), members);
            if (entry.kind() == Entry.Kind.PROPOSAL
                    || (entry.isProposal() && !Confirmations.isVoid(store.log(), index))) {
                replica.entryApplied(index, target.apply(entry.payload()));
            } else if (entry.kind() == Entry.Kind.NEW_TERM && entry.payload().length == 1) {
                target.resumeUnderNewLeader();
            } else if (stored.isDoubt()) {
                RecoveryMarker doubt = RecoveryMarker.read(entry.payload());
                target.resumeAfterDoubt(doubt.seconds(), doubt.random());
            }
        }
        readAhead(target);
        replica.afterApplying();
    }

    /** The read overlaps with whatever work the state machine has put off. */
    private void readAhead(StateMachine target) {
        long previous = index;
        if (!readBack.isEmpty()
                || previous >= targetIndex()
                || store.log().get(previous + 1).isCached()) {
            return;
        }
        isReading = true;
        Consumer<List<Entry>> take = entries -> {
            isReading = false;
            if (target.equals(machine) && index == previous) {
                readBack.addAll(entries);
            }
            wake();
        };
        long last = store.log().endOfRun(previous, targetIndex(), STEP_BYTES);
        store.log().readRun(previous, last, context.store().io(), take, (entry, cause) -> {
            replica.loseEntry(entry, cause);
            take.accept(List.of());
        });
    }
}
