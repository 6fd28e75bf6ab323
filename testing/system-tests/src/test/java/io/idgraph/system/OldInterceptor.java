package io.idgraph.system;

import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** As every interceptor did before Kafka 4, it passes on the records but not their next offsets. */
public final class OldInterceptor implements ConsumerInterceptor<byte[], byte[]> {
    @Override
    @SuppressWarnings("removal")
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
        return new ConsumerRecords<>(records.partitions().stream().collect(Collectors.toMap(p -> p, records::records)));
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
