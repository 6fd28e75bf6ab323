package io.idgraph.graph.rules;

import io.idgraph.graph.draft.DraftBuffers;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * The working memory of {@link Rules#decide}, passed on from one call to the next, whatever their tenants. Made afresh
 * for each batch of two or three events, it would be a third of all that a node allocates. No result depends on what
 * an earlier call left here.
 */
final class Buffers {
    /** Those that have grown beyond this are not kept. */
    private static final int RESULT_BYTES_MAX = 256 << 10;

    private static final ThreadLocal<Buffers> OF_THREAD = ThreadLocal.withInitial(Buffers::new);

    final Outcomes.Builder outcomes = new Outcomes.Builder();
    final Changes.Writer changes = new Changes.Writer();
    final Effects.Writer effects = new Effects.Writer();
    final Repeats repeats = new Repeats();
    final PlainLinks plainLinks = new PlainLinks(changes, effects);

    /** For callers that bring none. */
    private @Nullable LookAhead lookAhead;

    final DraftBuffers drafts = new DraftBuffers();

    private boolean taken;

    private Buffers() {}

    /** A call that pauses or fails never gives them back, and so has them to itself. */
    static Buffers take() {
        Buffers buffers = OF_THREAD.get();
        if (buffers.taken) {
            LookAhead idle = buffers.lookAhead;
            buffers = new Buffers();
            buffers.lookAhead = idle;
            OF_THREAD.set(buffers);
        }
        buffers.taken = true;
        return buffers;
    }

    LookAhead lookAhead() {
        if (lookAhead == null) {
            lookAhead = new LookAhead(null);
        }
        return lookAhead;
    }

    /** Lets go of the batch and of large profiles, which could otherwise outlive their use here for long. */
    void giveBack(boolean usedDrafts) {

        if (usedDrafts) {
            drafts.release();
        }
        taken = outcomes.byteSize() + changes.byteSize() + effects.byteSize() > RESULT_BYTES_MAX;
        changes.clear();
        effects.clear();
    }
}
