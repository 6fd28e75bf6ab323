package io.idgraph.graph.profile;

import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.BitSet;

/**
 * The place of each leaving piece, and last of the one that stays, by the ages of their oldest loose ends. Unlike the
 * order in which they were found, it does not depend on how the profile was stored. A heap sorts them, since it can pause.
 */
public final class PieceRanks {
    public static final int ITEMS_PER_STEP = 8;

    private final Profile profile;
    private final Pieces pieces;
    private final BitSet unplaced;
    private final long[] ages;
    private final int[] ranks;
    private final IntPriorityQueue byAge;
    private int aged;
    private int ranked;

    /** No member may move until all are ranked. */
    PieceRanks(Profile profile, Pieces pieces, BitSet looseEnds) {
        this.profile = profile;
        this.pieces = pieces;
        unplaced = looseEnds;
        ages = new long[pieces.leavingCount() + 1];
        ranks = new int[ages.length];
        byAge = new IntHeapPriorityQueue(ages.length, (a, b) -> Long.compare(ages[a], ages[b]));
    }

    /** Returns whether all are ranked. */
    public boolean advance() {
        for (int items = 0; items < ITEMS_PER_STEP && ranked < ranks.length; items++) {
            if (aged < pieces.leavingCount()) {
                IntList piece = pieces.leaving(aged);
                ages[aged] = placeLooseEnds(piece);
                byAge.enqueue(aged++);
                items += piece.size() / Long.SIZE;
            } else if (aged < ages.length) {
                ages[aged] = unplaced.stream().mapToLong(profile::age).min().orElseThrow();
                byAge.enqueue(aged++);
            } else {
                ranks[byAge.dequeueInt()] = ranked++;
            }
        }
        return ranked == ranks.length;
    }

    public int of(int piece) {
        return ranks[piece];
    }

    /** Returns the age of the oldest. */
    private long placeLooseEnds(IntList piece) {
        long oldest = Long.MAX_VALUE;
        for (int n = 0; n < piece.size(); n++) {
            int member = piece.getInt(n);
            if (unplaced.get(member)) {
                unplaced.clear(member);
                oldest = Math.min(oldest, profile.age(member));
            }
        }
        return oldest;
    }
}
