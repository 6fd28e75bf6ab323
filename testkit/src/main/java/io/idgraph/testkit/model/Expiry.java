package io.idgraph.testkit.model;

import java.util.List;

/** A sweep's entry: the type's horizon rises to {@code ts}, and those named that were last seen before it go. */
public record Expiry(String type, long ts, List<String> identifiers) implements Entry {}
