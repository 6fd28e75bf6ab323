package io.idgraph.cli.data;

import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.EventFormat;
import io.idgraph.client.EventWriter;
import io.idgraph.connectors.Tally;
import io.idgraph.connectors.kafka.KafkaSettings;
import io.idgraph.connectors.kafka.KafkaSource;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "kafka",
        description = {
            "Feed a tenant from Kafka topics, until stopped.",
            "Offsets are committed only after the events are saved. Refused events go to a dead-letter topic."
        })
public final class KafkaCommand extends TenantScoped {
    private static final long PROGRESS_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int SHUTDOWN_SECONDS = 10;

    @Option(names = "--brokers", required = true, paramLabel = "HOST:PORT,...", description = "Bootstrap servers.")
    private String brokers = "";

    @Option(names = "--topic", required = true, split = ",", paramLabel = "TOPIC", description = "What to read.")
    private List<String> topics = List.of();

    @Option(names = "--format", paramLabel = "FORMAT", description = "native (default) or segment.")
    private EventFormat format = EventFormat.NATIVE;

    @Option(names = "--group", paramLabel = "GROUP", description = "The consumer group. Default: idgraph-TENANT")
    private @Nullable String group;

    @Option(names = "--dead-letter-topic", paramLabel = "TOPIC", description = "Default: idgraph-TENANT-refused")
    private @Nullable String deadLetterTopic;

    @Option(names = "--config", paramLabel = "FILE", description = "Kafka client properties, as for TLS and SASL.")
    private @Nullable Path config;

    private long progressAt = System.nanoTime();

    @Override
    public Integer call() throws IOException {
        KafkaSettings settings = new KafkaSettings(
                topics,
                Objects.requireNonNullElse(group, "idgraph-" + tenantName),
                Objects.requireNonNullElse(deadLetterTopic, "idgraph-" + tenantName + "-refused"),
                properties());
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        try (EventWriter writer =
                patientTenant(ChronoUnit.FOREVER.getDuration()).writer(format, EventWriter.DEFAULT_BUFFER_BYTES)) {
            KafkaSource source = new KafkaSource(settings, writer);
            // Leaving the group in good order hands the partitions over at once, and not after a session timeout.
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                source.stop();
                ended.completeOnTimeout(false, SHUTDOWN_SECONDS, TimeUnit.SECONDS)
                        .join();
            }));
            terminal.remark("Reading " + String.join(", ", topics) + "; refusals go to " + settings.deadLetterTopic());
            terminal.say(source.run(this::showProgress).toString());
        } catch (KafkaException e) {
            String cause = e.getCause() == null ? "" : ": " + e.getCause().getMessage();
            throw new IOException("Kafka: " + e.getMessage() + cause, e);
        } finally {
            ended.complete(true);
        }
        return Exit.OK;
    }

    private void showProgress(Tally tally) {
        if (System.nanoTime() - progressAt >= PROGRESS_NANOS) {
            progressAt = System.nanoTime();
            terminal.remark(tally.toString());
        }
    }

    private Map<String, String> properties() throws IOException {
        Properties given = new Properties();
        if (config != null) {
            given.load(new StringReader(Files.readString(config)));
        }
        Map<String, String> properties = new HashMap<>();
        given.stringPropertyNames().forEach(name -> properties.put(name, given.getProperty(name)));
        properties.put("bootstrap.servers", brokers);
        return properties;
    }
}
