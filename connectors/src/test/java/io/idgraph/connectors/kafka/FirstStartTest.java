package io.idgraph.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only what was written before a group's first start is ever passed over. */
class FirstStartTest extends FeedFixture {
    private static final Map<String, String> LATEST = Map.of("auto.offset.reset", "latest");

    @BeforeEach
    void writeABacklog() {
        kafka.produce(well, 2, "old");
        now = now.plus(Duration.ofDays(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"latest", "by_duration:PT2S"})
    void anAddedPartitionAndANewTopicAreReadWhole(String reset) {
        start(Map.of("auto.offset.reset", reset));
        steps(2);

        kafka.produce(kafka.add(new TopicPartition("well", 1)), 2, "added");
        kafka.produce(kafka.create("other"), 1, "other");
        kafka.rebalanceEagerly();
        steps(3);

        assertThat(saved).containsExactlyInAnyOrder("added0", "added1", "other0");
    }

    @Test
    void anOfflinePartitionHoldsUpNoOther() {
        kafka.leaderless.add(down);
        start(LATEST);
        steps(2);

        kafka.produce(well, 1, "meanwhile");
        steps(3);

        assertThat(saved).containsExactly("meanwhile2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOfflinePartitionBeginsAtTheTimeOfTheFirstStart(boolean isRestarted) {
        now = Instant.ofEpochSecond(3);
        kafka.leaderless.add(well);
        start(Map.of("auto.offset.reset", "by_duration:PT1S"));
        steps(2);

        kafka.leaderless.clear();
        kafka.produce(well, 1, "meanwhile");
        now = now.plus(Duration.ofHours(1));
        if (isRestarted) {
            kafka.rebalance(List.of());
            start(Map.of("auto.offset.reset", "by_duration:PT1S"));
        }
        steps(4);

        assertThat(saved).containsExactly("meanwhile2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withLatestTheOperatorDecidesAboutItsOlderTimestamps(boolean skips) {
        kafka.leaderless.add(well);
        start(LATEST);
        steps(2);
        kafka.leaderless.clear();
        kafka.produce(well, 1, "backdated");
        now = now.plus(Duration.ofHours(1));

        assertThatThrownBy(() -> steps(4)).hasMessageContaining("well-0 was offline at the group's first start");
        assertThat(kafka.offsets).doesNotContainKey(well);

        kafka.rebalance(List.of());
        if (skips) {
            kafka.offsets.put(well, new OffsetAndMetadata(2));
        }
        start(skips ? LATEST : Map.of());
        steps(4);

        assertThat(saved).endsWith("backdated2").hasSize(skips ? 1 : 3);
    }

    @Test
    void anOfflinePartitionWithoutOlderTimestampsIsReadWhole() {
        now = Instant.EPOCH;
        kafka.leaderless.add(well);
        start(LATEST);
        steps(2);
        kafka.leaderless.clear();
        now = now.plus(Duration.ofHours(1));
        steps(4);

        assertThat(saved).containsExactly("old0", "old1");
    }

    @Test
    void aGroupWhoseOffsetsExpiredGoesOnFromItsFirstStart() {
        start(LATEST);
        steps(2);
        kafka.rebalance(List.of());
        kafka.offsets.clear();

        kafka.produce(well, 1, "meanwhile");
        kafka.produce(kafka.add(new TopicPartition("well", 1)), 1, "added");
        start(LATEST);
        steps(3);

        assertThat(saved).containsExactlyInAnyOrder("meanwhile2", "added0");
    }

    @Test
    void aPartitionThatIsAssignedLateBeginsWhereTheGroupDid() {
        start(LATEST);
        kafka.rebalance(List.of(down));
        steps(2);

        kafka.produce(well, 1, "meanwhile");
        kafka.rebalanceEagerly();
        steps(3);

        assertThat(saved).containsExactly("meanwhile2");
    }

    @Test
    void aGroupThatRanWithAnotherSettingHasHadItsFirstStart() {
        steps(3);
        kafka.rebalance(List.of());
        seenTopics = SeenTopics.inMemory();

        kafka.produce(kafka.add(new TopicPartition("well", 1)), 1, "added");
        start(LATEST);
        steps(3);

        assertThat(saved).containsExactly("old0", "old1", "added0");
    }

    @Test
    void soHasOneWhoseReleaseKeptOnlyItsTopics() {
        seenTopics.remadeAmong(Map.of("well", "topic-id=id0"));

        start(LATEST);
        steps(3);

        assertThat(saved).containsExactly("old0", "old1");
    }

    @Test
    void anOffsetThatAToolSetIsNoStart() {
        kafka.offsets.put(down, new OffsetAndMetadata(0));

        start(LATEST);
        steps(3);

        assertThat(saved).isEmpty();
        assertThat(kafka.committed(well)).isEqualTo(2);
    }

    @Test
    void ofTwoMembersThatStartAtOnceTheFirstToFinishDecides() {
        var first = Map.of(well, new OffsetAndMetadata(1, "topic-id=id0;leader-epoch=0"));

        seenTopics.proposeFirstStart(first);
        seenTopics.proposeFirstStart(Map.of(down, new OffsetAndMetadata(7, "topic-id=id1")));

        assertThat(seenTopics.firstStart()).contains(first);
    }
}
