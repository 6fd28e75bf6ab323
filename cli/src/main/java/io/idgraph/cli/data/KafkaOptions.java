package io.idgraph.cli.data;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to reach Kafka. */
final class KafkaOptions {
    @Option(names = "--brokers", required = true, paramLabel = "HOST:PORT,...", description = "Bootstrap servers.")
    private String brokers = "";

    @Option(names = "--config", paramLabel = "FILE", description = "Kafka client properties, as for TLS and SASL.")
    private @Nullable Path config;

    Map<String, String> properties() throws IOException {
        Properties given = new Properties();
        if (config != null) {
            given.load(new StringReader(Files.readString(config)));
        }
        Map<String, String> properties = new HashMap<>();
        given.stringPropertyNames().forEach(name -> properties.put(name, given.getProperty(name)));
        properties.put("bootstrap.servers", brokers);
        return properties;
    }

    /** Kafka wraps the real cause several times over. */
    static String withCauses(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .map(cause -> cause.getMessage() == null || cause instanceof LinkageError
                        ? cause.toString()
                        : cause.getMessage())
                .distinct()
                .collect(Collectors.joining(": "));
    }
}
