package io.idgraph.client;

/** The shape of the JSON events given to a writer. */
public enum EventFormat {
    /** The API's own events. */
    NATIVE,

    /** Segment or RudderStack events, which the cluster turns into links. */
    SEGMENT;

    Request request() {
        return Request.of("POST", "events").with("format", this == SEGMENT ? "segment" : null);
    }
}
