package io.idgraph.testkit.model;

import java.util.Set;

/** The pairs that one link, release or retry linked or held, and that were not so before. */
public record NewPairs(Set<Pair> linked, Set<Pair> held) {}
