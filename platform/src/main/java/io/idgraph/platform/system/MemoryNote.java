package io.idgraph.platform.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.idgraph.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory's {@linkplain Disk#note note}: a file in shared memory that ends with its {@link Whereabouts}. */
final class MemoryNote implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryNote.class);

    private final List<byte[]> others = new ArrayList<>();
    private byte[] note = new byte[Disk.NOTE_BYTES];
    private @Nullable Path file;
    private @Nullable FileChannel channel;

    /** Having no note is safe, so a machine without shared memory only gets a line in the log. */
    MemoryNote(Path sharedMemory, Path dataDirectory) {
        this(sharedMemory, dataDirectory, "");
    }

    /** @param suffix not empty for a second note. Reading the others would then free the lock on the first */
    MemoryNote(Path sharedMemory, Path dataDirectory, String suffix) {
        try {
            Path notes = ownDirectory(sharedMemory);
            Path path = dataDirectory.toRealPath();
            byte[] whereabouts = Whereabouts.of(path);
            file = notes.resolve(UUID.nameUUIDFromBytes(path.toString().getBytes(UTF_8)) + suffix);
            if (suffix.isEmpty()) {
                readOthers(notes, Files.exists(file) ? Files.getLastModifiedTime(file) : FileTime.from(Instant.MAX));
            }
            channel = OwnerOnly.open(file, CREATE, WRITE);
            byte[] found = Files.readAllBytes(file);
            note = Arrays.copyOf(found, Disk.NOTE_BYTES);
            // The file's time must stay that of the last sync.
            if (!Arrays.equals(whereaboutsIn(found), whereabouts)) {
                channel.write(ByteBuffer.wrap(whereabouts), Disk.NOTE_BYTES);
                channel.truncate(Disk.NOTE_BYTES + whereabouts.length);
            }
            // Last, since closing any descriptor of a file frees the process's lock on it.
            tryLock(channel);
        } catch (IOException e) {
            LOG.info("Cannot keep a note in {}, so each restart counts as a reboot: {}", sharedMemory, e.toString());
        }
    }

    byte[] read() {
        return note.clone();
    }

    List<byte[]> others() {
        return others;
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

    private void readOthers(Path notes, FileTime after) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(notes, other -> !other.equals(file))) {
            for (Path other : files) {
                try {
                    byte[] bytes = Files.readAllBytes(other);
                    if (Files.getLastModifiedTime(other).compareTo(after) > 0) {
                        others.add(Arrays.copyOf(bytes, Disk.NOTE_BYTES));
                    }
                    deleteIfOrphan(other, bytes);
                } catch (IOException e) {
                    LOG.debug("Cannot judge {}, which another node may have deleted first", other, e);
                } catch (InvalidPathException e) {
                    LOG.debug("{} names a directory that this locale cannot spell", other, e);
                }
            }
        }
    }

    private static void deleteIfOrphan(Path note, byte[] bytes) throws IOException {
        if (bytes.length > Disk.NOTE_BYTES && Whereabouts.isKnownToBeGone(whereaboutsIn(bytes))) {
            try (FileChannel orphan = FileChannel.open(note, WRITE)) {
                if (tryLock(orphan)) {
                    Files.delete(note);
                }
            }
        }
    }

    private static byte[] whereaboutsIn(byte[] file) {
        return Arrays.copyOfRange(file, Math.min(Disk.NOTE_BYTES, file.length), file.length);
    }

    /** A running node locks its note, which it needs even if its directory is moved away for a while. */
    private static boolean tryLock(FileChannel note) throws IOException {
        try {
            return note.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }
}
