package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Result;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;

/** Events of the topics named "down…" wait, as those of a tenant that is unavailable. */
abstract class FeedFixture implements Destination {
    static final Result SAVED = new Result(Result.Status.SAVED, 1, null, null, List.of(), List.of(), false);
    static final String LARGE = "x".repeat(100_000);

    final FakeKafka kafka = new FakeKafka();
    final TopicPartition well = kafka.create("well");
    final TopicPartition down = kafka.create("down");
    /** Outlives a source, as the topic that keeps it does. */
    SeenTopics seenTopics = SeenTopics.inMemory();

    final MockProducer<byte[], byte[]> letters =
            new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());
    final List<String> saved = new ArrayList<>();
    final List<CompletableFuture<Result>> waiting = new ArrayList<>();
    long waitingBytes;
    boolean isDown = true;
    Instant now = Instant.EPOCH;

    Feed feed;

    @BeforeEach
    void start() {
        start(Map.of());
    }

    void start(Map<String, String> properties) {
        start(new KafkaSettings(List.of(), ".*", "group", "refused", null, properties));
    }

    void start(KafkaSettings settings) {
        kafka.resetsToLatest = "latest".equals(settings.consumer().get("auto.offset.reset"));
        kafka.recordsPerPoll =
                Integer.parseInt(settings.consumer().get("max.poll.records").toString());
        var positions = new Positions(kafka, kafka, kafka::ends, seenTopics, settings, naming(), () -> now);
        feed = new Feed(
                kafka,
                kafka.rereader(),
                positions,
                this,
                new DeadLetters(letters, "refused", Runnable::run),
                output(),
                settings,
                () -> now);
        kafka.subscribe(List.of("well", "down", "other"), feed);
        kafka.rebalanceEagerly();
    }

    StampedRecords output() {
        return null;
    }

    void steps(int count) {
        for (int i = 0; i < count; i++) {
            feed.step();
            now = now.plusMillis(Shares.STALLED_MILLIS / 2);
        }
    }

    void drain() {
        isDown = false;
        waiting.forEach(result -> result.complete(SAVED));
        steps(20);
    }

    @Override
    public boolean hasManyTenants() {
        return true;
    }

    @Override
    public String tenantOf(ConsumerRecord<byte[], byte[]> record, byte[] event) {
        return record.topic();
    }

    @Override
    public String naming() {
        return "the topic";
    }

    @Override
    public CompletableFuture<Result> add(String tenant, ConsumerRecord<byte[], byte[]> record, byte[] event) {
        if (!record.topic().startsWith("down")) {
            saved.add(new String(event, UTF_8) + record.offset());
            return CompletableFuture.completedFuture(SAVED);
        }
        waitingBytes += event.length;
        waiting.add(isDown ? new CompletableFuture<>() : CompletableFuture.completedFuture(SAVED));
        return waiting.getLast();
    }
}
