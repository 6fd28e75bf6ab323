package io.idgraph.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.internals.AutoOffsetResetStrategy;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.config.SaslConfigs;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link KafkaSource} reads and where its refusals go.
 *
 * @param topicPattern in place of {@code topics}, a regular expression for whole names, of later topics too
 * @param outputTopic where saved records are copied to, with their profiles
 * @param properties Kafka's own client settings, at least {@code bootstrap.servers}
 */
public record KafkaSettings(
        List<String> topics,
        @Nullable String topicPattern,
        String group,
        String deadLetterTopic,
        @Nullable String outputTopic,
        Map<String, String> properties) {
    /** Kafka would repeat a call about one deleted topic for a minute, in which no other is read. */
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /** Kafka's limits in bytes count compressed ones, so only this bounds what a poll unpacks. */
    static final int RECORDS_PER_POLL = 500;

    private static final String SEEN_SUFFIX = "-seen-topics";
    private static final String OFFSET_RESET = ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;

    public KafkaSettings {
        if (topics.isEmpty() == (topicPattern == null)) {
            throw new IllegalArgumentException("give either topics or a pattern for them");
        }
        if (topics.contains(deadLetterTopic)) {
            throw new IllegalArgumentException("the dead-letter topic cannot be one of the topics that are read");
        }
        if (outputTopic != null
                && (topics.contains(outputTopic) || (topicPattern != null && outputTopic.matches(topicPattern)))) {
            throw new IllegalArgumentException(
                    "the output topic cannot be one of the topics that are read, or each record would come round for ever");
        }
        if (deadLetterTopic.equals(outputTopic)) {
            throw new IllegalArgumentException("the output topic cannot be the dead-letter topic");
        }
    }

    /** Where the group remembers its topics' IDs and its first start, if it {@linkplain #skipsOldRecords needs to}. */
    String seenTopicsTopic() {
        return group.replaceAll("[^\\w.-]", "_") + SEEN_SUFFIX;
    }

    /** Whether a new group begins past the oldest records. */
    boolean skipsOldRecords() {
        return !startsAtOldest() && !stopsWithoutOffset();
    }

    /** The pattern, but never for the dead-letter topic, nor for any group's {@link #seenTopicsTopic}. */
    @Nullable
    Pattern subscription() {
        return topicPattern == null
                ? null
                : Pattern.compile(
                        "(?!" + Pattern.quote(deadLetterTopic) + "$|.*" + SEEN_SUFFIX + "$)(?:" + topicPattern + ")");
    }

    boolean reads(String topic) {
        Pattern pattern = subscription();
        return pattern == null ? topics.contains(topic) : pattern.matcher(topic).matches();
    }

    int recordsPerPoll() {
        String given = properties.get(ConsumerConfig.MAX_POLL_RECORDS_CONFIG);
        return given == null ? RECORDS_PER_POLL : Integer.parseInt(given.strip());
    }

    IsolationLevel isolation() {
        String level = String.valueOf(consumer().get(ConsumerConfig.ISOLATION_LEVEL_CONFIG));
        return IsolationLevel.valueOf(level.strip().toUpperCase(Locale.ROOT));
    }

    private boolean startsAtOldest() {
        return offsetReset().equals("earliest");
    }

    boolean stopsWithoutOffset() {
        return offsetReset().equals("none");
    }

    /** If a new group begins at records of some age, that age. */
    @Nullable
    Duration startingAge() {
        return AutoOffsetResetStrategy.fromString(offsetReset()).duration().orElse(null);
    }

    private String offsetReset() {
        return properties.getOrDefault(OFFSET_RESET, "earliest").strip();
    }

    /**
     * Kafka calls only the token endpoints that a system property lists, to protect hosts that run other people's
     * settings. These settings are the operator's own. A list that the operator has set stays as it is.
     */
    public static void allowOAuthEndpointOf(Map<String, String> properties) {
        String endpoint = properties.get(SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL);
        if (endpoint != null) {
            System.getProperties().putIfAbsent("org.apache.kafka.sasl.oauthbearer.allowed.urls", endpoint.strip());
        }
    }

    Map<String, Object> consumer() {
        Map<String, Object> config = new HashMap<>();
        config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, RECORDS_PER_POLL);
        config.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, 4 << 20);
        config.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 16 << 20);
        // Only a look at the topics finds one that is new, or back. By Kafka's default it would wait for five minutes.
        config.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 30_000);
        config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        config.putAll(properties);
        // The source sees to this setting itself, so the consumer would not notice a mistake in it.
        new AutoOffsetResetStrategy.Validator().ensureValid(OFFSET_RESET, offsetReset());
        config.put(OFFSET_RESET, "none");
        // The promise that nothing is lost rests on these, so the user's settings cannot change them.
        config.put(ConsumerConfig.GROUP_ID_CONFIG, group);
        config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        return config;
    }

    Map<String, Object> readerOutsideGroup() {
        Map<String, Object> config = consumer();
        config.keySet()
                .removeIf(name -> name.startsWith("group.") || name.equals(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG));
        config.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (_, id) -> id + SEEN_SUFFIX);
        config.put(OFFSET_RESET, "earliest");
        return config;
    }

    /** For reading again what the group's consumer has passed over, so it keeps the interceptors. */
    Map<String, Object> rereader() {
        Map<String, Object> config = consumer();
        config.keySet().removeIf(name -> name.startsWith("group."));
        config.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (_, id) -> id + "-catch-up");
        config.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, 1 << 20);
        // A fetch that waits at one partition's end holds up that of the next.
        config.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 0);
        return config;
    }

    Map<String, Object> admin() {
        Map<String, Object> config = new HashMap<>(properties);
        // Each call has its own, and this client alone refuses one that is below the timeout of a request.
        config.remove(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
        return config;
    }

    Map<String, Object> producer() {
        Map<String, Object> config = new HashMap<>();
        config.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, 16 << 20);
        // A new producer's second batch could overtake a first that is too large, whose parts are then out of order.
        config.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
        config.putAll(properties);
        // Both clients have this setting, but a consumer's interceptor would keep the producer from starting.
        config.remove(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG);
        config.put(ProducerConfig.ACKS_CONFIG, "all");
        return config;
    }

    Map<String, Object> outputProducer() {
        Map<String, Object> config = producer();
        config.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
        // Records gather anyway while the one request is in flight.
        config.putIfAbsent(ProducerConfig.LINGER_MS_CONFIG, 0);
        config.computeIfPresent(ProducerConfig.CLIENT_ID_CONFIG, (_, id) -> id + "-output");
        // Order rests on these: no batch passes an earlier one, and none is given up while the brokers are down.
        config.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
        config.put(ProducerConfig.RETRIES_CONFIG, Integer.MAX_VALUE);
        config.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, Integer.MAX_VALUE);
        config.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, Integer.MAX_VALUE);
        return config;
    }
}
