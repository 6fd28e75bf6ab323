package io.idgraph.server.intake;

/** One way of writing an event as a JSON object. An instance serves one request. */
interface EventFormat {
    /** Consumes the object. */
    void scan(JsonScanner json, SubmissionBuilder events);

    /** Accepts or refuses the event just scanned, leaving the scanner where it is. */
    void finish(JsonScanner json, SubmissionBuilder events);
}
