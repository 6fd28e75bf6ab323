package io.idgraph.platform.system;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.idgraph.platform.Appender;
import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.platform.Loop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory, locked against other processes for as long as it is open. */
public final class FileDisk implements Disk, AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    public static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final FileTime WRITTEN_MARK = FileTime.from(Instant.parse("2025-01-01T00:00:00Z"));

    private final Path directory;
    private final DirectoryLock lock;
    private final FileChannel directoryChannel;
    private final DiskThreads threads;
    private final MemoryNote note;
    private final Path noteDirectory;
    private @Nullable MemoryNote eraNote;

    /** Asked for once, since that reads the table of mounts. */
    private volatile long blockBytes;

    /** Creates the directory, for its owner only, if there is none. */
    public FileDisk(Path directory, Loop loop) throws IOException {
        this(directory, SHARED_MEMORY, loop);
    }

    /** The same, with the note in another place, which must have passed {@link #checkNoteDirectory}. */
    public FileDisk(Path directory, Path noteDirectory, Loop loop) throws IOException {
        OwnerOnly.createDirectories(directory);
        this.directory = directory;
        this.lock = new DirectoryLock(directory);
        this.directoryChannel = FileChannel.open(directory, READ);
        this.threads = new DiskThreads(loop);
        this.noteDirectory = noteDirectory;
        this.note = new MemoryNote(noteDirectory, directory);
    }

    /** Throws unless notes can be kept there. One on a disk could be restored with the data, and vouch for it. */
    public static void checkNoteDirectory(Path notes) throws IOException {
        if (!Files.isDirectory(notes) || !Files.isWritable(notes)) {
            throw new IOException("cannot keep notes in " + notes + ": it is no directory that this user can write");
        }
        String type = Files.getFileStore(notes).type();
        if (!List.of("tmpfs", "ramfs").contains(type)) {
            throw new IOException("cannot keep notes in " + notes + ": it must be on tmpfs, and is on " + type);
        }
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .filter(name -> !name.equals(DirectoryLock.FILE))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public DiskFile open(String name) throws IOException {
        // On a frozen volume CREATE blocks, even for a file that is there.
        FileChannel channel = Files.exists(path(name))
                ? FileChannel.open(path(name), READ, WRITE)
                : OwnerOnly.open(path(name), CREATE, READ, WRITE);
        return new ChannelFile(channel, threads);
    }

    @Override
    public DiskFile openUncached(String name) throws IOException {
        return new UncachedFile(openPastCache(path(name), READ));
    }

    @Override
    public DiskFile openStreamed(String name) throws IOException {
        OwnerOnly.open(path(name), CREATE, WRITE, TRUNCATE_EXISTING).close();
        return new StreamedFile(openPastCache(path(name), WRITE), threads);
    }

    @Override
    public Appender appendTo(String name, long position) throws IOException {
        return new BlockAppender(openPastCache(path(name), READ, WRITE), position, threads);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        freeingOffLoop(path(to), () -> Files.move(path(from), path(to), ATOMIC_MOVE));
    }

    @Override
    public void delete(String name) throws IOException {
        freeingOffLoop(path(name), () -> Files.deleteIfExists(path(name)));
    }

    @Override
    public CompletableFuture<Void> syncDirectory() {
        return threads.run(() -> directoryChannel.force(true));
    }

    @Override
    public <T> CompletableFuture<T> offLoop(Blocking<T> calls) {
        return threads.call(calls);
    }

    @Override
    public long freeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public long totalBytes() {
        return directory.toFile().getTotalSpace();
    }

    /**
     * Inode numbers are soon reused, so the time of birth counts too. Where there is none, Java gives the time of the
     * last write, which copies keep. The mark shows that, and the inode's time of change is taken, which no copy keeps.
     */
    @Override
    public long identity(String name) throws IOException {
        return identityOf(path(name));
    }

    static long identityOf(Path file) throws IOException {
        if (Files.notExists(file)) {
            try (FileChannel created = OwnerOnly.open(file, CREATE, WRITE)) {
                Files.setLastModifiedTime(file, WRITTEN_MARK);
                created.force(true);
            }
        }
        return identityOf(Files.readAttributes(file, "unix:ino,creationTime,ctime"));
    }

    static long identityOf(Map<String, Object> attributes) {
        String time = WRITTEN_MARK.equals(attributes.get("creationTime")) ? "ctime" : "creationTime";
        long born = ((FileTime) requireNonNull(attributes.get(time))).to(NANOSECONDS);
        return born * 31 + (Long) requireNonNull(attributes.get("ino"));
    }

    @Override
    public void note(byte[] bytes) {
        note.write(bytes);
    }

    @Override
    public byte[] lastNote() {
        return note.read();
    }

    @Override
    public List<OtherNote> otherNotes() {
        return note.others();
    }

    @Override
    public void noteEra(int era) {
        eraNote().write(ByteBuffer.allocate(NOTE_BYTES).putInt(era).array());
    }

    @Override
    public int lastEra() {
        return ByteBuffer.wrap(eraNote().read()).getInt();
    }

    /** How many syncs have been started. Call on the loop. */
    public long syncs() {
        return threads.runs();
    }

    /** Waits for syncs under way, then frees the directory for another process. */
    @Override
    public void close() throws IOException {
        try (lock;
                note;
                directoryChannel) {
            threads.close();
            if (eraNote != null) {
                eraNote.close();
            }
        }
    }

    private MemoryNote eraNote() {
        if (eraNote == null) {
            eraNote = new MemoryNote(noteDirectory, directory, ".era");
        }
        return eraNote;
    }

    /** A file's blocks are freed by its last close, which can take seconds, so a handle is kept to close elsewhere. */
    private void freeingOffLoop(Path doomed, DiskThreads.Work unlink) throws IOException {
        if (!Files.exists(doomed)) {
            unlink.run();
            return;
        }
        FileChannel lastHandle = FileChannel.open(doomed, READ);
        try {
            unlink.run();
        } finally {
            threads.closeLater(lastHandle);
        }
    }

    /** Direct I/O spares the kernel a new page and a copy for every block. Not every file system has it. */
    private FileChannel openPastCache(Path file, OpenOption... options) throws IOException {
        try {
            if (blockBytes == 0) {
                blockBytes = Files.getFileStore(file).getBlockSize();
            }
            if (BlockWriter.BLOCK_BYTES % blockBytes == 0) {
                Set<OpenOption> direct = new HashSet<>(List.of(options));
                direct.add(directOption());
                return FileChannel.open(file, direct);
            }
        } catch (IOException | UnsupportedOperationException e) {
            LOG.debug("Going through the page cache", e);
        }
        return FileChannel.open(file, options);
    }

    /** The JDK exports it, but javac warns of any use by name, and @SuppressWarnings does not stop it. */
    private static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedOperationException(e);
        }
    }

    private Path path(String name) throws IOException {
        if (name.isEmpty() || name.contains("/") || name.equals(DirectoryLock.FILE)) {
            throw new IllegalArgumentException("not a name for a data file: " + name);
        }
        lock.requireNoSuccessor();
        return directory.resolve(name);
    }
}
