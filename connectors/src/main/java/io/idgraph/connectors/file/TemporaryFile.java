package io.idgraph.connectors.file;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/** Room on disk for people's identifiers. It is its owner's alone, and on Unix has no name once it is open. */
final class TemporaryFile {
    private TemporaryFile() {}

    static FileChannel open() throws IOException {
        return FileChannel.open(Files.createTempFile("idgraph-import", null), READ, WRITE, DELETE_ON_CLOSE);
    }

    static IOException failure(IOException cause) {
        return new IOException(
                "cannot use the temporary directory " + System.getProperty("java.io.tmpdir")
                        + ". Name one with room in IDGRAPH_JAVA_OPTIONS=-Djava.io.tmpdir=DIR",
                cause);
    }
}
