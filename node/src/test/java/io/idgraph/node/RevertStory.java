package io.idgraph.node;

import static io.idgraph.node.RevertedGraph.BAD;

import io.idgraph.client.LogRange;
import io.idgraph.client.Reversal;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Edition;
import org.junit.jupiter.api.AfterEach;

/** The people of a story, and a graph whose links can be reverted. */
abstract class RevertStory {
    static final String ADA = "login:ada";
    static final String BOB = "login:bob";
    static final String HERS = "email:ada@gmail.com";
    static final String EVE = "email:eve@gmail.com";
    static final String PHONE = "phone:+14155552671";
    static final String BROWSER = "cookie:c1";

    RevertedGraph graph = new RevertedGraph(Edition.CURRENT);

    @AfterEach
    void close() {
        graph.close();
    }

    Reversal revertFrom(long position) {
        return graph.revert(rangeFrom(position));
    }

    Reversal revertFreeingClaims(long position) {
        graph.freesClaims = true;
        return revertFrom(position);
    }

    LogRange rangeFrom(long position) {
        return LogRange.ofPositions(position, graph.position()).sentWith(new Origin(BAD, 0).keyId());
    }
}
