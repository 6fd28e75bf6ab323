package io.idgraph.connectors.file;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Brings together the rows that have one value, wherever in a file they lie. All of an import's checks and tenants share one,
 * so that its memory is bounded however many they are.
 */
public final class Sightings implements Closeable {
    /** Is given each value's records in turn, in the file's order. */
    interface Watcher {
        /** Whether it needs a value that has only one record. */
        default boolean countsLone() {
            return false;
        }

        void note(String value, ByteReader record);

        /** None of the values noted so far will come again. */
        void settle();
    }

    private final ExternalSort byValue;
    private final ByteWriter record = new ByteWriter();
    private final List<Watcher> watchers = new ArrayList<>();

    public Sightings() {
        this(new ExternalSort());
    }

    Sightings(ExternalSort byValue) {
        this.byValue = byValue;
    }

    /** Returns the number under which to add its records. */
    int watch(Watcher watcher) {
        watchers.add(watcher);
        return watchers.size() - 1;
    }

    void add(int watcher, Person.LinkedId value, Consumer<ByteWriter> content) {
        record.resize(0);
        content.accept(record.varint(watcher).string(value.text()));
        byValue.add(value.hash() + watcher, record);
    }

    /** Gives the watchers all that has been added since the last call. Any thread may call it. */
    synchronized void count() {
        try (byValue) {
            Set<Watcher> unsettled = new HashSet<>(2);
            for (ExternalSort.Reader reader = byValue.read(); reader.hasNext(); ) {
                long key = reader.key();
                boolean isLone = true;
                do {
                    ByteReader in = reader.next();
                    Watcher watcher = watchers.get(in.smallVarint());
                    isLone &= !reader.hasNextWith(key);
                    if (!isLone || watcher.countsLone()) {
                        watcher.note(in.string(), in);
                        unsettled.add(watcher);
                    }
                } while (reader.hasNextWith(key));
                unsettled.forEach(Watcher::settle);
                unsettled.clear();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        byValue.close();
    }
}
