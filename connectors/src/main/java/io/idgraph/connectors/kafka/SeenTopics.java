package io.idgraph.connectors.kafka;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * What a group's offsets cannot tell, since they expire and go with their topics: the IDs that it has seen each topic's
 * name have, and where it first started.
 */
final class SeenTopics {
    /** No topic's name begins so. */
    private static final String NO_TOPIC = "#";

    private static final String START = NO_TOPIC + "start ";
    private static final String STARTED = NO_TOPIC + "started ";

    /** Both calls may throw Kafka's {@code TimeoutException}. */
    interface Store {
        /** Oldest first. */
        Set<String> read();

        /** Returns once they are safe. */
        void add(Set<String> entries);
    }

    private final Store store;

    SeenTopics(Store store) {
        this.store = store;
    }

    /** Enough where a topic with no offset is read from its start anyway. */
    static SeenTopics inMemory() {
        Set<String> kept = new LinkedHashSet<>();
        return new SeenTopics(new Store() {
            @Override
            public Set<String> read() {
                return kept;
            }

            @Override
            public void add(Set<String> entries) {
                kept.addAll(entries);
            }
        });
    }

    boolean hasAny() {
        return store.read().stream().anyMatch(entry -> !entry.startsWith(NO_TOPIC));
    }

    /** Members may do so at once, or die meanwhile. The first proposal that is whole counts. */
    void proposeFirstStart(Map<TopicPartition, OffsetAndMetadata> offsets) {
        UUID proposal = UUID.randomUUID();
        Set<String> entries = new HashSet<>();
        offsets.forEach((partition, at) -> entries.add(START
                + proposal
                + ' '
                + partition.topic()
                + ' '
                + partition.partition()
                + ' '
                + at.offset()
                + ' '
                + at.metadata()));
        store.add(entries);
        store.add(Set.of(STARTED + proposal));
    }

    Optional<Map<TopicPartition, OffsetAndMetadata>> firstStart() {
        Set<String> known = store.read();
        return known.stream()
                .filter(entry -> entry.startsWith(STARTED))
                .findFirst()
                .map(whole -> offsetsAfter(START + whole.substring(STARTED.length()) + ' ', known));
    }

    private static Map<TopicPartition, OffsetAndMetadata> offsetsAfter(String prefix, Set<String> entries) {
        return entries.stream()
                .filter(entry -> entry.startsWith(prefix))
                .map(entry -> entry.substring(prefix.length()).split(" ", 4))
                .collect(Collectors.toMap(
                        words -> new TopicPartition(words[0], Integer.parseInt(words[1])),
                        words -> new OffsetAndMetadata(Long.parseLong(words[2]), words[3])));
    }

    /** Remembers these topics' labels, and gives the topics that have had another. */
    Set<String> remadeAmong(Map<String, String> labels) {
        Set<String> known = store.read();
        Set<String> present = new HashSet<>();
        labels.forEach((topic, label) -> present.add(topic + ' ' + label));
        Set<String> remade = known.stream()
                .filter(entry -> !present.contains(entry))
                .map(entry -> entry.split(" ", 2)[0])
                .filter(labels::containsKey)
                .collect(Collectors.toSet());
        present.removeAll(known);
        if (!present.isEmpty()) {
            store.add(present);
        }
        return remade;
    }
}
