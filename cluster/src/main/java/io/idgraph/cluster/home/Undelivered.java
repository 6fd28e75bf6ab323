package io.idgraph.cluster.home;

import io.idgraph.cluster.shard.HomeReplica;
import io.idgraph.cluster.shard.View;
import io.idgraph.graph.spread.EpochDraft;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that this leader has proposed and that some slice may still lack. A busy tenant always has one, but it
 * affects few identifiers. A lookup of any others need not wait for it to run or to arrive.
 */
final class Undelivered {
    /** Each follows the one before at once. */
    private final Deque<Proposed> epochs = new ArrayDeque<>();

    void add(View before, long endPosition, EpochDraft draft, CompletableFuture<?> delivered) {
        var epoch = new Proposed(before, endPosition, draft);
        epochs.add(epoch);
        delivered.whenComplete((_, thrown) -> {
            if (thrown == null) {
                epochs.remove(epoch);
            } else {
                epochs.clear();
            }
        });
    }

    /**
     * A view at the position of all that is committed, which asks of the slices only what they had before these epochs.
     * Null if none can be given just now.
     *
     * @param allCommandsBegun whether everything committed has at least begun to run
     * @param affected gets the places of the keys for which the view is not good
     */
    @Nullable
    View earlyView(HomeReplica home, boolean allCommandsBegun, long[] identifierKeys, BitSet affected) {
        Proposed last = epochs.peekLast();
        // An epoch that is committed may yet prove void, until it begins.
        boolean lastCounts = last != null && home.hasBegunEpochAfter(last.before.epoch());
        if (last == null || !(lastCounts || allCommandsBegun)) {
            return null;
        }
        for (Proposed epoch : epochs) {
            for (int i = 0; i < identifierKeys.length && (lastCounts || !epoch.equals(last)); i++) {
                if (epoch.draft.footprint().mayAffect(identifierKeys[i])) {
                    affected.set(i);
                }
            }
        }
        return epochs.getFirst().before.at(lastCounts ? last.endPosition : last.before.position());
    }

    private static final class Proposed {
        final View before;
        final long endPosition;
        final EpochDraft draft;

        Proposed(View before, long endPosition, EpochDraft draft) {
            this.before = before;
            this.endPosition = endPosition;
            this.draft = draft;
        }
    }
}
