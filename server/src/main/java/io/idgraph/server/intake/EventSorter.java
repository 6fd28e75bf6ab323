package io.idgraph.server.intake;

/** Says, for each event of a body in turn, whose it is and how it is read. */
interface EventSorter {
    /** Looks at the event that the scanner is at, and leaves the scanner there. */
    void sort(JsonScanner json);

    /** Of the event last sorted. */
    SubmissionBuilder events();

    EventFormat format();

    /** Ends the event last sorted, even if sorting it threw. */
    void refuseUnreadable(RefusalReason reason);

    /** For a body with one tenant's events. */
    record Single(SubmissionBuilder events, EventFormat format) implements EventSorter {
        @Override
        public void sort(JsonScanner json) {}

        @Override
        public void refuseUnreadable(RefusalReason reason) {
            events.refuse(reason);
        }
    }
}
