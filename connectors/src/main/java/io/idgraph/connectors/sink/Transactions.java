package io.idgraph.connectors.sink;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A producer whose records count from the next commit on. After a failure it is of no more use. Any thread. */
final class Transactions implements AutoCloseable {
    private final KafkaProducer<byte[], byte[]> producer;
    private boolean isOpen;

    Transactions(SinkSettings settings) {
        producer = new KafkaProducer<>(settings.producer(), new ByteArraySerializer(), new ByteArraySerializer());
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

    @SuppressWarnings("FutureReturnValueIgnored") // A failure fails the commit.
    synchronized void send(List<ProducerRecord<byte[], byte[]>> records) {
        for (var record : records) {
            if (!isOpen) {
                producer.beginTransaction();
                isOpen = true;
            }
            producer.send(record);
        }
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
