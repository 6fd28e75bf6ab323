package io.idgraph.testkit.model;

/** Something that can stand at a position in a tenant's log. */
public sealed interface Entry permits Event, Policy {}
