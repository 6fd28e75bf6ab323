package io.idgraph.testkit.model;

/** What a weak pair may join: nothing stronger than itself, a first login and email, or all but two people. */
public enum WeakJoins {
    NONE,
    FIRST,
    ANY
}
