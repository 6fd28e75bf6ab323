package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.parquet.io.InputFile;

/** The bytes to import. A name that ends in {@code .gz} is unpacked, and {@code -} is standard input. */
public final class ImportSource implements Closeable {
    private static final ByteBuffer PARQUET_MAGIC = UTF_8.encode("PAR1").asReadOnlyBuffer();

    private final String name;
    private final FileChannel whole;

    /** A pipe is first copied to a temporary file, since nothing is sent before all of it has been checked. */
    public ImportSource(String name) throws IOException {
        this.name = name;
        whole = isRegularFile() ? FileChannel.open(Path.of(name)) : copyOfPipe();
    }

    /** From the start. */
    public InputStream open() throws IOException {
        return isPacked() ? unpacked() : raw();
    }

    /** Also one that is cut short, which its reader then says. The first page's header follows the magic bytes. */
    boolean isParquet() throws IOException {
        ByteBuffer next = ByteBuffer.allocate(1);
        whole.read(next, PARQUET_MAGIC.remaining());
        return hasParquetMagicAt(0)
                && (next.get(0) < ' ' || hasParquetMagicAt(whole.size() - PARQUET_MAGIC.remaining()));
    }

    InputFile asParquet() {
        return new ParquetInput(whole, name);
    }

    /** Throws for damaged gzip. A Parquet file may be named after its compression too. */
    void check() throws IOException {
        if (isPacked() && !isParquet()) {
            checkPacking();
        }
    }

    double fractionRead() {
        try {
            return (double) whole.position() / Math.max(1, whole.size());
        } catch (IOException closed) {
            return 1;
        }
    }

    private boolean isRegularFile() {
        return !name.equals("-") && Files.isRegularFile(Path.of(name));
    }

    private boolean hasParquetMagicAt(long position) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(PARQUET_MAGIC.remaining());
        whole.read(bytes, position);
        return bytes.flip().equals(PARQUET_MAGIC);
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(whole);
    }

    private boolean isPacked() {
        return name.endsWith(".gz");
    }

    private InputStream raw() throws IOException {
        return CloseShieldInputStream.wrap(Channels.newInputStream(whole.position(0)));
    }

    private FileChannel copyOfPipe() throws IOException {
        try (InputStream pipe = name.equals("-") ? System.in : Files.newInputStream(Path.of(name))) {
            var copy = TemporaryFile.open();
            pipe.transferTo(Channels.newOutputStream(copy));
            return copy;
        }
    }

    /** A checksum follows the rows it covers, and by then a garbled row would have linked strangers. */
    private void checkPacking() throws IOException {
        try (InputStream unpacked = unpacked()) {
            IOUtils.consume(unpacked);
        } catch (IOException flaw) {
            throw new IOException("nothing was imported, because " + name + " is not whole, valid gzip", flaw);
        }
    }

    private InputStream unpacked() throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(raw())
                .setDecompressConcatenated(true)
                .get();
    }
}
