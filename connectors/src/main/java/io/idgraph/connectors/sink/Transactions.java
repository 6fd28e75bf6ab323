package io.idgraph.connectors.sink;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A producer whose records count from the next commit on. After a failure it is of no more use. Any thread. */
final class Transactions implements AutoCloseable {
    private final Producer<byte[], byte[]> producer;
    private final Map<TopicPartition, Long> lastOffsets = new ConcurrentHashMap<>();
    private boolean isOpen;

    Transactions(SinkSettings settings) {
        this(new KafkaProducer<>(settings.producer(), new ByteArraySerializer(), new ByteArraySerializer()));
    }

    Transactions(Producer<byte[], byte[]> producer) {
        this.producer = producer;
    }

    /** Ends any earlier sink's transaction. The brokers take nothing more from that sink, not even what is on its way. */
    void takeOver() {
        try {
            producer.initTransactions();
        } catch (TimeoutException e) {
            throw new TimeoutException(
                    "the brokers do not begin a transaction. Fewer than three need"
                            + " transaction.state.log.replication.factor and transaction.state.log.min.isr set to 1",
                    e);
        }
    }

    /** A failure fails the commit. */
    synchronized void send(List<ProducerRecord<byte[], byte[]>> records) {
        for (var record : records) {
            var _ = send(record);
        }
    }

    private Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
        if (!isOpen) {
            producer.beginTransaction();
            isOpen = true;
        }
        return producer.send(record, (at, failure) -> {
            if (failure == null) {
                lastOffsets.merge(new TopicPartition(at.topic(), at.partition()), at.offset(), Math::max);
            }
        });
    }

    /** Finds out where each partition truly ends, with a tombstone that is never committed. */
    synchronized void probe(String topic, byte[] key) {
        commit();
        producer.partitionsFor(topic).stream()
                .map(one -> send(new ProducerRecord<byte[], byte[]>(topic, one.partition(), key, null)))
                .toList()
                .forEach(SinkTopics::await);
        producer.abortTransaction();
        isOpen = false;
    }

    /** Of the records that the brokers have acknowledged. */
    Map<TopicPartition, Long> lastOffsets() {
        return Map.copyOf(lastOffsets);
    }

    synchronized void commit() {
        if (isOpen) {
            producer.commitTransaction();
            isOpen = false;
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
