package io.idgraph.system;

import io.idgraph.client.Quota;
import io.idgraph.client.Tenant;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Prints how long one tenant's records take from the producer to a lookup, while another floods their partition. */
@ExtendWith(SharedCluster.class)
class KafkaNeighbourBenchmark {
    private static final long QUOTA = 2_000;
    private static final int PROBES = 150;

    @Test
    void waitsBesideAFlood(@TempDir Path directory) throws Exception {
        SharedCluster.newTenant("loud", Map.of()).setQuota(new Quota(QUOTA, null, null));
        Tenant calm = SharedCluster.newTenant("calm", Map.of());
        try (var broker = new Broker(directory);
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of(
                                "bootstrap.servers", broker.address(), "max.in.flight.requests.per.connection", 1),
                        new StringSerializer(),
                        new StringSerializer());
                var timer = Executors.newSingleThreadScheduledExecutor()) {
            broker.create("events", "idgraph-refused");
            List<String> command = new ArrayList<>(List.of("kafka", "--tenant-from=field", "--topic=events"));
            command.addAll(List.of(SharedCluster.command("--brokers=" + broker.address())));
            Process source = Run.process(List.of(), command)
                    .redirectOutput(directory.resolve("source.log").toFile())
                    .start();
            var logins = new AtomicLong();
            try {
                for (double times : new double[] {0.5, 0.9, 0.9, 10, 10}) {
                    var flood = timer.scheduleAtFixedRate(
                            () -> {
                                for (int i = 0; i < times * QUOTA / 100; i++) {
                                    var _ = producer.send(link("loud", logins.incrementAndGet()));
                                }
                            },
                            0,
                            10,
                            TimeUnit.MILLISECONDS);
                    long began = System.nanoTime();
                    long before = SharedCluster.client().tenant("loud").info().position();
                    double[] millis = new double[PROBES];
                    for (int i = 0; i < PROBES; i++) {
                        long login = logins.incrementAndGet();
                        long sent = System.nanoTime();
                        producer.send(link("calm", login)).get();
                        while (calm.resolve("login:u" + login).isEmpty()) {
                            Thread.sleep(2);
                        }
                        millis[i] = (System.nanoTime() - sent) / 1e6;
                        Thread.sleep(30);
                    }
                    flood.cancel(false);
                    Arrays.sort(millis);
                    double saved = (SharedCluster.client().tenant("loud").info().position() - before)
                            * 1e9
                            / (System.nanoTime() - began);
                    System.out.printf(
                            "%.1f times the quota: %.0f saved a second; the neighbour's p50 %.0f ms, p99 %.0f ms%n",
                            times, saved, millis[PROBES / 2], millis[PROBES * 99 / 100]);
                }
            } finally {
                source.destroyForcibly().waitFor();
            }
        }
    }

    private static ProducerRecord<String, String> link(String tenant, long login) {
        return new ProducerRecord<>(
                "events", "{\"tenant\":\"" + tenant + "\",\"ts\":1,\"identifiers\":[\"login:u" + login + "\"]}");
    }
}
