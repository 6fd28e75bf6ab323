package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Op;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SalvagedRetriesTest extends SalvageFixture {
    @Override
    void beforeTheLoss() {
        each(i -> link(10, "login:" + i, "cookie:" + i));
    }

    @Test
    void aPairThatWasRetractedAndLinkedAgainStaysLinked() {
        assertThat(linkedAgainAfter(() -> {})).isEqualTo(PEOPLE);
    }

    @Test
    @ExpectedToFail(value = "the retry becomes a release, which raises the mark", withExceptions = AssertionError.class)
    void alsoAfterARetryWithALaterTime() {
        assertThat(linkedAgainAfter(() -> each(i -> operator(Op.RETRY, "r", 100, "login:" + i, "cookie:" + i))))
                .isEqualTo(PEOPLE);
    }

    private int linkedAgainAfter(Runnable first) {
        goBackOver(false, () -> {
            first.run();
            each(i -> operator(Op.UNLINK, "u", 11, "login:" + i, "cookie:" + i));
            each(i -> link(12, "login:" + i, "cookie:" + i));
        });
        return together(salvage(), "login:%d", "cookie:%d");
    }
}
