package io.idgraph.connectors.file;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.IOUtils;

/** Opens the bytes to import. */
public final class ImportSource {
    private ImportSource() {}

    /** A name that ends in {@code .gz} is unpacked, and {@code -} is standard input. */
    public static InputStream open(String name) throws IOException {
        if (name.equals("-")) {
            return System.in;
        }
        Path file = Path.of(name);
        if (!name.endsWith(".gz")) {
            return Files.newInputStream(file);
        }
        if (Files.isRegularFile(file)) {
            return unpackChecked(file, name);
        }
        // A pipe can be read only once. The copy stays readable after its name is gone.
        Path copy = Files.createTempFile("idgraph-import", ".gz");
        try (InputStream pipe = Files.newInputStream(file);
                OutputStream out = Files.newOutputStream(copy)) {
            pipe.transferTo(out);
            return unpackChecked(copy, name);
        } finally {
            Files.delete(copy);
        }
    }

    /** A checksum follows the rows it covers, and by then a garbled row would have linked strangers. */
    private static InputStream unpackChecked(Path file, String name) throws IOException {
        try (InputStream packed = Files.newInputStream(file)) {
            try (InputStream unpacked = unpack(packed)) {
                IOUtils.consume(unpacked);
            } catch (IOException flaw) {
                throw new IOException("nothing was imported, because " + name + " is not whole, valid gzip", flaw);
            }
        }
        return unpack(Files.newInputStream(file));
    }

    private static InputStream unpack(InputStream packed) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(packed)
                .setDecompressConcatenated(true)
                .get();
    }
}
