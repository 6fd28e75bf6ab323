package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The form in which the first three editions stored the pieces of splits that repair had yet to look at. What did not fit
 * called for a <i>sweep</i>, one pass over all the tenant's held pairs in search of those in profiles split since some position.
 */
public final class FormerRepairs {
    /** A profile that came out of the split at {@code position}, named by one of its members. */
    public record Piece(Identifier member, long position) {
        public static Piece read(ByteReader in) {
            return new Piece(Identifier.read(in), in.varint());
        }

        public void writeTo(ByteWriter out) {
            out.raw(member.packed()).varint(position);
        }
    }

    /**
     * A pass over the held pairs.
     *
     * @param splitFrom the position of the earliest split that it is for
     * @param splitTo the position of the latest
     * @param nextKey the pair key at which it goes on; {@link Keys#END} once it is over
     */
    private record Sweep(long number, long splitFrom, long splitTo, long nextKey) {
        static Sweep read(ByteReader in) {
            return new Sweep(in.varint(), in.varint(), in.varint(), in.varint());
        }

        void writeTo(ByteWriter out) {
            out.varint(number).varint(splitFrom).varint(splitTo).varint(nextKey);
        }

        boolean isOver() {
            return nextKey == Keys.END;
        }
    }

    /** About 50,000 pieces, which is what fifty hubs can leave under the default policy. A sweep is far slower. */
    private static final int NAME_BYTES_MAX = 1 << 20;

    private static final int BYTES_PER_PIECE = 100;
    private static final int SPLITS_IN_A_ROW = 64;
    private static final long NO_SWEEP = 0;

    private static final Sweep NEVER_SWEPT = new Sweep(0, 0, 0, Keys.END);

    private final ArrayDeque<Piece> pieces = new ArrayDeque<>(0);
    private int nameBytes;
    private long piecesDone;
    private Sweep sweep = NEVER_SWEPT;
    private long nextSweepFrom = NO_SWEEP;
    private long nextSweepTo;

    FormerRepairs() {}

    public void add(Piece piece) {
        if (nameBytes < NAME_BYTES_MAX) {
            pieces.add(piece);
            nameBytes += piece.member.packed().length;
        } else {
            callForSweep(piece.position);
        }
    }

    /** Replays an entry that says how far repair had got. */
    void advance(ByteReader progress) {
        long done = progress.varint();
        long sweepNumber = progress.varint();
        long sweptTo = progress.varint();
        long needsSweepFrom = progress.varint();
        boolean isNews = done > piecesDone;
        for (; piecesDone < done && !pieces.isEmpty(); piecesDone++) {
            nameBytes -= pieces.remove().member.packed().length;
        }
        if (sweepNumber == sweep.number && sweptTo > sweep.nextKey) {
            sweep = new Sweep(sweep.number, sweep.splitFrom, sweep.splitTo, sweptTo);
        }
        if (isNews && needsSweepFrom != NO_SWEEP) {
            callForSweep(needsSweepFrom);
        }
        startSweepIfDue();
    }

    /** The position of the earliest split that still waits, or {@link Long#MAX_VALUE}. */
    long earliestSplit() {
        return Math.min(pieces.isEmpty() ? Long.MAX_VALUE : pieces.getFirst().position, earliestToSweep());
    }

    List<Piece> pieces() {
        return List.copyOf(pieces);
    }

    long earliestToSweep() {
        long earliest = sweep.isOver() ? Long.MAX_VALUE : sweep.splitFrom;
        return nextSweepFrom == NO_SWEEP ? earliest : Math.min(earliest, nextSweepFrom);
    }

    /** For a replayed log, which queues every split again. */
    void dropSplitsBefore(long position) {
        List<Piece> owed =
                pieces.stream().filter(piece -> piece.position >= position).toList();
        long from = Math.max(earliestToSweep(), position);
        long to = Math.max(sweep.splitTo, nextSweepTo);
        clear();
        owed.forEach(this::add);
        if (from <= to) {
            sweep = new Sweep(sweep.number + 1, from, to, 0);
        }
    }

    void clear() {
        piecesDone += pieces.size();
        pieces.clear();
        nameBytes = 0;
        sweep = sweep.number == 0 ? NEVER_SWEPT : new Sweep(sweep.number, 0, 0, Keys.END);
        nextSweepFrom = NO_SWEEP;
    }

    long bytes() {
        return (long) BYTES_PER_PIECE * pieces.size() + nameBytes;
    }

    void writeTo(ByteWriter out) {
        out.varint(piecesDone).varint(nextSweepFrom).varint(nextSweepTo).list(pieces, Piece::writeTo);
        sweep.writeTo(out);
    }

    void restore(ByteReader in) {
        piecesDone = in.varint();
        nextSweepFrom = in.varint();
        nextSweepTo = in.varint();
        pieces.addAll(in.list(Piece::read));
        nameBytes =
                pieces.stream().mapToInt(piece -> piece.member.packed().length).sum();
        Sweep stored = Sweep.read(in);
        sweep = stored.equals(NEVER_SWEPT) ? NEVER_SWEPT : stored;
    }

    /**
     * A sweep that has begun may have passed this split's pairs already, so the split waits for the next. Splits that
     * come in a row, as when several hubs are blocked together, share one. Its new number voids any step under way.
     */
    private void callForSweep(long position) {
        if (sweep.nextKey == 0 && position >= sweep.splitFrom && position < sweep.splitFrom + SPLITS_IN_A_ROW) {
            sweep = new Sweep(sweep.number + 1, sweep.splitFrom, Math.max(sweep.splitTo, position), 0);
            return;
        }
        nextSweepFrom = nextSweepFrom == NO_SWEEP ? position : Math.min(nextSweepFrom, position);
        nextSweepTo = Math.max(nextSweepTo, position);
        startSweepIfDue();
    }

    private void startSweepIfDue() {
        if (sweep.isOver() && nextSweepFrom != NO_SWEEP) {
            sweep = new Sweep(sweep.number + 1, nextSweepFrom, nextSweepTo, 0);
            nextSweepFrom = NO_SWEEP;
        }
    }
}
