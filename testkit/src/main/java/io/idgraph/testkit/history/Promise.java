package io.idgraph.testkit.history;

/** What a violation breaks: one of the product's six promises, an erasure, or the run's own worth as evidence. */
public enum Promise {
    SAVED,
    ONCE,
    PREFIX,
    FRESH,
    STABLE,
    EXPLICIT,
    FORGOTTEN,
    ENOUGH_TRAFFIC
}
