package io.idgraph.connectors.file;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ObservableInputStream;
import org.jspecify.annotations.Nullable;

/** The bytes to import, which can be read a second time. What comes from a pipe is copied to a file for that. */
public final class ImportSource implements Closeable {
    private final String name;
    private InputStream stream = InputStream.nullInputStream();
    private @Nullable FileChannel copy;

    /** A name that ends in {@code .gz} is unpacked, and {@code -} is standard input. */
    public ImportSource(String name) {
        this.name = name;
    }

    public InputStream open() throws IOException {
        if (name.endsWith(".gz") && Files.isRegularFile(Path.of(name))) {
            checkGzip();
        }
        return start();
    }

    /** A checksum follows the rows it covers, and by then a garbled row would have linked strangers. */
    private void checkGzip() throws IOException {
        try (InputStream packed = Files.newInputStream(Path.of(name))) {
            try (InputStream unpacked = unpack(packed)) {
                IOUtils.consume(unpacked);
            } catch (IOException flaw) {
                throw new IOException("nothing was imported, because " + name + " is not whole, valid gzip", flaw);
            }
        }
    }

    private static InputStream unpack(InputStream packed) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(packed)
                .setDecompressConcatenated(true)
                .get();
    }

    private InputStream start() throws IOException {
        stream = name.equals("-") ? System.in : Files.newInputStream(Path.of(name));
        if (name.endsWith(".gz")) {
            stream = unpack(stream);
        }
        if (name.equals("-") || !Files.isRegularFile(Path.of(name))) {
            // The file is its owner's alone, and on Unix has no name once it is open.
            copy = FileChannel.open(Files.createTempFile("idgraph-import", null), READ, WRITE, DELETE_ON_CLOSE);
            stream = new ObservableInputStream(stream, new Copier());
        }
        return stream;
    }

    /** Says that {@link #reopen} will not be called, so that nothing more need be copied. */
    public void readOnlyOnce() throws IOException {
        IOUtils.close(copy);
        copy = null;
    }

    /** Starts again. Of a pipe, it gives as much as had been read. */
    public InputStream reopen() throws IOException {
        stream.close();
        return copy == null ? start() : Channels.newInputStream(copy.position(0));
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(stream, copy);
    }

    private final class Copier extends ObservableInputStream.Observer {
        @Override
        public void data(int value) throws IOException {
            data(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void data(byte[] bytes, int offset, int length) throws IOException {
            ByteBuffer rest = ByteBuffer.wrap(bytes, offset, length);
            while (copy != null && rest.hasRemaining()) {
                copy.write(rest);
            }
        }
    }
}
