package io.idgraph.testkit.history;

/** What a violation breaks: one of the product's six promises, a lesser one, or the run's own worth as evidence. */
public enum Promise {
    SAVED,
    ONCE,
    PREFIX,
    FRESH,
    STABLE,
    EXPLICIT,
    /** Automatic repair does all that is due and nothing else. */
    REPAIR,
    /** A call that a fault should have spared is answered. */
    SERVING,
    /** A running node answers by the call's timeout. */
    TIMING,
    ENOUGH_TRAFFIC
}
