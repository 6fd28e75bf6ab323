package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.Result;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StampedRecordsTest extends FeedFixture {
    private final MockProducer<byte[], byte[]> out =
            new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());

    @Override
    StampedRecords output() {
        return new StampedRecords(out, "out", 1, Runnable::run);
    }

    /** What comes before a slash, or else the topic. */
    @Override
    public String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event) {
        String text = new String(event, UTF_8);
        return text.contains("/") ? text.substring(0, text.indexOf('/')) : super.tenantOf(record, event);
    }

    @Override
    public CompletableFuture<Result> add(String tenant, ConsumerRecord<byte[], byte[]> record, byte[] event) {
        return new String(event, UTF_8).equals("bad")
                ? CompletableFuture.completedFuture(Result.refused("no", "no"))
                : super.add(tenant, record, event);
    }

    @Test
    void noOffsetPassesARecordThatIsOnItsWay() {
        kafka.produce(well, 2, "good");
        steps(3);
        assertThat(kafka.committed(well)).isZero();

        out.completeNext();
        steps(2);

        assertThat(kafka.committed(well)).isOne();
    }

    @Test
    void aRefusedRecordIsOnlyADeadLetter() {
        kafka.produce(well, 1, "bad");
        kafka.produce(well, 1, "good");
        steps(3);
        out.flush();
        steps(2);

        assertThat(written()).containsExactly("good");
        assertThat(letters.history()).hasSize(1);
        assertThat(kafka.committed(well)).isZero();
    }

    @Test
    void aRecordThatTheTopicRefusesEndsTheSourceBeforeAnyLaterOneIsWritten() {
        kafka.produce(well, 2, "good");
        steps(3);
        out.completeNext();
        steps(2);
        out.errorNext(new RecordTooLargeException("too large"));
        kafka.produce(well, 1, "later");

        assertThat(out.closed()).isTrue();
        assertThatThrownBy(() -> steps(3)).hasMessageContaining("from offset 1 of well-0");
        assertThat(written()).doesNotContain("later");
        assertThat(kafka.committed(well)).isOne();
    }

    @Test
    void theInvalidRecordOfABatchIsTheOneThatIsNamed() {
        kafka.produce(well, 3, "good");
        steps(3);
        out.errorNext(new KafkaException("part of a batch"));
        out.errorNext(new InvalidRecordException("it has no key"));
        out.errorNext(new KafkaException("part of a batch"));

        assertThatThrownBy(() -> steps(1)).hasMessageContaining("offset 1 of").hasRootCauseMessage("it has no key");
    }

    @Test
    void anOutageTakesBoundedMemoryAndKeepsTheOrder() {
        List<String> values = IntStream.range(0, 500).mapToObj(i -> i + LARGE).toList();
        values.forEach(value -> kafka.produce(well, 1, value));
        steps(30);
        assertThat(feed.heldBytes()).isLessThan(Shares.BYTES_MAX / 8);

        for (int i = 0; i < 100; i++) {
            out.flush();
            steps(1);
        }

        assertThat(written()).isEqualTo(values);
        assertThat(kafka.committed(well)).isEqualTo(500);
    }

    @Test
    void theOutputIsNeitherReadNorTheDeadLetterTopic() {
        assertThatThrownBy(() -> new KafkaSettings(List.of("in"), null, "g", "refused", "in", Map.of()))
                .hasMessageContaining("topics that are read");
        assertThatThrownBy(() -> new KafkaSettings(List.of(), "in.*", "g", "refused", "in-stamped", Map.of()))
                .hasMessageContaining("topics that are read");
        assertThatThrownBy(() -> new KafkaSettings(List.of("in"), null, "g", "refused", "refused", Map.of()))
                .hasMessageContaining("dead-letter topic");
    }

    @Test
    @ExpectedToFail(value = "results are handed over tenant by tenant", withExceptions = AssertionError.class)
    void aPartitionOfSeveralTenantsKeepsItsOrder() {
        List<String> values = List.of("a/1", "b/2", "a/3");
        values.forEach(value -> kafka.produce(well, 1, value));
        steps(3);

        assertThat(written()).isEqualTo(values);
    }

    private List<String> written() {
        return out.history().stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }
}
