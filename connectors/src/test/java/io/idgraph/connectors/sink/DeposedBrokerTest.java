package io.idgraph.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker that is cut off from its controller goes on answering for a partition that another now leads. */
class DeposedBrokerTest {
    private static final TopicPartition MAP = new TopicPartition("map", 0);
    private static final byte[] KEY = SinkRecords.mapKey("shop", "login:ada");

    private final MockProducer<byte[], byte[]> leader = new MockProducer<>(
            new Cluster("kafka", List.of(), List.of(new PartitionInfo("map", 0, null, null, null)), Set.of(), Set.of()),
            true,
            null,
            new ByteArraySerializer(),
            new ByteArraySerializer());
    private final Transactions out = new Transactions(leader);

    @BeforeEach
    void takeOver() {
        out.takeOver();
    }

    @Test
    void anEndBeforeTheSinksOwnRecordsIsNotBelieved() {
        out.send(List.of(new ProducerRecord<>("map", 0, KEY, KEY), new ProducerRecord<>("map", 0, KEY, KEY)));
        out.commit();

        assertThatThrownBy(() -> readFromBrokersWith(1)).isInstanceOf(RetriableException.class);
        assertThat(readFromBrokersWith(1, 1, 2)).hasSize(2);
    }

    @Test
    void aNewSinkFindsTheEndWithoutPublishingAnything() {
        out.probe("map", KEY);

        assertThatThrownBy(() -> readFromBrokersWith(0)).isInstanceOf(RetriableException.class);
        assertThat(readFromBrokersWith(0, 1)).hasSize(1);
        assertThat(leader.history()).isEmpty();
    }

    /** The first gives the end. Each consumer meets the next, or else the last. */
    private List<byte[]> readFromBrokersWith(long... records) {
        var next = new AtomicInteger();
        List<byte[]> keys = new ArrayList<>();
        new TopicReader(
                        _ -> Map.of(MAP, records[0]),
                        _ -> consumerOf(records[Math.min(next.getAndIncrement(), records.length - 1)]),
                        out)
                .read("map", IsolationLevel.READ_UNCOMMITTED, (key, _) -> keys.add(key));
        return keys;
    }

    private static MockConsumer<byte[], byte[]> consumerOf(long records) {
        var consumer = new MockConsumer<byte[], byte[]>("earliest");
        consumer.updateBeginningOffsets(Map.of(MAP, 0L));
        for (long offset = 0; offset < records; offset++) {
            var record = new ConsumerRecord<>("map", 0, offset, KEY, KEY);
            consumer.schedulePollTask(() -> consumer.addRecord(record));
        }
        return consumer;
    }
}
