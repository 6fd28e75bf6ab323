package io.idgraph.experiments.crossshard;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A way to save links to a tenant that is spread over four shards. */
interface Protocol {
    int SHARDS = 4;

    /** Each event is its identifiers. Completes when all are saved and decided. */
    CompletableFuture<?> link(int client, List<List<String>> events, long ts);

    long profiles();
}
