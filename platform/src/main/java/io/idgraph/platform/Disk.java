package io.idgraph.platform;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A node's data directory, flat. Used from the {@link Loop} only; futures complete on it. Nothing survives a power
 * loss until it is synced: contents by {@link DiskFile#sync}, and names by {@link #syncDirectory}.
 */
public interface Disk {
    /** The file whose {@link #identity} is the directory's. */
    String IDENTITY_NAME = "identity";

    int NOTE_BYTES = 32;

    /** File names, sorted. */
    List<String> list() throws IOException;

    /** Opens a file, creating it empty if there is none. */
    DiskFile open(String name) throws IOException;

    /**
     * Opens a file to read what the disk holds, and not the kernel's copy, where the file system allows that. It must be
     * opened, read and closed within one {@link #offLoop} call.
     */
    DiskFile openUncached(String name) throws IOException;

    /**
     * Creates or empties a large file that will seldom be read, and keeps it out of the kernel's cache. The handle only appends
     * and syncs. Other handles see what it wrote, followed by some zeros until it is synced.
     */
    DiskFile openStreamed(String name) throws IOException;

    /** Writes on from this position of a file whose bytes up to there are synced. Open handles see what it wrote. */
    Appender appendTo(String name, long position) throws IOException;

    /** Replaces any file of the new name in one step. Open handles stay valid. */
    void rename(String from, String to) throws IOException;

    /** Does nothing if there is no such file. Open handles stay readable. */
    void delete(String name) throws IOException;

    CompletableFuture<Void> syncDirectory();

    /**
     * Runs calls that may block, such as opening, renaming, reading and writing a file, on another thread. They must touch nothing
     * that the loop changes meanwhile. Closing the file makes them fail.
     */
    <T> CompletableFuture<T> offLoop(Blocking<T> calls);

    long freeBytes();

    /** Of the file system, which others may share. */
    long totalBytes();

    /**
     * Differs between a file and a copy of it, and is the same across restarts. It creates the file if there is none.
     * On a file system that keeps no time of birth it also differs after any change, so ask it of a file that has no
     * other use.
     */
    long identity(String name) throws IOException;

    /**
     * Keeps {@link #NOTE_BYTES} bytes for this directory in the machine's memory. They outlast the process and whatever
     * is done to the disk, but not a reboot.
     */
    void note(byte[] bytes);

    /** All zeros if there is none. */
    byte[] lastNote();

    /** It is in use if a process had its directory open. */
    record OtherNote(byte[] bytes, boolean isInUse) {}

    /** Those of the machine's other directories that were in use, or newer than this one's, when it was opened. */
    List<OtherNote> otherNotes();

    /** Keeps the era of a restore in the same way. */
    void noteEra(int era);

    /** 0 if there is none. */
    int lastEra();

    /** Calls of a disk. */
    interface Blocking<T> {
        T call() throws IOException;
    }
}
