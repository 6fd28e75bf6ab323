package io.idgraph.cli.data;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.EventFormat;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Tenant;
import io.idgraph.connectors.Tally;
import io.idgraph.connectors.kafka.Destination;
import io.idgraph.connectors.kafka.KafkaSettings;
import io.idgraph.connectors.kafka.KafkaSource;
import io.idgraph.connectors.kafka.TenantSource;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "kafka",
        description = {
            "Feed one tenant, or all, from Kafka topics, until stopped.",
            "Offsets are committed only after the events are saved. Refused events go to a dead-letter topic."
        })
public final class KafkaCommand implements Callable<Integer> {
    private static final long PROGRESS_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int SHUTDOWN_SECONDS = 10;

    @Option(
            names = {"-t", "--tenant"},
            paramLabel = "NAME",
            description = "The tenant of every event. Default: IDGRAPH_TENANT.")
    private @Nullable String tenant;

    @Option(
            names = "--tenant-from",
            paramLabel = "PLACE",
            description = "Instead, where each record names its tenant: field[:PATH], header[:NAME] or topic[:PREFIX].")
    private @Nullable String tenantFrom;

    @Option(names = "--topic", split = ",", paramLabel = "TOPIC", description = "What to read.")
    private List<String> topics = List.of();

    @Option(
            names = "--topic-pattern",
            paramLabel = "REGEX",
            description = "Instead, all topics that match, later ones too.")
    private @Nullable String topicPattern;

    @Option(names = "--format", paramLabel = "FORMAT", description = "native (default) or segment.")
    private EventFormat format = EventFormat.NATIVE;

    @Option(names = "--group", paramLabel = "GROUP", description = "The consumer group. Default: idgraph[-TENANT]")
    private @Nullable String group;

    @Option(names = "--dead-letter-topic", paramLabel = "TOPIC", description = "Default: idgraph[-TENANT]-refused")
    private @Nullable String deadLetterTopic;

    @Option(
            names = "--output-topic",
            paramLabel = "TOPIC",
            description = "Copy each saved record there, with the headers idgraph-profile-id, idgraph-version and"
                    + " idgraph-status. It needs an enrich or admin key.")
    private @Nullable String outputTopic;

    @Option(
            names = "--metrics",
            paramLabel = "[HOST:]PORT",
            description = "Serve /metrics there, to anyone. The default host is 127.0.0.1.")
    private @Nullable String metrics;

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Mixin
    private Connection connection = new Connection();

    private long progressAt = System.nanoTime();

    @Override
    public Integer call() throws IOException {
        if (tenant == null && tenantFrom == null) {
            tenant = System.getenv("IDGRAPH_TENANT");
        }
        if ((tenant == null) == (tenantFrom == null)) {
            throw new IllegalArgumentException("give either --tenant or --tenant-from");
        }
        String name = tenant == null ? "idgraph" : "idgraph-" + tenant;
        KafkaSettings settings = new KafkaSettings(
                topics,
                topicPattern,
                Objects.requireNonNullElse(group, name),
                Objects.requireNonNullElse(deadLetterTopic, name + "-refused"),
                outputTopic,
                kafka.properties());
        KafkaSource source = new KafkaSource(settings, destination());
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        // Leaving the group in good order hands the partitions over at once, and not after a session timeout.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            source.stop();
            ended.completeOnTimeout(false, SHUTDOWN_SECONDS, TimeUnit.SECONDS).join();
        }));
        try (var _ = metrics == null ? null : new MetricsServer(metrics, source.metrics()::scrape)) {
            terminal.remark("Reading " + Objects.requireNonNullElse(topicPattern, String.join(", ", topics))
                    + "; refusals go to " + settings.deadLetterTopic()
                    + (outputTopic == null ? "" : ", and saved records to " + outputTopic));
            terminal.say(source.run(this::showProgress).toString());
        } catch (KafkaException e) {
            throw new IOException("Kafka: " + KafkaOptions.withCauses(e));
        } finally {
            ended.complete(true);
        }
        return Exit.OK;
    }

    /** The writer is never closed. That would wait for events whose offsets can no longer be committed. */
    private Destination destination() throws IOException {
        IdgraphClient client = connection.patientClient(ChronoUnit.FOREVER.getDuration(), terminal);
        int bufferBytes = KafkaSource.WRITER_BUFFER_BYTES;
        boolean stamps = outputTopic != null;
        if (tenantFrom != null) {
            TenantSource place = TenantSource.parse(tenantFrom);
            var writer = stamps ? client.writerWithProfiles(format, bufferBytes) : client.writer(format, bufferBytes);
            // It ends at a lasting refusal, which the next record meets too.
            var _ = Executors.newSingleThreadScheduledExecutor(
                            Thread.ofVirtual().factory())
                    .scheduleWithFixedDelay(writer::hearDeletions, 0, 1, TimeUnit.SECONDS);
            return Destination.namedBy(place, writer);
        }
        Tenant only = client.tenant(Objects.requireNonNull(tenant)).pinned();
        return Destination.oneTenant(
                tenant, stamps ? only.writerWithProfiles(format, bufferBytes) : only.writer(format, bufferBytes));
    }

    private void showProgress(Tally tally) {
        if (System.nanoTime() - progressAt >= PROGRESS_NANOS) {
            progressAt = System.nanoTime();
            terminal.remark(tally.toString());
        }
    }
}
