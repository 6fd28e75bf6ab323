package io.idgraph.testkit.history;

/** What a violation breaks: one of the product's six promises, or the run's own worth as evidence. */
public enum Promise {
    SAVED,
    ONCE,
    PREFIX,
    FRESH,
    STABLE,
    EXPLICIT,
    ENOUGH_TRAFFIC
}
