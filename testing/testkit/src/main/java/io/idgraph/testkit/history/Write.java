package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Event;
import java.util.List;

/** One attempt to send events. Each retry is a write of its own. */
public record Write(Span span, List<Event> events, Reply reply, List<Result> results) {
    /** How the attempt ended. */
    public enum Reply {
        /** With a result for each event. */
        ANSWERED,
        /** With 429: nothing may have been saved. */
        OVERLOADED,
        /** With 503, a broken connection or silence: it may or may not have been saved. */
        UNKNOWN
    }

    public static Write answered(Span span, List<Event> events, List<Result> results) {
        return new Write(span, events, Reply.ANSWERED, results);
    }

    public static Write overloaded(Span span, List<Event> events) {
        return new Write(span, events, Reply.OVERLOADED, List.of());
    }

    /** One event of a request for many tenants, whose result was {@code retry}. */
    public static Write toRetry(Span span, Event event, String reason) {
        return reason.equals("overloaded") ? overloaded(span, List.of(event)) : unknown(span, List.of(event));
    }

    public static Write unknown(Span span, List<Event> events) {
        return new Write(span, events, Reply.UNKNOWN, List.of());
    }
}
