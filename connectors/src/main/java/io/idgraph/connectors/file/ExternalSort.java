package io.idgraph.connectors.file;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of records by a 64-bit key, in bounded memory. Those with one key keep their order. A full buffer is
 * written to a temporary file as a sorted run, in blocks, and a reader merges the runs with one block of each at hand.
 */
final class ExternalSort implements Closeable {
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int INDEX_BYTES = 2 * Long.BYTES;

    /** Its place in the file. */
    private record Run(long start, long end) {}

    private final int bufferBytes;
    private final ByteWriter buffer = new ByteWriter();
    private final LongArrayList keys = new LongArrayList();
    private final LongArrayList offsets = new LongArrayList();
    private final List<Run> runs = new ArrayList<>();
    private @Nullable FileChannel file;

    ExternalSort() {
        this((int) Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32));
    }

    ExternalSort(int bufferBytes) {
        this.bufferBytes = bufferBytes;
    }

    /** Copies the record. No reader may be in use. */
    void add(long key, ByteWriter record) {
        keys.add(key);
        offsets.add(buffer.size());
        buffer.nested(record.reader());
        if (buffer.size() + INDEX_BYTES * keys.size() >= bufferBytes) {
            try {
                spill();
            } catch (IOException e) {
                throw new UncheckedIOException(TemporaryFile.failure(e));
            }
        }
    }

    /** From the first record. It may be called again. */
    Reader read() {
        sortBuffer();
        var reader = new Reader();
        for (int i = 0; i < runs.size(); i++) {
            reader.include(new OnDisk(i, runs.get(i)));
        }
        reader.include(new InBuffer(runs.size()));
        return reader;
    }

    /** Drops all records. More may be added. */
    @Override
    public void close() throws IOException {
        clearBuffer();
        runs.clear();
        IOUtils.close(file);
        file = null;
    }

    private void sortBuffer() {
        LongArrays.radixSort(keys.elements(), offsets.elements(), 0, keys.size());
    }

    private void clearBuffer() {
        buffer.resize(0);
        keys.clear();
        offsets.clear();
    }

    private void spill() throws IOException {
        if (file == null) {
            file = TemporaryFile.open();
        }
        long start = file.position(file.size()).position();
        sortBuffer();
        var block = new ByteWriter();
        for (int i = 0; i < keys.size(); i++) {
            block.i64(keys.getLong(i)).nested(recordInBuffer(i));
            if (block.size() >= BLOCK_BYTES || i == keys.size() - 1) {
                ByteBuffer[] framed = {
                    ByteBuffer.allocate(Integer.BYTES).putInt(0, block.size()),
                    ByteBuffer.wrap(block.array(), 0, block.size())
                };
                while (framed[1].hasRemaining()) {
                    file.write(framed);
                }
                block.resize(0);
            }
        }
        runs.add(new Run(start, file.position()));
        clearBuffer();
    }

    private ByteReader recordInBuffer(int i) {
        int offset = (int) offsets.getLong(i);
        return new ByteReader(buffer.array(), offset, buffer.size() - offset).nested();
    }

    /** The records in order. */
    static final class Reader {
        private final Queue<Head> heads = new PriorityQueue<>();

        boolean hasNext() {
            return !heads.isEmpty();
        }

        /** Of the record that {@link #next} will give. */
        long key() {
            return heads.element().key;
        }

        boolean hasNextWith(long key) {
            return hasNext() && key() == key;
        }

        ByteReader next() {
            Head head = heads.remove();
            ByteReader record = Objects.requireNonNull(head.record);
            include(head);
            return record;
        }

        private void include(Head head) {
            if (head.advance()) {
                heads.add(head);
            }
        }
    }

    /** A run's first unread record. */
    private abstract static class Head implements Comparable<Head> {
        private final int run;
        long key;

        @Nullable
        ByteReader record;

        Head(int run) {
            this.run = run;
        }

        abstract boolean advance();

        @Override
        public final int compareTo(Head other) {
            return key == other.key ? Integer.compare(run, other.run) : Long.compare(key, other.key);
        }
    }

    private final class InBuffer extends Head {
        private int next;

        InBuffer(int run) {
            super(run);
        }

        @Override
        boolean advance() {
            if (next == keys.size()) {
                return false;
            }
            key = keys.getLong(next);
            record = recordInBuffer(next++);
            return true;
        }
    }

    private final class OnDisk extends Head {
        private final long end;
        private long position;
        private ByteReader block = new ByteReader(new byte[0]);

        OnDisk(int number, Run run) {
            super(number);
            position = run.start();
            end = run.end();
        }

        @Override
        boolean advance() {
            if (!block.hasMore()) {
                if (position == end) {
                    return false;
                }
                block = new ByteReader(take(take(Integer.BYTES).getInt(0)).array());
            }
            key = block.i64();
            record = block.nested();
            return true;
        }

        private ByteBuffer take(int length) {
            try {
                ByteBuffer bytes = ByteBuffer.allocate(length);
                IOUtils.readFully(Objects.requireNonNull(file).position(position), bytes);
                position += length;
                return bytes;
            } catch (IOException e) {
                throw new UncheckedIOException(TemporaryFile.failure(e));
            }
        }
    }
}
