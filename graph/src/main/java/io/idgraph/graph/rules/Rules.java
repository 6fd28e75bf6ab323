package io.idgraph.graph.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.Draft;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.Rulebook;
import io.idgraph.graph.draft.Splitter;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.legacy.OldRules;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.OpHash;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies events to a tenant. The result depends only on the events and their order: not on how they are batched, nor
 * on whether the slice is the tenant's whole state or just what these events read.
 *
 * <p>From the slice, an event reads only the index entries of its identifiers, the profiles they lead to, the records
 * of its own pairs, and its {@link #opHash}. Everything else is written without being read. Only an erasure
 * reads more: its members' held pairs, and the profiles at their other ends.
 */
public final class Rules {
    private final Home home;
    private final Slice slice;
    private final Work work = new Work();
    private final Buffers buffers = Buffers.take();
    private final Outcomes.Builder outcomes = buffers.outcomes;
    private final long firstPosition;
    // Made when first needed, because many small batches hold nothing but repeats.
    private @Nullable Decision decision;
    private @Nullable Rulebook rulebook;

    /** What {@link Home#leftOutOf} says of the current event. */
    private int leftOut;

    private Rules(Home home, Slice slice) {
        this.home = home;
        this.slice = slice;
        firstPosition = home.position() + 1;
    }

    /**
     * Applies events, at consecutive positions, from {@code firstEvent} until the batch ends or the budget is spent.
     * There is always progress, but an event that cuts, or meets twins, may pause. Then no event is reported, the home
     * {@link Home#isMidEvent}, and nothing may read the tenant until calls with the same arguments have finished it.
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
        Home.PausedEvent paused = home.takePaused();
        return paused != null
                ? paused.resume(workBudget)
                : new Rules(home, slice).run(batch, firstEvent, settledRepeats, workBudget);
    }

    /** What an event is remembered by: its op, ID and identifiers, but not its time or spelling. */
    public static OpHash opHash(Keys keys, EventCursor event) {
        ByteWriter name = new ByteWriter()
                .constant(event.op())
                .blob(Objects.requireNonNull(event.id()).getBytes(UTF_8));
        Identifier[] identifiers = new Identifier[event.identifierCount()];
        Arrays.setAll(identifiers, i -> event.identifier(i).canonical());
        Arrays.sort(identifiers);
        for (Identifier identifier : identifiers) {
            identifier.writeTo(name);
        }
        return keys.op(name.array(), 0, name.size());
    }

    private Decided run(EventBatch batch, int firstEvent, @Nullable BitSet settledRepeats, long workBudget) {
        outcomes.start(firstPosition);
        LookAhead lookAhead = new LookAhead(home, slice, batch, firstEvent, settledRepeats, buffers);
        for (Scouted next = lookAhead.nextEvent(); next != null; next = lookAhead.nextEvent()) {
            home.counters().position++;
            leftOut = home.leftOutOf(next.event);
            if (next.settled && leftOut != 0) {
                // The rest of a repeat is a repeat.
                if (Admission.admit(home, next.event, leftOut, outcomes)) {
                    outcomes.add(Status.APPLIED);
                }
                work.addRepeat();
            } else if (next.settled || applyRepeat(next.event, next.likelyProfile)) {
                outcomes.add(Status.APPLIED);
                work.addRepeat();
            } else {
                applyInFull(next.event, next.keys(slice.keys()));
                work.addFullEvent();
                lookAhead.noteFullEvent();
                if (!takeSteps(workBudget)) {
                    return pause();
                }
            }
            if (work.units() >= workBudget) {
                break;
            }
        }
        if (home.position() < firstPosition && batch.count() > 0) {
            throw new MalformedException("a batch does not hold as many events as it says");
        }
        Decided decided = result();
        buffers.giveBack(batch.count() - firstEvent, decision != null);
        return decided;
    }

    private Decided resume(long workBudget) {

        work.reset();
        return takeSteps(workBudget) ? result() : pause();
    }

    /** Returns whether the event is done. */
    private boolean takeSteps(long workBudget) {
        if (decision != null && !decision.steps().isEmpty()) {
            decision.steps().run(workBudget);
        }
        return decision == null || decision.steps().isEmpty();
    }

    private Decided pause() {
        home.pause(this::resume);
        return new Decided(firstPosition, 0, work.units(), Outcomes.concat(List.of()), new byte[0]);
    }

    private Decided result() {
        Outcomes built = outcomes.build();
        return new Decided(firstPosition, built.count(), work.units(), built, buffers.changes.toBytes());
    }

    private boolean applyRepeat(EventCursor event, long handle) {
        return Repeats.mayBeOne(event)
                && leftOut == 0
                && handle != Slice.NO_HANDLE
                && buffers.repeats.apply(home.giantsOr(slice, handle), handle, event, home.edition());
    }

    private void applyInFull(EventCursor event, long[] identifierKeys) {
        if (event.op().isRemembered() && !event.is(Flags.STATED) && !remember(event)) {
            outcomes.add(Status.DUPLICATE);
            return;
        }
        leftOut = home.mayRemove() ? Admission.screen(home, event, leftOut) : 0;
        if (leftOut != 0 && !Admission.admit(home, event, leftOut, outcomes)) {
            return;
        }
        if (decision == null) {
            decision = Decision.over(home, slice, work, buffers.drafts, outcomes, buffers.changes);
            rulebook = home.edition() == Edition.CURRENT ? new CurrentRules(decision) : new OldRules(decision);
        }
        decision.profiles().beginEvent();
        loadAndApply(decision, event, identifierKeys);
    }

    private void loadAndApply(Decision decision, EventCursor event, long[] identifierKeys) {
        decision.workspace().load(event, identifierKeys, leftOut);
        // The look-ahead's guess depends on where a replica paused. What a repeat writes must not.
        if (applyRepeat(event, decision.workspace().handleOfAllEnds())) {
            outcomes.add(Status.APPLIED);
            return;
        }
        Draft twin = decision.workspace().twinInTheWay(event.op().cuts());
        if (twin != null) {
            new Splitter(decision).separate(twin);
            decision.steps().once(() -> loadAndApply(decision, event, identifierKeys));
            return;
        }
        prepare(decision, event.op());
        Objects.requireNonNull(rulebook).apply(event);
    }

    /** Only a link or a release teaches a profile an address. */
    private static void prepare(Decision decision, Op op) {
        Workspace workspace = decision.workspace();
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            boolean teaches = op.sees() && HashedEmails.isAddress(end.array, end.offset);
            if (!teaches && end.differsFromMember()) {
                end.spellAsMember();
            }
        }
        for (int i = 0; op.changesProfiles() && i < workspace.draftCount(); i++) {
            decision.profiles().giveSeenTimes(workspace.draft(i));
            decision.profiles().liftIfHeavy(workspace.draft(i));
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
}
