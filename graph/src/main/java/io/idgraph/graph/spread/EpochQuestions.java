package io.idgraph.graph.spread;

import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteReader;

/** A slice's side of planning an epoch. Answering changes nothing. */
public final class EpochQuestions {
    private static final PlannerQuestion[] QUESTIONS = PlannerQuestion.values();

    private EpochQuestions() {}

    public static byte[] answer(Slice slice, byte[] question) {
        ByteReader in = new ByteReader(question);
        return switch (in.constant(QUESTIONS)) {
            case PROBE -> Probe.answer(slice, in);
            case FETCH -> FetchAnswer.to(in, slice);
            case COPY_RANGE -> MovePlanner.answer(slice, in);
        };
    }
}
