package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.LittleEndian;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * The container of the log and of checkpoints: a versioned header, then checksummed frames. Each frame starts with a
 * seal made from the file's random salt and the frame's place and length. So a length is checked before it is believed,
 * and neither a misplaced frame nor a user's bytes can pass for one.
 */
public final class FrameFile {
    public static final int HEADER_BYTES = 20;
    public static final int FRAME_HEADER_BYTES = 16;

    private static final int MAGIC = 0x52474449; // "IDGR"
    private static final int VERSION = 5;
    private static final int SECTOR_BYTES = 512;
    private static final int SCAN_BYTES = 1 << 20;

    private final DiskFile file;
    private final long salt;
    private final int version;

    private FrameFile(DiskFile file, long salt, int version) {
        this.version = version;
        this.file = file;
        this.salt = salt;
    }

    /** Replaces any file of this name. */
    public static FrameFile create(Disk disk, String name, long salt) throws IOException {
        disk.delete(name);
        return begin(disk.open(name), salt);
    }

    /** The same for one that this handle only {@linkplain Disk#openStreamed appends to}. */
    public static FrameFile createStreamed(Disk disk, String name, long salt) throws IOException {
        disk.delete(name);
        return begin(disk.openStreamed(name), salt);
    }

    private static FrameFile begin(DiskFile file, long salt) throws IOException {
        ByteWriter header = new ByteWriter().i32(MAGIC).i32(VERSION).i64(salt);
        header.i32(Checksum.of(header.array(), 0, header.size()));
        try {
            file.write(0, header.array(), 0, header.size());
        } catch (IOException e) {
            file.close();
            throw e;
        }
        return new FrameFile(file, salt, VERSION);
    }

    public static FrameFile open(Disk disk, String name) throws IOException {
        return of(disk.open(name), name);
    }

    public static FrameFile of(DiskFile file, String name) throws IOException {
        try {
            byte[] header = read(file, 0, HEADER_BYTES);
            if (LittleEndian.getInt(header, 0) != MAGIC
                    || LittleEndian.getInt(header, 16) != Checksum.of(header, 0, 16)) {
                throw new CorruptFileException("bad file header");
            }
            int version = LittleEndian.getInt(header, 4);
            if (version < 1 || version > VERSION) {
                // Not damage: treating it as such would throw away a newer release's data.
                throw new IllegalStateException(
                        name + " has format version " + version + ", but this release reads only up to " + VERSION);
            }
            return new FrameFile(file, LittleEndian.getLong(header, 8), version);
        } catch (IOException | IllegalStateException e) {
            file.close();
            throw e;
        }
    }

    int version() {
        return version;
    }

    /** An empty frame, with room for its header. */
    public static ByteWriter newFrame() {
        return new ByteWriter().i64(0).i64(0);
    }

    /** Writes a frame begun by {@link #newFrame} and returns the offset after it. */
    public long writeFrame(long offset, ByteWriter frame) throws IOException {
        seal(offset, frame);
        file.write(offset, frame.array(), 0, frame.size());
        return offset + frame.size();
    }

    /** Fills in the header of a frame that is to be written at this offset. */
    void seal(long offset, ByteWriter frame) {
        byte[] bytes = frame.array();
        int length = frame.size() - FRAME_HEADER_BYTES;
        LittleEndian.putLong(bytes, 0, sealOf(offset, length));
        LittleEndian.putInt(bytes, 8, length);
        LittleEndian.putInt(bytes, 12, Checksum.of(bytes, FRAME_HEADER_BYTES, length));
    }

    /** The content of the frame at this offset. */
    public byte[] readFrame(long offset) throws IOException {
        byte[] header = read(file, offset, FRAME_HEADER_BYTES);
        if (!isSealed(header, 0, offset)) {
            throw new CorruptFileException("no frame at offset " + offset);
        }
        return readChecked(
                offset + FRAME_HEADER_BYTES, LittleEndian.getInt(header, 8), LittleEndian.getInt(header, 12));
    }

    byte[] readChecked(long offset, int length, int checksum) throws IOException {
        byte[] bytes = read(file, offset, length);
        if (Checksum.of(bytes, 0, length) != checksum) {
            throw new CorruptFileException("bad checksum at offset " + offset);
        }
        return bytes;
    }

    /** Whether any frame begins after this offset. */
    boolean hasFrameAfter(long offset) throws IOException {
        long size = size();
        for (long start = offset + 1; start + FRAME_HEADER_BYTES <= size; start += SCAN_BYTES) {
            byte[] bytes = read(file, start, (int) Math.min(SCAN_BYTES + FRAME_HEADER_BYTES, size - start));
            for (int i = 0; i + FRAME_HEADER_BYTES <= bytes.length; i++) {
                if (isSealed(bytes, i, start + i)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether the bad frame here could be an unfinished write: it is cut short, or some sector of it is blank. */
    boolean looksTorn(long offset) throws IOException {
        if (offset + FRAME_HEADER_BYTES > size()) {
            return true;
        }
        byte[] header = read(file, offset, FRAME_HEADER_BYTES);
        long end = offset + FRAME_HEADER_BYTES + (isSealed(header, 0, offset) ? LittleEndian.getInt(header, 8) : 0);
        if (end > size()) {
            return true;
        }
        for (long start = offset; start < end; ) {
            int length = (int) Math.min(end - start, SECTOR_BYTES - start % SECTOR_BYTES);
            if (Arrays.equals(read(file, start, length), new byte[length])) {
                return true;
            }
            start += length;
        }
        return false;
    }

    public long salt() {
        return salt;
    }

    public long size() throws IOException {
        return file.size();
    }

    void truncate(long size) throws IOException {
        file.truncate(size);
    }

    public CompletableFuture<Void> sync() {
        return file.sync();
    }

    public void close() {
        file.close();
    }

    private boolean isSealed(byte[] bytes, int at, long offset) {
        return LittleEndian.getLong(bytes, at) == sealOf(offset, LittleEndian.getInt(bytes, at + 8));
    }

    private long sealOf(long offset, int length) {
        return salt + offset + length * 0x9E3779B97F4A7C15L;
    }

    private static byte[] read(DiskFile file, long offset, int length) throws IOException {
        if (length < 0 || offset + length > file.size()) {
            throw new CorruptFileException("the file is cut short");
        }
        byte[] bytes = new byte[length];
        try {
            file.read(offset, bytes, 0, length);
        } catch (IOException e) {
            // The kernel has already tried again. Peers can make good a bad sector just as they can bad bits.
            throw new CorruptFileException("cannot read offset " + offset + ": " + e);
        }
        return bytes;
    }
}
