package io.idgraph.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

        assertThatThrownBy(() -> readFromABrokerWith(1)).isInstanceOf(RetriableException.class);
        assertThat(readFromABrokerWith(2)).hasSize(2);
    }

    @Test
    void aNewSinkFindsTheEndWithoutPublishingAnything() {
        out.probe("map", KEY);

        assertThatThrownBy(() -> readFromABrokerWith(0)).isInstanceOf(RetriableException.class);
        assertThat(readFromABrokerWith(1)).hasSize(1);
        assertThat(leader.history()).isEmpty();
    }

    private List<byte[]> readFromABrokerWith(long records) {
        var consumer = new MockConsumer<byte[], byte[]>("earliest");
        consumer.updateBeginningOffsets(Map.of(MAP, 0L));
        for (long offset = 0; offset < records; offset++) {
            var record = new ConsumerRecord<>("map", 0, offset, KEY, KEY);
            consumer.schedulePollTask(() -> consumer.addRecord(record));
        }
        List<byte[]> keys = new ArrayList<>();
        new TopicReader(_ -> Map.of(MAP, records), _ -> consumer, out)
                .read("map", IsolationLevel.READ_UNCOMMITTED, (key, _) -> keys.add(key));
        return keys;
    }
}
