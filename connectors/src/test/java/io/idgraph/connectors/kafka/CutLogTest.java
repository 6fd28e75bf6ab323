package io.idgraph.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A broker loses the tail of a partition, and producers write past the source's position before it fetches again. */
class CutLogTest extends FeedFixture {
    @Test
    void whileAPollIsPutBack() {
        kafka.produce(well, 10, "old");
        steps(2);
        putBackAPoll();

        cutAndRefill();

        assertThat(saved).contains("new5", "new24");
    }

    @Test
    void whileTheFirstPollAfterAnOffsetWithNoEpochIsPutBack() {
        startAtAnOffsetWithNoEpoch();
        putBackAPoll();

        cutAndRefill();

        assertThat(saved).contains("new5", "new24");
    }

    @Test
    void whileRecordsWaitForRoom() {
        kafka.compression = 200;
        kafka.produce(down, 200, "x".repeat(500_000));
        steps(2);
        int sent = waiting.size();
        assertThat(sent).isBetween(6, 199);

        kafka.elect(down, 5);
        kafka.produce(down, 200, "n");
        waitingBytes = 0;
        drain();

        assertThat(waitingBytes % 500_000).isEqualTo(200);
        assertThat(kafka.committed(down)).isEqualTo(205);
    }

    @Test
    void afterAnEmptyFetchAndBeforeARebalance() {
        kafka.produce(well, 10, "old");
        steps(2);
        kafka.answeredEmpty.add(well);
        steps(1);
        kafka.rebalanceEagerly();

        cutAndRefill();

        assertThat(saved).contains("new5", "new24");
    }

    @Test
    void afterAStartByTime() {
        now = Instant.ofEpochSecond(10);
        kafka.produce(well, 10, "old");
        start(Map.of("auto.offset.reset", "by_duration:PT2S"));
        kafka.recordsPerPoll = 0;
        steps(2);
        assertThat(kafka.committed(well)).isEqualTo(8);
        kafka.recordsPerPoll = 500;

        cutAndRefill();

        assertThat(saved).contains("new5", "new24");
    }

    @Test
    void afterALatestStartAndBeforeAnyRecord() {
        kafka.produce(well, 10, "old");
        start(Map.of("auto.offset.reset", "latest"));
        steps(2);

        cutAndRefill();

        assertThat(saved).contains("new5", "new24");
    }

    @Test
    void afterAnOffsetWithNoEpochAndBeforeAnyRecord() {
        startAtAnOffsetWithNoEpoch();

        cutAndRefill();

        assertThat(saved).contains("new5", "new24");
    }

    @Test
    void afterAnOffsetWithNoEpochAndARebalance() {
        startAtAnOffsetWithNoEpoch();
        kafka.rebalanceEagerly();

        cutAndRefill();

        assertThat(saved).contains("new5", "new24");
    }

    /** Kafka is then just as if the tool had set the offset after the cut, to skip those records. */
    @Test
    @ExpectedToFail(value = "the cut leaves no trace", withExceptions = AssertionError.class)
    void afterAToolsOffsetAndBeforeTheFirstAssignment() {
        kafka.produce(well, 10, "old");
        kafka.offsets.put(well, new OffsetAndMetadata(10));

        cutAndRefill();

        assertThat(saved).contains("new5", "new24");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAFormerLeaderHasBroughtItsLongerTailBack(boolean restarts) {
        kafka.produce(well, 5, "old");
        kafka.elect(well, 5);
        kafka.produce(well, 6, "second");
        steps(3);

        kafka.electFirstAgain(well, 5, 15, "first");
        if (restarts) {
            start();
        }
        steps(5);

        assertThat(saved).contains("first5", "first14");
    }

    @Test
    @ExpectedToFail(value = "no later record is of the old history", withExceptions = AssertionError.class)
    void orATailThatEndsJustAtTheSourcesPosition() {
        kafka.produce(well, 5, "old");
        kafka.elect(well, 5);
        kafka.produce(well, 6, "second");
        steps(3);

        kafka.electFirstAgain(well, 5, 11, "first");
        kafka.produce(well, 1, "last");
        steps(5);

        assertThat(saved).contains("first5");
    }

    @Test
    void butANewLeaderThatLostNothingRepeatsNothing() {
        kafka.produce(well, 2, "old");
        steps(2);
        kafka.elect(well, 2);
        putBackAPoll();

        steps(3);

        assertThat(saved).containsExactly("old0", "old1", "held2", "held3");
    }

    private void startAtAnOffsetWithNoEpoch() {
        kafka.produce(well, 10, "old");
        kafka.offsets.put(well, new OffsetAndMetadata(10));
        steps(2);
    }

    private void putBackAPoll() {
        kafka.describesTopics = false;
        kafka.produce(well, 2, "held");
        steps(1);
        kafka.describesTopics = true;
    }

    private void cutAndRefill() {
        kafka.elect(well, 5);
        kafka.produce(well, 20, "new");
        steps(4);
    }
}
