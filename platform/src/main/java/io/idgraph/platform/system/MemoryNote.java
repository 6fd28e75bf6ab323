package io.idgraph.platform.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.idgraph.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory's {@linkplain Disk#note note}: a file in shared memory that ends with its {@link Whereabouts}. */
final class MemoryNote implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryNote.class);

    private static final int LOCK_TRIES = 100;
    private static final long LOCK_PAUSE_NANOS = 1_000_000;

    /** Closing any descriptor of a file frees the process's lock on it, so these are not read again. */
    private static final Set<Path> OPEN_HERE = ConcurrentHashMap.newKeySet();

    private final List<Disk.OtherNote> others = new ArrayList<>();
    private byte[] note = new byte[Disk.NOTE_BYTES];
    private @Nullable Path file;
    private @Nullable FileChannel channel;

    /** Having no note is safe, so a machine without shared memory only gets a line in the log. */
    MemoryNote(Path sharedMemory, Path dataDirectory) {
        this(sharedMemory, dataDirectory, "");
    }

    /** @param suffix not empty for a second note, which is compared with no others */
    MemoryNote(Path sharedMemory, Path dataDirectory, String suffix) {
        try {
            Path notes = ownDirectory(sharedMemory);
            Path path = dataDirectory.toRealPath();
            byte[] whereabouts = Whereabouts.of(path);
            file = notes.resolve(UUID.nameUUIDFromBytes(path.toString().getBytes(UTF_8)) + suffix);
            OPEN_HERE.add(file);
            channel = OwnerOnly.open(file, CREATE, WRITE);
            byte[] found = Files.readAllBytes(file);
            note = Arrays.copyOf(found, Disk.NOTE_BYTES);
            lock(channel);
            if (suffix.isEmpty()) {
                boolean isBlank = Arrays.equals(note, new byte[Disk.NOTE_BYTES]);
                readOthers(notes, isBlank ? FileTime.from(Instant.MIN) : Files.getLastModifiedTime(file));
            }
            // The file's time must stay that of the last sync.
            if (!Arrays.equals(whereaboutsIn(found), whereabouts)) {
                channel.write(ByteBuffer.wrap(whereabouts), Disk.NOTE_BYTES);
                channel.truncate(Disk.NOTE_BYTES + whereabouts.length);
            }
        } catch (IOException e) {
            LOG.info("Cannot keep a note in {}, so each restart counts as a reboot: {}", sharedMemory, e.toString());
        }
    }

    byte[] read() {
        return note.clone();
    }

    List<Disk.OtherNote> others() {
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
        if (file != null) {
            OPEN_HERE.remove(file);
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
        try (DirectoryStream<Path> files = Files.newDirectoryStream(notes, other -> !OPEN_HERE.contains(other))) {
            for (Path other : files) {
                try (FileChannel opened = FileChannel.open(other, READ)) {
                    boolean isInUse = !tryLock(opened, true);
                    byte[] bytes = Channels.newInputStream(opened).readAllBytes();
                    if (isInUse || Files.getLastModifiedTime(other).compareTo(after) > 0) {
                        others.add(new Disk.OtherNote(Arrays.copyOf(bytes, Disk.NOTE_BYTES), isInUse));
                    }
                    if (!isInUse && isOrphan(bytes)) {
                        Files.delete(other);
                    }
                } catch (IOException e) {
                    LOG.debug("Cannot judge {}, which another node may have deleted first", other, e);
                } catch (InvalidPathException e) {
                    LOG.debug("{} names a directory that this locale cannot spell", other, e);
                }
            }
        }
    }

    private static boolean isOrphan(byte[] file) throws IOException {
        return file.length > Disk.NOTE_BYTES && Whereabouts.isKnownToBeGone(whereaboutsIn(file));
    }

    private static byte[] whereaboutsIn(byte[] file) {
        return Arrays.copyOfRange(file, Math.min(Disk.NOTE_BYTES, file.length), file.length);
    }

    /** Shows that the directory is in use. Another node that starts may have the lock for a moment. */
    private static void lock(FileChannel note) throws IOException {
        for (int tries = 0; tries < LOCK_TRIES && !tryLock(note, false); tries++) {
            LockSupport.parkNanos(LOCK_PAUSE_NANOS);
        }
    }

    private static boolean tryLock(FileChannel note, boolean isShared) throws IOException {
        try {
            return note.tryLock(0, Long.MAX_VALUE, isShared) != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }
}
