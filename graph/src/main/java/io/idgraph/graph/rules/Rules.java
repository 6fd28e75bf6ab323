package io.idgraph.graph.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.OpHash;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies events to a tenant. The result depends only on the events and their order: not on how they are batched, nor
 * on whether the slice is the tenant's whole state or just what these events read.
 *
 * <p>From the slice, an event reads only the index entries of its identifiers, the profiles they lead to, the records
 * of its own pairs, and its {@link #opHash}. Everything else is written without being read.
 */
public final class Rules {
    private final Home home;
    private final Slice slice;
    private final Work work = new Work();
    private final Outcomes.Builder outcomes = new Outcomes.Builder();
    private final Changes.Writer changes = new Changes.Writer();
    private final Repeats repeats = new Repeats();
    // Made when first needed, because many small batches hold nothing but repeats.
    private @Nullable Decision decision;
    private @Nullable Linker linker;
    private @Nullable Cutter cutter;

    private Rules(Home home, Slice slice) {
        this.home = home;
        this.slice = slice;
    }

    /**
     * Applies events, at consecutive positions, from {@code firstEvent} until the batch ends or the budget is spent. An
     * event is never left half done, and there is always progress.
     *
     * @param settledRepeats the links, by their place in the batch, that are known to be repeats and whose marks are
     *     raised by other means. They only take a position
     */
    public static Decided decide(
            Home home,
            Slice slice,
            EventBatch batch,
            int firstEvent,
            @Nullable BitSet settledRepeats,
            long workBudget) {
        return new Rules(home, slice).run(batch, firstEvent, settledRepeats, workBudget);
    }

    /** What an event other than a link is remembered by: its op, ID and identifiers, but not its time. */
    public static OpHash opHash(Keys keys, EventCursor event) {
        int start = event.identifierOffset(0);
        ByteWriter name = new ByteWriter()
                .constant(event.op())
                .blob(Objects.requireNonNull(event.id()).getBytes(UTF_8))
                .raw(event.array(), start, event.identifierOffset(event.identifierCount()) - start);
        return keys.op(name.array(), 0, name.size());
    }

    private Decided run(EventBatch batch, int firstEvent, @Nullable BitSet settledRepeats, long workBudget) {
        long firstPosition = home.position() + 1;
        outcomes.start(firstPosition);
        EventCursor event = batch.cursor(firstEvent);
        LookAhead lookAhead = new LookAhead(home.counters, slice, batch.cursor(firstEvent), settledRepeats);
        while (event.next()) {
            home.counters.position++;
            if ((settledRepeats != null && settledRepeats.get(event.index()))
                    || applyRepeat(event, lookAhead.nextLikelyProfile())) {
                outcomes.add(Status.APPLIED);
                work.addRepeat();
            } else {
                applyInFull(event);
                work.addFullEvent();
                lookAhead.noteFullEvent();
            }
            if (work.units() >= workBudget) {
                break;
            }
        }
        Outcomes built = outcomes.build();
        return new Decided(firstPosition, built.count(), work.units(), built, changes.toBytes());
    }

    /** A wrong guess at the profile is harmless: the full rules give a repeat the same result. */
    private boolean applyRepeat(EventCursor event, long handle) {
        return event.op() == Op.LINK
                && handle != Slice.NO_HANDLE
                && repeats.apply(ProfileStore.sliceOf(home, slice, handle), handle, event);
    }

    private void applyInFull(EventCursor event) {
        if (event.op() != Op.LINK && !remember(event)) {
            outcomes.add(Status.DUPLICATE);
            return;
        }
        if (decision == null) {
            decision = Decision.over(home, slice, outcomes, changes, work);
        }
        decision.profiles().beginEvent();
        decision.workspace().load(event);
        switch (event.op()) {
            case LINK, RELEASE, RETRY -> linker(decision).apply(event.op(), event.ts());
            case UNLINK -> cutter(decision).unlink(event.ts());
            case BLOCK -> cutter(decision).block();
            case UNBLOCK -> unblock(decision.workspace());
        }
    }

    /** Returns false if the event has been saved before. */
    private boolean remember(EventCursor event) {
        OpHash hash = opHash(slice.keys(), event);
        if (slice.hasOp(hash)) {
            return false;
        }
        slice.addOp(hash);
        return true;
    }

    private void unblock(Workspace workspace) {
        for (int i = 0; i < workspace.endCount(); i++) {
            home.blocklist().unblock(workspace.end(i));
        }
        outcomes.add(Status.APPLIED);
    }

    private Linker linker(Decision current) {
        if (linker == null) {
            linker = new Linker(current);
        }
        return linker;
    }

    private Cutter cutter(Decision current) {
        if (cutter == null) {
            cutter = new Cutter(current);
        }
        return cutter;
    }
}
