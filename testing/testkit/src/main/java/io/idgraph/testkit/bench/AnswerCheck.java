package io.idgraph.testkit.bench;

import io.idgraph.testkit.load.Observer;
import java.io.IOException;
import java.util.Map;

/** Watches a benchmark's answers, and judges them by the time it ends. */
interface AnswerCheck extends Observer {
    AnswerCheck NONE = _ -> {};

    /** Call once the load has stopped. Adds what was checked to the report. */
    void finish(Map<String, Object> report) throws IOException;
}
