package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Measures how far a sink is behind, on a local cluster that something else loads. It starts a broker and a sink, sends
 * links to random tenants, and times each from its acknowledgement until a consumer has it from the map.
 */
final class KafkaSinkLag {
    private static final String PROBE = "cookie:probe-";
    private static final int PROBE_MILLIS = 20;
    private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

    private KafkaSinkLag() {}

    /** Takes the cluster's directory, its first port, an empty directory, and how many windows of 10 seconds to print. */
    @SuppressWarnings("FutureReturnValueIgnored") // A probe that fails shows in the counts.
    public static void main(String[] arguments) throws IOException {
        IdgraphClient client = new LocalCluster(Path.of(arguments[0]), Integer.parseInt(arguments[1])).client();
        var known = new AtomicReference<>(client.tenantNames());
        Map<String, CompletableFuture<Long>> acknowledged = new ConcurrentHashMap<>();
        try (var broker = new Broker(Path.of(arguments[2]));
                var senders = Executors.newVirtualThreadPerTaskExecutor();
                var timer = Executors.newSingleThreadScheduledExecutor();
                var consumer = new KafkaConsumer<>(
                        Map.<String, Object>of(
                                "bootstrap.servers",
                                broker.address(),
                                "isolation.level",
                                "read_committed",
                                "auto.offset.reset",
                                "earliest",
                                "allow.auto.create.topics",
                                "false"),
                        new ByteArrayDeserializer(),
                        new ByteArrayDeserializer())) {
            Process sink = Run.process(
                            List.of("-Xmx1g"),
                            List.of(
                                    "kafka-sink",
                                    "--dir=" + arguments[0],
                                    "--brokers=" + broker.address(),
                                    "--topic=changes",
                                    "--map-topic=map"))
                    .inheritIO()
                    .start();
            Runtime.getRuntime().addShutdownHook(new Thread(sink::destroyForcibly));
            consumer.assign(List.of(new TopicPartition("map", 0)));
            timer.scheduleAtFixedRate(
                    () -> {
                        List<String> tenants = known.get();
                        if (tenants.isEmpty()) {
                            return;
                        }
                        String probe = PROBE + System.nanoTime();
                        String tenant = tenants.get(ThreadLocalRandom.current().nextInt(tenants.size()));
                        acknowledged.put(
                                probe,
                                CompletableFuture.supplyAsync(
                                        () -> {
                                            client.tenant(tenant)
                                                    .call(Request.of("POST", "events")
                                                            .withJson(Map.of(
                                                                    "ts",
                                                                    System.currentTimeMillis(),
                                                                    "identifiers",
                                                                    List.of(probe))));
                                            return System.nanoTime();
                                        },
                                        senders));
                    },
                    0,
                    PROBE_MILLIS,
                    TimeUnit.MILLISECONDS);
            for (int window = 0; window < Integer.parseInt(arguments[3]); window++) {
                known.set(client.tenantNames());
                long[] lags = lagsOfOneWindow(consumer, acknowledged);
                System.out.printf(
                        "%s: %d probes came, %d are awaited. Median %d ms, p99 %d ms, worst %d ms. The sink's CPU so far: %s%n",
                        Instant.now(),
                        lags.length,
                        acknowledged.size(),
                        quantile(lags, 0.5),
                        quantile(lags, 0.99),
                        quantile(lags, 1),
                        sink.info().totalCpuDuration().orElseThrow());
            }
        }
    }

    private static long[] lagsOfOneWindow(
            KafkaConsumer<byte[], byte[]> consumer, Map<String, CompletableFuture<Long>> acknowledged) {
        LongStream.Builder lags = LongStream.builder();
        for (long start = System.nanoTime(); System.nanoTime() - start < WINDOW_NANOS; ) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                String key = new String(record.key(), UTF_8);
                var sent = key.contains(PROBE)
                        ? acknowledged.remove(key.substring(key.indexOf(PROBE), key.lastIndexOf("\"")))
                        : null;
                if (sent != null && !sent.isCompletedExceptionally()) {
                    lags.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sent.getNow(System.nanoTime())));
                }
            }
        }
        return lags.build().sorted().toArray();
    }

    private static long quantile(long[] ascending, double share) {
        return ascending.length == 0 ? -1 : ascending[(int) Math.ceil(share * ascending.length) - 1];
    }
}
