package io.idgraph.platform.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.idgraph.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory's {@linkplain Disk#note note}: a file in shared memory that ends with the directory's path. */
final class MemoryNote implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryNote.class);

    private byte[] note = new byte[Disk.NOTE_BYTES];
    private @Nullable Path file;
    private @Nullable FileChannel channel;

    /** Having no note is safe, so a machine without shared memory only gets a line in the log. */
    MemoryNote(Path sharedMemory, Path dataDirectory) {
        try {
            Path notes = ownDirectory(sharedMemory);
            deleteOrphans(notes);
            byte[] path = dataDirectory.toRealPath().toString().getBytes(UTF_8);
            file = notes.resolve(UUID.nameUUIDFromBytes(path).toString());
            channel = OwnerOnly.open(file, CREATE, WRITE);
            channel.write(ByteBuffer.wrap(path), Disk.NOTE_BYTES);
            note = Arrays.copyOf(Files.readAllBytes(file), Disk.NOTE_BYTES);
        } catch (IOException e) {
            LOG.info("Cannot keep a note in {}, so each restart counts as a reboot: {}", sharedMemory, e.toString());
        }
    }

    byte[] read() {
        return note.clone();
    }

    void write(byte[] newNote) {
        note = newNote;
        if (channel == null || file == null) {
            return;
        }
        try {
            channel.write(ByteBuffer.wrap(newNote), 0);
        } catch (IOException e) {
            // An outdated note would vouch for an outdated disk.
            LOG.warn("Cannot write {} ({}); deleted: {}", file, e, file.toFile().delete());
            file = null;
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    /** Anyone may create files in shared memory, so the directory may be a stranger's. */
    private static Path ownDirectory(Path sharedMemory) throws IOException {
        Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
        Path notes = sharedMemory.toRealPath().resolve("idgraph-" + user);
        OwnerOnly.createDirectories(notes);
        if (!user.equals(Files.getAttribute(notes, "unix:uid", NOFOLLOW_LINKS))) {
            throw new IOException(notes + " belongs to another user");
        }
        return notes;
    }

    private static void deleteOrphans(Path notes) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(notes)) {
            for (Path other : files) {
                try {
                    byte[] bytes = Files.readAllBytes(other);
                    int pathBytes = bytes.length - Disk.NOTE_BYTES;
                    if (pathBytes > 0
                            && Files.notExists(Path.of(new String(bytes, Disk.NOTE_BYTES, pathBytes, UTF_8)))) {
                        Files.delete(other);
                    }
                } catch (NoSuchFileException e) {
                    LOG.debug("Another node deleted {} first", other, e);
                } catch (InvalidPathException e) {
                    LOG.debug("{} names a directory that this locale cannot spell", other, e);
                }
            }
        }
    }
}
