package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Copies refused records to the dead-letter topic, unchanged but for headers that say why and from where. */
final class DeadLetters implements AutoCloseable {
    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final List<Future<RecordMetadata>> unconfirmed = new ArrayList<>();

    DeadLetters(KafkaSettings settings) {
        this.producer = new KafkaProducer<>(settings.producer(), new ByteArraySerializer(), new ByteArraySerializer());
        this.topic = settings.deadLetterTopic();
    }

    /** Fails now, and not at the first refusal, if the brokers or the topic are missing. */
    void requireTopic() {
        try {
            producer.partitionsFor(topic);
        } catch (KafkaException e) {
            throw new KafkaException("cannot find the dead-letter topic " + topic, e);
        }
    }

    void add(ConsumerRecord<byte[], byte[]> refused, Result result) {
        ProducerRecord<byte[], byte[]> letter = new ProducerRecord<>(
                topic,
                null,
                refused.key(),
                refused.value(),
                List.of(refused.headers().toArray()));
        Headers headers = letter.headers();
        headers.add("idgraph.reason", String.valueOf(result.reason()).getBytes(UTF_8));
        headers.add("idgraph.message", String.valueOf(result.message()).getBytes(UTF_8));
        headers.add("idgraph.topic", refused.topic().getBytes(UTF_8));
        headers.add("idgraph.partition", Integer.toString(refused.partition()).getBytes(UTF_8));
        headers.add("idgraph.offset", Long.toString(refused.offset()).getBytes(UTF_8));
        unconfirmed.add(producer.send(letter));
    }

    /** Returns once the brokers hold every letter. */
    void confirm() {
        producer.flush();
        for (Future<RecordMetadata> letter : unconfirmed) {
            if (letter.state() != Future.State.SUCCESS) {
                throw new KafkaException("cannot write to " + topic, letter.exceptionNow());
            }
        }
        unconfirmed.clear();
    }

    @Override
    public void close() {
        producer.close();
    }
}
