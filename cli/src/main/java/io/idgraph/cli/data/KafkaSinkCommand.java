package io.idgraph.cli.data;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.connectors.sink.KafkaSink;
import io.idgraph.connectors.sink.SinkSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "kafka-sink",
        description = {
            "Publish every tenant's changes to Kafka, until stopped.",
            "It needs a read key for every tenant, and resumes from positions that it keeps in Kafka."
        })
public final class KafkaSinkCommand implements Callable<Integer> {
    private static final long REMARK_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int SHUTDOWN_SECONDS = 10;

    /** The sink tries again by itself, and one tenant's export must not hold up the others' for long. */
    private static final Duration RETRY_FOR = Duration.ofSeconds(10);

    @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "Where the changes go.")
    private String topic = "";

    @Option(
            names = "--map-topic",
            paramLabel = "TOPIC",
            description = "Also keep a compacted topic of each identifier's profile ID.")
    private @Nullable String mapTopic;

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Mixin
    private Connection connection = new Connection();

    private long published;
    private long progressAt = System.nanoTime();
    private long troubleAt = System.nanoTime() - REMARK_NANOS;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var sink = new KafkaSink(
                new SinkSettings(topic, mapTopic, kafka.properties()),
                connection.patientClient(RETRY_FOR, terminal),
                this::showTrouble);
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        // A transaction that is left open holds up the topics' readers until it times out.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            sink.stop();
            ended.completeOnTimeout(false, SHUTDOWN_SECONDS, TimeUnit.SECONDS).join();
        }));
        try {
            terminal.remark(
                    "Publishing changes to " + topic + (mapTopic == null ? "" : ", and the map to " + mapTopic));
            sink.run(this::showProgress);
        } catch (KafkaException e) {
            throw new IOException("Kafka: " + KafkaOptions.withCauses(e));
        } finally {
            ended.complete(true);
        }
        return Exit.OK;
    }

    private void showProgress(long more) {
        published += more;
        if (System.nanoTime() - progressAt >= REMARK_NANOS) {
            progressAt = System.nanoTime();
            terminal.remark(published + " changes published");
        }
    }

    private void showTrouble(String trouble) {
        if (System.nanoTime() - troubleAt >= REMARK_NANOS) {
            troubleAt = System.nanoTime();
            terminal.remark("retrying: " + trouble);
        }
    }
}
