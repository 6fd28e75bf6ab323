package io.idgraph.connectors.kafka;

import io.idgraph.client.Result;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which records are taken for events. A pattern can match another source's dead-letter topic, under any name. Reading
 * that would carry out what the other's key was denied, and two sources would hand a bad record back and forth for ever.
 */
final class ReadRecords {
    private static final Logger LOG = LoggerFactory.getLogger(ReadRecords.class);

    private final boolean readsDeadLetters;
    private final Set<String> topicsLogged = new HashSet<>();

    ReadRecords(KafkaSettings settings) {
        readsDeadLetters = settings.topicPattern() == null;
    }

    boolean contains(ConsumerRecord<byte[], byte[]> record) {
        if (!readsDeadLetters && DeadLetters.isInItsTopic(record)) {
            if (topicsLogged.add(record.topic())) {
                LOG.warn("Passing over the dead letters in {}. Only --topic reads them", record.topic());
            }
            return false;
        }
        // A record without a value is a compacted topic's tombstone.
        return record.value() != null;
    }

    /** Why a record that is read goes to the dead-letter topic untried, or null. */
    @Nullable
    Result refusalOf(ConsumerRecord<byte[], byte[]> record) {
        return readsDeadLetters ? null : DeadLetters.denialInDoubt(record);
    }
}
