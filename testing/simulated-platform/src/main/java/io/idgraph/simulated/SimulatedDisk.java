package io.idgraph.simulated;

import io.idgraph.platform.Appender;
import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One process's view of a {@link Drive}. A process that is ended in mid-task runs on, but changes nothing more. */
final class SimulatedDisk implements Disk {
    private final Drive drive;
    private final SimulatedLoop loop;
    private long lastSyncMillis;
    private boolean isOffLoop;

    SimulatedDisk(Drive drive, SimulatedLoop loop) {
        this.drive = drive;
        this.loop = loop;
    }

    @Override
    public List<String> list() {
        return drive.fileNames();
    }

    @Override
    public DiskFile open(String name) throws IOException {
        requireRunning();
        Inode inode = drive.find(name);
        if (inode == null) {
            countChange();
            inode = drive.newInode();
            drive.changeDirectory(null, name, inode);
        }
        return new OpenFile(inode);
    }

    @Override
    public DiskFile openUncached(String name) throws IOException {
        return new OpenFile(existing(name));
    }

    @Override
    public DiskFile openStreamed(String name) throws IOException {
        DiskFile file = open(name);
        if (file.size() > 0) {
            file.truncate(0);
        }
        return file;
    }

    @Override
    public Appender appendTo(String name, long position) throws IOException {
        return new PaddingAppender(new OpenFile(existing(name)), position);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        requireRunning();
        countChange();
        drive.changeDirectory(from, to, existing(from));
    }

    @Override
    public void delete(String name) throws IOException {
        requireRunning();
        Inode inode = drive.find(name);
        if (inode != null) {
            countChange();
            drive.changeDirectory(name, null, inode);
        }
    }

    @Override
    public CompletableFuture<Void> syncDirectory() {
        long throughChange = drive.directoryChanges();
        return startSync(persisted -> {
            if (persisted) {
                drive.persistDirectory(throughChange);
            }
        });
    }

    @Override
    public <T> CompletableFuture<T> offLoop(Blocking<T> calls) {
        CompletableFuture<T> done = new CompletableFuture<>();
        drive.afterAccessDelay(() -> loop.execute(() -> {
            try {
                done.complete(callOffLoop(calls));
            } catch (IOException failure) {
                done.completeExceptionally(failure);
            }
        }));
        return done;
    }

    @Override
    public long freeBytes() {
        return drive.freeBytes();
    }

    @Override
    public long totalBytes() {
        return drive.totalBytes();
    }

    @Override
    public long identity(String name) throws IOException {
        open(name).close();
        return existing(name).identity();
    }

    @Override
    public void note(byte[] bytes) {
        if (!loop.isStopped()) {
            drive.note = bytes;
        }
    }

    @Override
    public byte[] lastNote() {
        return drive.note;
    }

    @Override
    public List<OtherNote> otherNotes() {
        return List.of(new OtherNote(drive.noteAtOtherPath, drive.isOtherPathInUse));
    }

    @Override
    public void noteEra(int era) {
        if (!loop.isStopped()) {
            drive.era = era;
        }
    }

    @Override
    public int lastEra() {
        return drive.era;
    }

    private <T> T callOffLoop(Blocking<T> calls) throws IOException {
        isOffLoop = true;
        try {
            return calls.call();
        } finally {
            isOffLoop = false;
        }
    }

    private void countChange() {
        drive.changesOnLoop += isOffLoop ? 0 : 1;
    }

    private Inode existing(String name) throws IOException {
        Inode inode = drive.find(name);
        if (inode == null) {
            throw new NoSuchFileException(name);
        }
        return inode;
    }

    private void requireRunning() throws IOException {
        if (loop.isStopped()) {
            throw new IOException("the process has ended");
        }
    }

    private CompletableFuture<Void> startSync(Consumer<Boolean> settle) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        long began = loop.millis();
        drive.afterSyncDelay(failure -> {
            lastSyncMillis = loop.millis() - began;
            if (!loop.isStopped()) {
                settle.accept(failure == null);
                loop.execute(failure == null ? () -> done.complete(null) : () -> done.completeExceptionally(failure));
            }
        });
        return done;
    }

    /** Like the real one, it sometimes writes over its own zeros and sometimes makes the file longer. */
    private final class PaddingAppender implements Appender {
        private static final int PADDING_BYTES = 512;

        private final DiskFile file;
        private long end;

        PaddingAppender(DiskFile file, long position) {
            this.file = file;
            this.end = position;
        }

        @Override
        public CompletableFuture<Void> append(byte[] source, int length) {
            try {
                int padded = length + Math.floorMod(-end - length, PADDING_BYTES);
                byte[] bytes = new byte[padded];
                System.arraycopy(source, 0, bytes, 0, length);
                callOffLoop(() -> {
                    file.write(end, bytes, 0, padded);
                    return padded;
                });
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
            end += length;
            return file.sync();
        }

        @Override
        public long lastAppendMillis() {
            return lastSyncMillis;
        }

        @Override
        public void close() {
            file.close();
        }
    }

    private final class OpenFile implements DiskFile {
        private final Inode inode;
        private boolean closed;

        OpenFile(Inode inode) {
            this.inode = inode;
        }

        @Override
        public long size() throws IOException {
            requireOpen();
            return inode.size();
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            requireOpen();
            countChange();
            int fitting = Math.clamp(inode.size() + drive.freeBytes() - position, 0, length);
            inode.write(Math.toIntExact(position), Arrays.copyOfRange(source, offset, offset + fitting));
            if (fitting < length) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            if (position + length > size()) {
                throw new EOFException();
            }
            if (!inode.isReadable(position, length)) {
                throw new IOException("Input/output error");
            }
            drive.bytesReadOnLoop += isOffLoop ? 0 : length;
            inode.read((int) position, target, offset, length);
        }

        @Override
        public void truncate(long size) throws IOException {
            requireOpen();
            inode.truncate(Math.toIntExact(size));
        }

        @Override
        public CompletableFuture<Void> sync() {
            if (closed) {
                return CompletableFuture.failedFuture(new ClosedChannelException());
            }
            long throughChange = inode.changes();
            return startSync(persisted -> inode.settle(throughChange, persisted));
        }

        @Override
        public void close() {
            closed = true;
        }

        private void requireOpen() throws IOException {
            requireRunning();
            if (closed) {
                throw new ClosedChannelException();
            }
        }
    }
}
