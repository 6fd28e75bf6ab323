package io.idgraph.graph.rules;

import io.idgraph.graph.draft.DraftBuffers;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.slice.Slice;
import java.util.Arrays;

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
    final Repeats repeats = new Repeats();

    // The look-ahead's.
    final Scouted[] window = new Scouted[Slice.TOUCH_KEYS];
    final long[] wanted = new long[Slice.TOUCH_KEYS];
    final byte[] wantedBy = new byte[Slice.TOUCH_KEYS];
    final long[] handles = new long[Slice.TOUCH_KEYS];

    final DraftBuffers drafts = new DraftBuffers();

    private boolean taken;

    private Buffers() {
        Arrays.setAll(window, _ -> new Scouted());
    }

    /** A call that pauses or fails never gives them back, and so has them to itself. */
    static Buffers take() {
        Buffers buffers = OF_THREAD.get();
        if (buffers.taken) {
            buffers = new Buffers();
            OF_THREAD.set(buffers);
        }
        buffers.taken = true;
        return buffers;
    }

    /** Lets go of the batch and of large profiles, which could otherwise outlive their use here for long. */
    void giveBack(int events, boolean usedDrafts) {
        for (int i = 0; i < Math.min(window.length, events + 1); i++) {
            window[i].event.clear();
        }
        if (usedDrafts) {
            drafts.release();
        }
        taken = outcomes.byteSize() + changes.byteSize() > RESULT_BYTES_MAX;
        changes.clear();
    }
}
