package io.idgraph.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.Result;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
    @Test
    void theFirstSendThatFindsNoTopicFails() {
        var producer = new MockProducer<byte[], byte[]>() {
            @Override
            public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
                return CompletableFuture.failedFuture(new TimeoutException("no such topic"));
            }
        };
        var refused = new ConsumerRecord<>("events", 0, 0, new byte[0], new byte[1]);

        assertThatThrownBy(() -> new DeadLetters(producer, "refused").add(refused, Result.refused("no", "no")))
                .hasMessage("cannot write to refused");
    }
}
