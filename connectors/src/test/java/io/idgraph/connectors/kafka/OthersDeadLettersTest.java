package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Result;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic that is read, "well", holds what another source has refused. */
class OthersDeadLettersTest extends FeedFixture {
    @Test
    void aPatternPassesOverThem() {
        read(headersOfALetter("events", "well"));

        assertThat(saved).isEmpty();
        assertThat(letters.history()).isEmpty();
    }

    @Test
    void aTopicThatIsNamedIsRead() {
        start(new KafkaSettings(List.of("well"), null, "group", "refused", null, Map.of()));

        read(headersOfALetter("events", "well"));

        assertThat(saved).containsExactly("letter0");
    }

    @Test
    void aLetterThatSomebodyCopiedOutOfItsTopicIsRead() {
        read(headersOfALetter("events", "refused-by-other"));

        assertThat(saved).containsExactly("letter0");
    }

    @Test
    void soIsOneThatDoesNotNameItsTopicOnceItIsBackWhereItCameFrom() {
        read(headersOfALetter("well", "refused-by-other").remove("idgraph.dead-letter-topic"));

        assertThat(saved).containsExactly("letter0");
    }

    @Test
    void andOneThatDoesNotNameItsTopicInATopicForRetries() {
        read(headersOfAnOldLetter("unknown_tenant"));

        assertThat(saved).containsExactly("letter0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"idgraph-refused", "idgraph-shop-refused", "east.idgraph-refused"})
    void butNotInATopicWithADefaultName(String topic) {
        var letter = new ConsumerRecord<>(topic, 0, 0, "", "");
        headersOfAnOldLetter("unknown_tenant").forEach(letter.headers()::add);

        assertThat(DeadLetters.isInItsTopic(letter)).isTrue();
    }

    @Test
    void aDeniedOldLetterInATopicForRetriesIsNeitherCarriedOutNorLost() {
        kafka.moreHeaders = headersOfAnOldLetter("forbidden_op");
        kafka.produce(well, 1, "letter");
        steps(3);

        assertThat(saved).isEmpty();
        assertThat(letters.history()).singleElement().satisfies(letter -> {
            assertThat(letter.value()).asString(UTF_8).isEqualTo("letter");
            assertThat(letter.headers().lastHeader("idgraph.reason").value())
                    .asString(UTF_8)
                    .isEqualTo("forbidden_op");
        });
        assertThat(kafka.committed(well)).isLessThan(1);
        letters.completeNext();
        steps(3);
        assertThat(kafka.committed(well)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"refused, true", "well, false", "retries, false"})
    void itsNewLetterIsPassedOverInItsTopicAndReadAnywhereElse(String topic, boolean isPassedOver) {
        kafka.moreHeaders = headersOfAnOldLetter("forbidden_op");
        kafka.produce(well, 1, "letter");
        steps(3);
        var copy = new ConsumerRecord<>(topic, 0, 0, "", "");
        letters.history().getFirst().headers().forEach(copy.headers()::add);

        assertThat(DeadLetters.isInItsTopic(copy)).isEqualTo(isPassedOver);
        assertThat(DeadLetters.denialInDoubt(copy)).isNull();
    }

    private static Headers headersOfAnOldLetter(String reason) {
        return new RecordHeaders()
                .add("idgraph.reason", reason.getBytes(UTF_8))
                .add("idgraph.topic", "events".getBytes(UTF_8));
    }

    private void read(Headers headers) {
        kafka.moreHeaders = headers;
        kafka.produce(well, 1, "letter");
        steps(3);
        assertThat(kafka.committed(well)).isEqualTo(1);
    }

    private static Headers headersOfALetter(String origin, String deadLetterTopic) {
        var producer = new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
        new DeadLetters(producer, deadLetterTopic, Runnable::run)
                .add(new ConsumerRecord<>(origin, 0, 0, new byte[0], new byte[0]), Result.refused("forbidden", "no"))
                .join();
        return producer.history().getFirst().headers();
    }
}
