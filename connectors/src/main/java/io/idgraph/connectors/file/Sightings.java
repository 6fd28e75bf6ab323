package io.idgraph.connectors.file;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the values that too many people have, wherever in a file their rows lie. All of an import's tenants share one, so
 * that its memory is bounded however many they are.
 */
public final class Sightings implements Closeable {
    /** @param person the hash of the identifier that tells whose row it is */
    record Sighting(String personType, long person, long line) {}

    /**
     * A value, and the first sighting of each person who has it.
     *
     * @param number orders the crowds by the row that completed them
     */
    record Crowd(String identifier, List<Sighting> people, long number) {}

    private record Value(int watcher, String identifier) {}

    private final ExternalSort byValue;
    private final ByteWriter record = new ByteWriter();
    private final List<Consumer<Crowd>> watchers = new ArrayList<>();
    private long count;

    public Sightings() {
        this(new ExternalSort());
    }

    Sightings(ExternalSort byValue) {
        this.byValue = byValue;
    }

    /** Returns the number under which to add one tenant's sightings. */
    int watch(Consumer<Crowd> watcher) {
        watchers.add(watcher);
        return watchers.size() - 1;
    }

    /** @param needed how many people of this type make a crowd */
    void add(int watcher, Person.LinkedId value, Person.LinkedId person, int needed, long line) {
        record.resize(0);
        record.varint(watcher).string(value.text()).string(person.type());
        record.i64(person.hash()).varint(line).varint(needed).varint(count++);
        byValue.add(value.hash() + watcher, record);
    }

    /** Tells the watchers of the crowds among all that has been added since the last call. Any thread may call it. */
    synchronized void count() {
        try (byValue) {
            for (ExternalSort.Reader reader = byValue.read(); reader.hasNext(); ) {
                long key = reader.key();
                ByteReader first = reader.next();
                if (reader.hasNextWith(key)) {
                    Map<Value, List<Sighting>> seen = new HashMap<>();
                    note(first, seen);
                    while (reader.hasNextWith(key)) {
                        note(reader.next(), seen);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        byValue.close();
    }

    private void note(ByteReader in, Map<Value, List<Sighting>> seen) {
        var value = new Value(in.smallVarint(), in.string());
        var sighting = new Sighting(in.string(), in.i64(), in.varint());
        int needed = in.smallVarint();
        List<Sighting> all = seen.computeIfAbsent(value, _ -> new ArrayList<>());
        List<Sighting> rivals = new ArrayList<>();
        for (Sighting earlier : all) {
            if (earlier.person() == sighting.person()) {
                return;
            }
            if (earlier.personType().equals(sighting.personType())) {
                rivals.add(earlier);
            }
        }
        if (rivals.size() < needed) {
            all.add(sighting);
            rivals.add(sighting);
            if (rivals.size() == needed) {
                watchers.get(value.watcher()).accept(new Crowd(value.identifier(), rivals, in.varint()));
            }
        }
    }
}
