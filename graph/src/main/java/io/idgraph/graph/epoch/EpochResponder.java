package io.idgraph.graph.epoch;

import io.idgraph.graph.query.ReadResponder;
import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A slice's side of planning an epoch. Answering changes nothing. */
public final class EpochResponder {
    private static final PlannerOp[] QUESTIONS = PlannerOp.values();

    private EpochResponder() {}

    /** Writes about this many bytes of records to an empty buffer, and returns the point at which they end. */
    public static long copyPoints(Slice slice, long firstPoint, long endPoint, int bytesMax, ByteWriter content) {
        return MovePlanner.copyPoints(slice, firstPoint, endPoint, bytesMax, content);
    }

    public static byte[] answer(Slice slice, byte[] question) {
        ByteReader in = new ByteReader(question);
        return switch (in.constant(QUESTIONS)) {
            case PROBE -> IndexProbe.answer(slice, in);
            case FETCH -> ProfileReply.to(in, slice);
            case READ -> ReadResponder.answer(slice, in.raw(in.remaining()));
            case COPY_RANGE -> MovePlanner.answer(slice, in);
            case COPY_PROFILES -> LookupFillPlanner.answer(slice, in);
        };
    }
}
