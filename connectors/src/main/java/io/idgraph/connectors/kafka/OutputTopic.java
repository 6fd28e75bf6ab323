package io.idgraph.connectors.kafka;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The producer and threads behind {@link StampedRecords}. That producer waits for ever, so this finds out whether it is in vain. */
final class OutputTopic implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OutputTopic.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private final String topic;
    private final Admin admin;
    private final int partitions;
    private final Producer<byte[], byte[]> producer;
    private final ExecutorService sender = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("output-topic").daemon().factory());
    private final StampedRecords records;
    private final Thread watcher;

    OutputTopic(String topic, KafkaSettings settings, Admin admin) {
        this.topic = topic;
        this.admin = admin;
        partitions = partitionsNow();
        if (partitions == 0) {
            throw new KafkaException(
                    "there is no output topic " + topic + ". Create it with as many partitions as the input has");
        }
        producer = new KafkaProducer<>(settings.outputProducer(), new ByteArraySerializer(), new ByteArraySerializer());
        records = new StampedRecords(producer, topic, partitions, sender);
        watcher = Thread.ofVirtual().start(this::watch);
    }

    StampedRecords records() {
        return records;
    }

    /** No offset has passed the records that still wait. */
    @Override
    public void close() {
        watcher.interrupt();
        sender.shutdownNow();
        producer.close(Duration.ZERO);
    }

    private void watch() {
        try {
            while (true) {
                long sent = records.sent();
                long written = records.written();
                Thread.sleep(CHECK_INTERVAL);
                if (written < sent && records.written() == written) {
                    explainWait();
                }
            }
        } catch (InterruptedException sourceHasEnded) {
            Thread.currentThread().interrupt();
        }
    }

    private void explainWait() {
        LOG.warn("Saved records wait for the output topic {}", topic);
        try {
            if (partitionsNow() < partitions) {
                records.fail("the output topic " + topic + " was deleted", null);
            }
        } catch (KafkaException e) {
            LOG.debug("The output topic's brokers do not answer", e);
        }
    }

    /** 0 if it does not exist. A producer's own question would create it, under a misspelt name too. */
    private int partitionsNow() {
        try {
            return admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
                    .mapToInt(description -> description.partitions().size())
                    .sum();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                return 0;
            }
            throw new KafkaException("cannot find the output topic " + topic, e.getCause());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
