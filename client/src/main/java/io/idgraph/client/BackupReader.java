package io.idgraph.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Cuts a backup into its frames, and checks that they are sound and all there. See docs/backups.md. */
final class BackupReader {
    private static final byte[] MAGIC = "idgraph backup\n".getBytes(US_ASCII);
    private static final int FORMAT_VERSION = 1;
    private static final int FRAME_BYTES_MAX = 32 << 20;
    private static final int KIND_AT = 4;
    private static final int BACKUP_AT = 5;
    private static final int NUMBER_AT = 13;
    private static final int CONTENT_AT = 17;
    private static final int HEAD_BYTES = 49;
    private static final int HOME = 1;
    private static final int RECORDS = 2;
    private static final int END = 3;

    private final InputStream in;
    private final byte[] start;
    private final long backup;
    private final BackupInfo info;
    private final int[] counts = new int[END + 1];
    private int kind;

    BackupReader(InputStream in) throws IOException {
        this.in = in;
        if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
            throw new IOException("this is not an idgraph backup");
        }
        if (in.read() != FORMAT_VERSION) {
            throw new IOException("the backup is damaged, or was written by a newer release");
        }
        byte[] first = readFrame();
        ByteBuffer head = view(first);
        require(head.get(KIND_AT) == 0 && head.getInt(0) >= HEAD_BYTES, "it has no head");
        backup = head.getLong(BACKUP_AT);
        start = ByteBuffer.allocate(MAGIC.length + 1 + first.length)
                .put(MAGIC)
                .put((byte) FORMAT_VERSION)
                .put(first)
                .array();
        head.position(CONTENT_AT);
        info = new BackupInfo(head.getLong(), head.getLong(), Instant.ofEpochMilli(head.getLong()), head.getLong());
    }

    /** The file up to the end of its first frame. */
    byte[] start() {
        return start;
    }

    BackupInfo info() {
        return info;
    }

    boolean hasNext() {
        return kind != END;
    }

    /** The last frame is given only if the file is whole. */
    byte[] next() throws IOException {
        byte[] bytes = readFrame();
        ByteBuffer frame = view(bytes);
        int nextKind = frame.get(KIND_AT);
        require(frame.getLong(BACKUP_AT) == backup, "it has a frame of another backup");
        require(
                nextKind >= Math.max(kind, HOME) && nextKind <= END && frame.getInt(NUMBER_AT) == ++counts[nextKind],
                "a frame is missing or out of order");
        kind = nextKind;
        if (kind == END) {
            require(
                    frame.getInt(0) == 2 * Integer.BYTES
                            && frame.getInt(CONTENT_AT) == counts[HOME]
                            && frame.getInt(CONTENT_AT + Integer.BYTES) == counts[RECORDS],
                    "a frame is missing");
            require(in.read() < 0, "something follows its end");
        }
        return bytes;
    }

    private byte[] readFrame() throws IOException {
        byte[] lengthBytes = in.readNBytes(Integer.BYTES);
        require(lengthBytes.length == Integer.BYTES, "it is cut short");
        int length = view(lengthBytes).getInt();
        require(length >= 0 && length <= FRAME_BYTES_MAX, "a frame has an impossible length");
        int checked = CONTENT_AT + length;
        byte[] bytes = Arrays.copyOf(lengthBytes, checked + Integer.BYTES);
        require(in.readNBytes(bytes, Integer.BYTES, checked) == checked, "it is cut short");
        var checksum = new CRC32C();
        checksum.update(bytes, 0, checked);
        require(view(bytes).getInt(checked) == (int) checksum.getValue(), "a frame fails its checksum");
        return bytes;
    }

    private static ByteBuffer view(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static void require(boolean condition, String flaw) throws IOException {
        if (!condition) {
            throw new IOException("the backup is damaged: " + flaw);
        }
    }
}
