package io.idgraph.replication.replica;

import io.idgraph.replication.StateMachine;
import io.idgraph.replication.checkpoint.CheckpointReader;
import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.CommitPoint;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.replication.recovery.AppliedState;
import io.idgraph.wire.ByteReader;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a replica's state machine up to the commit index: from its checkpoint, then from its log, in short steps. */
final class Applier implements AppliedState {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
    private static final int STEP_BYTES = 1 << 20;
    private static final int STEP_ENTRIES = 512;
    private static final long STEP_NANOS = 2_000_000;

    private final NodeContext context;
    private final GroupStore store;
    private final Replica replica;

    private @Nullable StateMachine machine;
    private @Nullable CheckpointReader loading;
    private long loadingOffset;
    private long index;
    private int term;
    private Membership members = Membership.NONE;
    private boolean stepScheduled;
    private boolean appliesUncommitted;

    Applier(NodeContext context, GroupStore store, Replica replica) {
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
    public void applyUncommitted() {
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
    }

    void reloadSoon() {
        StateMachine unwanted = machine;
        context.loop().execute(() -> {
            if (unwanted != null && unwanted.equals(machine)) {
                discard();
                wake();
            }
        });
    }

    private boolean hasWork() {
        return !isStranded() && (machine() == null || index < targetIndex());
    }

    private long targetIndex() {
        return appliesUncommitted ? store.log().lastIndex() : store.commitIndex();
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
        if (loaded == null ? loadSome() : applySome(loaded)) {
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

    private void beginLoading() throws IOException {
        CommitPoint start = CommitPoint.NONE;
        if (store.checkpointIndex() > 0) {
            loading = CheckpointReader.open(context.platform().disk(), store.id());
            loadingOffset = loading.firstOffset();
            start = loading.position();
        }
        index = start.index();
        term = start.entry().term();
        members = start.members();
        machine = context.machines().create(store.id());
        if (loading == null) {
            machine.start(replica.group());
        }
    }

    private void loadFrame(StateMachine target, CheckpointReader reader) throws IOException {
        byte[] frame = reader.readFrame(loadingOffset);
        loadingOffset = CheckpointReader.offsetAfter(loadingOffset, frame);
        for (ByteReader in = new ByteReader(frame); in.hasMore(); ) {
            target.restore(in.blob());
        }
        if (frame.length == 0) {
            stopLoading();
            target.start(replica.group());
            replica.afterApplying();
        }
    }

    private void stopLoading() {
        if (loading != null) {
            loading.close();
            loading = null;
        }
    }

    private boolean applySome(StateMachine target) {
        long started = context.loop().nanoTime();
        long last = Math.min(targetIndex(), index + STEP_ENTRIES);
        long bytes = 0;
        while (index < last && bytes < STEP_BYTES && context.loop().nanoTime() - started < STEP_NANOS) {
            StoredEntry entry = store.log().get(index + 1);
            byte[] payload;
            try {
                payload = entry.kind() == Entry.Kind.PROPOSAL ? entry.read().payload() : null;
            } catch (IOException e) {
                replica.entryUnreadable(entry.index(), e);
                return false;
            }
            index++;
            term = entry.term();
            members = Objects.requireNonNullElse(entry.members(), members);
            bytes += entry.length();
            if (payload != null) {
                replica.entryApplied(index, target.apply(payload));
            }
        }
        replica.afterApplying();
        return true;
    }
}
