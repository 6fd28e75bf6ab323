package io.idgraph.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A topic is deleted, which takes the group's offsets with it, and made anew. */
class RemadeTopicTest extends FeedFixture {
    private static final Map<String, String> LATEST = Map.of("auto.offset.reset", "latest");

    @Test
    void isReadFromItsStartDespiteLatest() {
        start(LATEST);
        steps(2);
        kafka.rebalance(List.of());

        remake();
        kafka.rebalanceEagerly();
        steps(3);

        assertThat(saved).containsExactly("new0", "new1");
    }

    @Test
    void alsoIfItIsRevokedAgainBeforeItsStartIsCommitted() {
        start(LATEST);
        steps(2);
        remake();
        kafka.rebalanceEagerly();
        kafka.recordsPerPoll = 0;
        steps(1);

        kafka.offsets.remove(well);
        kafka.rebalanceEagerly();
        kafka.recordsPerPoll = 500;
        steps(3);

        assertThat(saved).containsExactly("new0", "new1");
    }

    @Test
    void alsoByASourceThatNeverSawTheOldOne() {
        start(LATEST);
        steps(2);
        kafka.rebalance(List.of());

        remake();
        start(LATEST);
        steps(3);

        assertThat(saved).containsExactly("new0", "new1");
    }

    @Test
    void butLatestStillHoldsForTheSameTopicWithoutAnOffset() {
        kafka.produce(well, 2, "old");
        start(LATEST);
        steps(2);

        kafka.offsets.remove(well);
        kafka.rebalanceEagerly();
        steps(3);

        assertThat(saved).isEmpty();
    }

    @Test
    void isReadThoughAnOffsetOfALaterLeaderEpochWasInFlight() {
        kafka.elect(down, 0);
        kafka.produce(down, 2, "old");
        steps(2);

        kafka.delete(down);
        kafka.create("down");
        drain();
        kafka.produce(down, 5, "new");
        steps(4);

        assertThat(waiting).hasSize(2 + 5);
    }

    private void remake() {
        kafka.delete(well);
        kafka.create("well");
        kafka.produce(well, 2, "new");
    }
}
