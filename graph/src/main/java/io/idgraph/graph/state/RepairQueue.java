package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The pieces of splits whose held pairs have yet to be looked at. What does not fit is not lost: it calls for a
 * <i>sweep</i>, one pass over all the tenant's held pairs in search of those in profiles split since some position.
 */
public final class RepairQueue {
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
    public record Sweep(long number, long splitFrom, long splitTo, long nextKey) {
        public static Sweep read(ByteReader in) {
            return new Sweep(in.varint(), in.varint(), in.varint(), in.varint());
        }

        public void writeTo(ByteWriter out) {
            out.varint(number).varint(splitFrom).varint(splitTo).varint(nextKey);
        }

        public boolean isOver() {
            return nextKey == Keys.END;
        }
    }

    /** About 50,000 pieces, which is what fifty hubs can leave under the default policy. A sweep is far slower. */
    private static final int NAME_BYTES_MAX = 1 << 20;

    private static final int BYTES_PER_PIECE = 100;
    private static final int SPLITS_IN_A_ROW = 64;
    private static final long NO_SWEEP = 0;

    private final ArrayDeque<Piece> pieces = new ArrayDeque<>(0);
    private int nameBytes;
    private long piecesDone;
    private Sweep sweep = new Sweep(0, 0, 0, Keys.END);
    private long nextSweepFrom = NO_SWEEP;
    private long nextSweepTo;

    RepairQueue() {}

    /** How many pieces came before the first of {@link #pieces}. */
    public long piecesDone() {
        return piecesDone;
    }

    public List<Piece> pieces(int most) {
        return pieces.stream().limit(most).toList();
    }

    public Sweep sweep() {
        return sweep;
    }

    boolean isEmpty() {
        return pieces.isEmpty() && sweep.isOver();
    }

    public void add(Piece piece) {
        if (nameBytes < NAME_BYTES_MAX) {
            pieces.add(piece);
            nameBytes += piece.member.packed().length;
        } else {
            callForSweep(piece.position);
        }
    }

    void advance(RepairProgress progress) {
        boolean isNews = progress.piecesDone() > piecesDone;
        for (; piecesDone < progress.piecesDone() && !pieces.isEmpty(); piecesDone++) {
            nameBytes -= pieces.remove().member.packed().length;
        }
        if (progress.sweep() == sweep.number && progress.sweptTo() > sweep.nextKey) {
            sweep = new Sweep(sweep.number, sweep.splitFrom, sweep.splitTo, progress.sweptTo());
        }
        if (isNews && progress.needsSweepFrom() != NO_SWEEP) {
            callForSweep(progress.needsSweepFrom());
        }
        startSweepIfDue();
    }

    /** The position of the earliest split that still waits, or {@link Long#MAX_VALUE}. */
    public long earliestSplit() {
        return Math.min(pieces.isEmpty() ? Long.MAX_VALUE : pieces.getFirst().position, earliestToSweep());
    }

    private long earliestToSweep() {
        long earliest = sweep.isOver() ? Long.MAX_VALUE : sweep.splitFrom;
        return nextSweepFrom == NO_SWEEP ? earliest : Math.min(earliest, nextSweepFrom);
    }

    /** For a replayed log, which queues every split again. */
    public void dropSplitsBefore(long position) {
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
        sweep = new Sweep(sweep.number, 0, 0, Keys.END);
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
        sweep = Sweep.read(in);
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
