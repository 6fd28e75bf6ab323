package io.idgraph.platform.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Keeps a data directory to one node. */
final class DirectoryLock implements AutoCloseable {
    static final String FILE = "lock";

    /** Closing any handle of a file drops the process's lock on it, so a held one must not be opened again. */
    private static final Map<Path, FileChannel> HELD = new HashMap<>();

    private final Path file;
    private final FileChannel channel;
    private final Object fileKey;

    DirectoryLock(Path directory) throws IOException {
        file = directory.toRealPath().resolve(FILE);
        synchronized (HELD) {
            if (HELD.containsKey(file)) {
                throw inUse(directory);
            }
            channel = OwnerOnly.open(file, CREATE, WRITE);
            if (channel.tryLock() == null) {
                channel.close();
                throw inUse(directory);
            }
            fileKey = keyOf(file);
            HELD.put(file, channel);
        }
    }

    /** Emptying a running node's directory takes its lock away, so another node may have started there since. */
    void requireNoSuccessor() throws IOException {
        if (Files.exists(file) && !keyOf(file).equals(fileKey)) {
            throw new IOException(file + " has been replaced, so the directory may be another node's. Stop this one");
        }
    }

    @Override
    public void close() throws IOException {
        synchronized (HELD) {
            HELD.remove(file, channel);
            channel.close();
        }
    }

    private static Object keyOf(Path file) throws IOException {
        return Files.getAttribute(file, "fileKey");
    }

    private static IOException inUse(Path directory) {
        return new IOException(directory + " is in use by another node");
    }
}
