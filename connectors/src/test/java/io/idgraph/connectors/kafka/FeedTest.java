package io.idgraph.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest extends FeedFixture {
    @Test
    void aRevokedPartitionThatIsStillAssignedIsNotCommitted() {
        kafka.produce(down, 100, "waits");
        steps(2);

        // Kafka's newer protocol tells the listener in one poll, and takes the partition away in a later one.
        feed.onPartitionsRevoked(List.of(down));
        kafka.produce(well, 1, "flows");
        steps(2);
        waiting.forEach(result -> result.complete(SAVED));
        steps(2);

        assertThat(waiting).hasSize(100);
        assertThat(List.of(kafka.committed(well), kafka.committed(down))).containsExactly(1L, 0L);
    }

    @Test
    void smallRecordsOfManyPollsShareOneQuestionAboutTheirTopic() {
        steps(1);
        kafka.produce(well, 5_000, "flows");
        kafka.descriptions = 0;
        steps(1);

        assertThat(kafka.committed(well)).isEqualTo(5_000);
        assertThat(kafka.descriptions).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRecordIsLostOrRepeatedIfALaterPollRebalancesOrFails(boolean fails) {
        steps(1);
        kafka.produce(well, 2_000, "flows");
        kafka.inPolls.add(() -> {});
        kafka.inPolls.add(fails ? () -> kafka.denied.add("down") : kafka::rebalanceEagerly);
        steps(5);

        assertThat(saved)
                .isEqualTo(IntStream.range(0, 2_000).mapToObj(i -> "flows" + i).toList());
        assertThat(kafka.committed(well)).isEqualTo(2_000);
    }

    @Test
    void compressedRecordsAreUnpackedAFewAtATime() {
        kafka.compression = 200;
        kafka.produce(well, 50_000, "x".repeat(13_000));

        steps(200);

        assertThat(kafka.bytesOfLargestFetch).isLessThan(Shares.BYTES_MAX / 4);
        assertThat(kafka.committed(well)).isEqualTo(50_000);
    }

    @Test
    void partitionsInTroubleDoNotKeepTheirFetches() {
        kafka.keepsFetches = true;
        List<TopicPartition> lagging =
                IntStream.range(0, 60).mapToObj(i -> kafka.create("down" + i)).toList();
        lagging.forEach(partition -> kafka.produce(partition, 1_500, "x".repeat(2_000)));
        kafka.subscribe(kafka.topics(), feed);
        kafka.rebalanceEagerly();

        steps(200);

        assertThat(feed.lagOfWaiting()).hasSameSizeAs(lagging);
        assertThat(kafka.kept.size()).isLessThanOrEqualTo(4);
        drain();
        steps(100);
        assertThat(lagging).allMatch(partition -> kafka.committed(partition) == 1_500);
        assertThat(waiting).hasSize(60 * 1_500);
    }

    @Test
    void aTopicThatIsDeniedStopsNoOtherAndIsReadOnceItIsAllowedAgain() {
        kafka.produce(down, 3, "waits");
        steps(2);

        kafka.denied.add("down");
        drain();
        kafka.produce(down, 2, "later");
        kafka.produce(well, 1, "flows");
        now = now.plus(DeniedTopics.RETRY_INTERVAL);
        steps(2);
        assertThat(List.of(kafka.committed(well), kafka.committed(down))).containsExactly(1L, 0L);

        kafka.denied.clear();
        now = now.plus(DeniedTopics.RETRY_INTERVAL);
        steps(2);
        assertThat(kafka.committed(down)).isEqualTo(5);
        assertThat(waiting).hasSize(5);
    }

    @Test
    void butIfAllAreTheSourceEnds() {
        kafka.denied.addAll(List.of("well", "down"));

        assertThatThrownBy(() -> steps(2)).isInstanceOf(TopicAuthorizationException.class);
    }

    @Test
    void pollsThatAreSetSmallDoNotPutOffTheCommit() {
        start(Map.of("max.poll.records", "1"));
        kafka.produce(well, 100_000, "trickles");
        steps(2);

        assertThat(kafka.committed(well)).isEqualTo(saved.size()).isBetween(1L, 25_000L);
    }

    @Test
    void norDoTheyEachWaitForATenantThatIsDown() {
        kafka.keepsFetches = true;
        start(Map.of("max.poll.records", "10"));
        kafka.produce(down, 5_000, "waits");
        steps(2);

        kafka.produce(well, 1, "flows");
        steps(3);

        assertThat(kafka.committed(well)).isOne();
    }

    @Test
    void aRunOfThemEndsThoughEachIsFull() {
        start(Map.of("max.poll.records", "1"));
        kafka.produce(down, 100_000, "trickles");
        steps(2);

        assertThat(kafka.position(down)).isBetween(1L, 25_000L);
    }

    @Test
    void smallRecordsAreStillCommittedInTheirThousands() {
        kafka.produce(well, 50_000, "small");
        steps(8);

        assertThat(kafka.committed(well)).isEqualTo(50_000);
    }

    @Test
    void aPartitionMayGoBetweenAnyTwoCalls() {
        kafka.produce(well, 1, "flows");
        // It stays unchecked, and so is paused at every step.
        kafka.delete(down);
        kafka.meanwhile = () -> kafka.rebalance(List.of(well));

        steps(3);

        assertThat(kafka.committed(well)).isOne();
    }

    @Test
    void aSourceThatTheGroupHasDroppedGoesOnOnceItIsBack() {
        kafka.produce(well, 1, "flows");
        kafka.isFenced = true;
        steps(2);

        kafka.isFenced = false;
        steps(2);

        assertThat(kafka.committed(well)).isOne();
    }

    @Test
    void aPartitionThatHasHadNoRecordGetsAnOffsetToo() {
        steps(2);

        assertThat(kafka.committed(well)).isZero();
    }

    @Test
    void aDeletedTopicThatWasIdleIsInNoCommit() {
        TopicPartition other = kafka.create("other");
        kafka.rebalanceEagerly();
        kafka.produce(other, 1, "last");
        steps(2);

        kafka.delete(other);
        kafka.produce(well, 1, "flows");
        steps(2);

        assertThat(kafka.failedCommits).isZero();
        assertThat(kafka.committed(well)).isOne();
    }

    @Test
    void aTopicMadeAnewUnnoticedIsReadFromItsStart() {
        kafka.produce(well, 10, "old");
        steps(2);

        remakeWell();
        steps(2);
        now = now.plus(Positions.TOPIC_CHECK_INTERVAL);
        steps(2);

        assertThat(saved.subList(10, saved.size()))
                .isEqualTo(IntStream.range(0, 25).mapToObj(i -> "new" + i).toList());
    }

    @Test
    void soIsOneThatHasNoRecordPastTheOldOffset() {
        kafka.produce(well, 25, "old");
        steps(2);

        remakeWell();
        now = now.plus(Positions.TOPIC_CHECK_INTERVAL);
        steps(2);

        assertThat(saved).contains("new0", "new24");
    }

    @Test
    void recordsWaitUntilTheBrokersSayWhichTopicTheyAreOf() {
        steps(2);
        kafka.describesTopics = false;
        kafka.produce(well, 2, "late");
        steps(3);
        assertThat(saved).isEmpty();
        assertThat(kafka.committed(well)).isZero();

        kafka.describesTopics = true;
        steps(3);

        assertThat(saved).containsExactly("late0", "late1");
    }

    @Test
    void anOffsetCommittedOnALaterTopicOfThatNameIsNotBelieved() {
        kafka.produce(well, 10, "old");
        steps(2);
        OffsetAndMetadata late = kafka.offsets.get(well);
        remakeWell();
        kafka.offsets.put(well, late);

        kafka.rebalanceEagerly();
        steps(2);

        assertThat(saved).contains("new0");
    }

    @Test
    void anOffsetThatNamesNoTopicIsBelieved() {
        kafka.produce(well, 10, "old");
        kafka.offsets.put(well, new OffsetAndMetadata(9));

        steps(2);

        assertThat(saved).containsExactly("old9");
    }

    @Test
    void rebalancesDoNotFillTheWriterWithWhatItHoldsAlready() {
        kafka.produce(down, 450, LARGE);
        steps(10);
        long held = waitingBytes;

        for (int i = 1; i <= 5; i++) {
            kafka.rebalanceEagerly();
            kafka.produce(well, 1, "flows");
            steps(2);
            assertThat(kafka.committed(well)).isEqualTo(i);
        }

        assertThat(waitingBytes).isEqualTo(held);
        drain();
        assertThat(kafka.committed(down)).isEqualTo(450);
    }

    @Test
    void manyPartitionsInTroubleLeaveRoomForTheOthers() {
        List<TopicPartition> troubled = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            troubled.add(kafka.create("down" + i));
            kafka.produce(troubled.getLast(), 45, LARGE);
        }
        kafka.subscribe(kafka.topics(), feed);
        kafka.rebalanceEagerly();
        steps(3);

        kafka.produce(well, 45, LARGE);
        steps(10);

        assertThat(waitingBytes).isLessThan(KafkaSource.WRITER_BUFFER_BYTES);
        assertThat(kafka.committed(well)).isEqualTo(45);
        drain();
        steps(40);
        assertThat(waiting).hasSize(40 * 45);
        assertThat(troubled).allMatch(partition -> kafka.committed(partition) == 45);
    }

    @Test
    void headersCountAsWhatIsHeld() {
        kafka.header = new byte[1 << 20];
        kafka.produce(down, 200, "waits");

        steps(60);

        assertThat(waiting.size()).isBetween(1, Shares.BYTES_MAX / kafka.header.length);
        drain();
        steps(50);
        assertThat(kafka.committed(down)).isEqualTo(200);
    }

    @Test
    void aSourceThatBeganAtTheLatestGoesOnFromTheOldestThatIsLeft() {
        kafka.produce(well, 2, "before");
        start(Map.of("auto.offset.reset", "latest"));
        steps(2);
        assertThat(kafka.committed(well)).isEqualTo(2);

        kafka.produce(well, 4, "after");
        kafka.deleteBefore(well, 4);
        steps(3);

        assertThat(saved).containsExactly("after4", "after5");
    }

    @Test
    void aLateReportOfNoOffsetDoesNotUndoTheStart() {
        kafka.produce(well, 2, "before");
        start(Map.of("auto.offset.reset", "latest"));
        kafka.hadNoOffset.add(well);

        steps(3);

        assertThat(saved).isEmpty();
        assertThat(kafka.committed(well)).isEqualTo(2);
    }

    @Test
    void aSourceMayBeginAtRecordsOfSomeAge() {
        kafka.produce(well, 10, "at");
        kafka.produce(down, 3, "at");
        now = Instant.ofEpochSecond(10);
        start(Map.of("auto.offset.reset", "by_duration:PT2S"));

        steps(2);

        assertThat(saved).containsExactly("at8", "at9");
        assertThat(kafka.committed(down)).isEqualTo(3);
    }

    private void remakeWell() {
        kafka.delete(well);
        kafka.produce(kafka.create("well"), 25, "new");
    }
}
