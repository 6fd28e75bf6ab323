package io.idgraph.connectors.kafka;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The topics of a pattern that the brokers have lately refused to this source. They must not stop the others. */
final class DeniedTopics {
    static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(DeniedTopics.class);

    private final KafkaSettings settings;
    private final InstantSource clock;
    private final Map<String, Instant> deniedAt = new HashMap<>();

    DeniedTopics(KafkaSettings settings, InstantSource clock) {
        this.settings = settings;
        this.clock = clock;
    }

    /** Throws it again if the topic was asked for by name, or if nothing is left to read. */
    void note(TopicAuthorizationException denial, Set<TopicPartition> assigned) {
        denial.unauthorizedTopics().forEach(topic -> deniedAt.put(topic, clock.instant()));
        if (settings.topicPattern() == null
                || denial.unauthorizedTopics().isEmpty()
                || (!assigned.isEmpty() && assigned.stream().allMatch(this::contains))) {
            throw denial;
        }
        LOG.warn("Kafka denies this source {}. It goes on with the other topics", denial.unauthorizedTopics());
    }

    boolean contains(TopicPartition partition) {
        Instant since = deniedAt.get(partition.topic());
        return since != null && Duration.between(since, clock.instant()).abs().compareTo(RETRY_INTERVAL) < 0;
    }
}
