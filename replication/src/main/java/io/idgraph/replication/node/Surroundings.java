package io.idgraph.replication.node;

import io.idgraph.replication.Guide;

/** Holds the node's guide, which is built after its replicas' host. */
public final class Surroundings {
    private Guide guide = Guide.NONE;

    Guide guide() {
        return guide;
    }

    public void consult(Guide newGuide) {
        guide = newGuide;
    }
}
