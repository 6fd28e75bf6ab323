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

    Request request(boolean withProfiles) {
        return request().with("profiles", withProfiles ? true : null);
    }

    /** For an event that has been saved. */
    boolean isLink(byte[] event) {
        return this == SEGMENT || EventJson.isLink(event);
    }
}
