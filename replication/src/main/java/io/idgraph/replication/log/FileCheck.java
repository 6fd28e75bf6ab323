package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Checks the frames of one file against the disk itself, a part at a time. */
public final class FileCheck {
    private static final long UNTIL_EMPTY_FRAME = Long.MAX_VALUE;

    private final String name;
    private final long length;
    private final Consumer<CorruptFileException> onDamage;
    private OptionalLong salt = OptionalLong.empty();
    private long offset = FrameFile.HEADER_BYTES;

    FileCheck(String name, long length, Consumer<CorruptFileException> onDamage) {
        this.name = name;
        this.length = length;
        this.onDamage = onDamage;
    }

    /** For a file that ends with an empty frame. */
    public static FileCheck ofWhole(String name, Consumer<CorruptFileException> onDamage) {
        return new FileCheck(name, UNTIL_EMPTY_FRAME, onDamage);
    }

    /** Blocks. Returns whether there is more to check, which there is not once another file has taken the name. */
    boolean readSome(Disk disk, int aboutBytes) throws IOException {
        FrameFile file = open(disk);
        try {
            if (salt.orElse(file.salt()) != file.salt()) {
                return false;
            }
            salt = OptionalLong.of(file.salt());
            for (long stop = Math.min(length, offset + aboutBytes); offset < stop; ) {
                int bytes = file.readFrame(offset).length;
                if (bytes == 0 && length == UNTIL_EMPTY_FRAME) {
                    return false;
                }
                offset += FrameFile.FRAME_HEADER_BYTES + bytes;
            }
            return offset < length;
        } finally {
            file.close();
        }
    }

    void damaged(CorruptFileException damage) {
        onDamage.accept(damage);
    }

    private FrameFile open(Disk disk) throws IOException {
        try {
            return FrameFile.of(disk.openUncached(name), name);
        } catch (IOException e) {
            throw disk.list().contains(name) ? e : new CorruptFileException("the file is missing");
        }
    }
}
