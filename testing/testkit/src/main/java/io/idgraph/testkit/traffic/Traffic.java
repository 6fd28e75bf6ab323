package io.idgraph.testkit.traffic;

/** Numbered batches. The same number always gives the same batch, on any thread. */
public interface Traffic {
    /** How many batches there are. */
    long size();

    Batch batch(long number);

    /** An identifier for a single lookup. The same number always gives the same one. */
    Probe probe(long number);

    /** A single lookup. */
    record Probe(String tenant, String identifier) {}
}
