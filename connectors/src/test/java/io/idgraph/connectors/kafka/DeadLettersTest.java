package io.idgraph.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.Result;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
    private static final ConsumerRecord<byte[], byte[]> REFUSED =
            new ConsumerRecord<>("events", 0, 0, new byte[0], new byte[1]);

    /** Kafka splits a batch that is too large, and a flush need not wait for its parts. */
    @Test
    void aLetterThatOutlastsTheFlushIsAwaited() {
        var late = new CompletableFuture<RecordMetadata>() {
            @Override
            public RecordMetadata get() throws InterruptedException, ExecutionException {
                complete(null);
                return super.get();
            }
        };
        DeadLetters letters = answering(late);
        letters.add(REFUSED, Result.refused("no", "no"));

        letters.confirm();

        assertThat(late).isCompleted();
    }

    @Test
    void theFirstSendThatFindsNoTopicFails() {
        DeadLetters letters = answering(CompletableFuture.failedFuture(new TimeoutException("no such topic")));

        assertThatThrownBy(() -> letters.add(REFUSED, Result.refused("no", "no")))
                .hasMessage("cannot write to refused");
    }

    private static DeadLetters answering(Future<RecordMetadata> answer) {
        var producer = new MockProducer<byte[], byte[]>() {
            @Override
            public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
                return answer;
            }
        };
        return new DeadLetters(producer, "refused");
    }
}
