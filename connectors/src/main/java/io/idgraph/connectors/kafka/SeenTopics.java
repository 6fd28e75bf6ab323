package io.idgraph.connectors.kafka;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The IDs that a group has seen each topic's name have. Kafka deletes a topic's offsets with it, so those cannot tell. */
final class SeenTopics {
    /** Both calls may throw Kafka's {@code TimeoutException}. */
    interface Store {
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
        Set<String> kept = new HashSet<>();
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
