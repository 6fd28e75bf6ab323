package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** One file of the log. Its first frame is a {@link Link}; the others hold records. */
final class LogSegment {
    static final long NO_NUMBER = -1;
    static final long RECORDS_OFFSET = FrameFile.HEADER_BYTES + FrameFile.FRAME_HEADER_BYTES + 3L * Long.BYTES;

    private static final String PREFIX = "log-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9]{12}");
    private static final String DRAFT_NAME = "log.draft";
    static final String IDENTITY_NAME = Disk.IDENTITY_NAME;

    /**
     * Ties a segment to the one before, so that a missing or shortened file is noticed.
     *
     * @param identity the {@linkplain #directoryIdentity identity of the directory} that it was written in
     */
    record Link(long previousNumber, long previousLength, long identity) {}

    final long number;
    final FrameFile file;
    final Link link;

    /** The bytes that count. Anything beyond them was never acknowledged. */
    long length = RECORDS_OFFSET;

    /** Where recovery found the last frame of records. */
    long lastFrameOffset = RECORDS_OFFSET;

    private LogSegment(long number, FrameFile file, Link link) {
        this.number = number;
        this.file = file;
        this.link = link;
    }

    /** Starts a file that recovery ignores until it is {@linkplain #publish published}. */
    static LogSegment draft(Disk disk, long number, long salt, long previousNumber, long previousLength)
            throws IOException {
        FrameFile file = FrameFile.create(disk, DRAFT_NAME, salt);
        try {
            Link link = new Link(previousNumber, previousLength, directoryIdentity(disk));
            ByteWriter frame =
                    FrameFile.newFrame().i64(previousNumber).i64(previousLength).i64(link.identity());
            file.writeFrame(FrameFile.HEADER_BYTES, frame);
            return new LogSegment(number, file, link);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    static LogSegment open(Disk disk, long number) throws IOException {
        FrameFile file = FrameFile.open(disk, name(number));
        try {
            ByteReader in = new ByteReader(file.readFrame(FrameFile.HEADER_BYTES));
            return new LogSegment(number, file, new Link(in.i64(), in.i64(), in.i64()));
        } catch (IOException e) {
            file.close();
            throw e;
        } catch (MalformedException e) {
            file.close();
            throw new CorruptFileException("not a log segment");
        }
    }

    /** Writes a draft's first records and gives it its name. So a segment with a name always has them whole. */
    CompletableFuture<Void> publish(DirectoryChanges changes, ByteWriter frame) {
        return changes.run(() -> file.writeFrame(RECORDS_OFFSET, frame))
                .thenCompose(_ -> file.sync())
                .thenCompose(_ -> changes.publish(DRAFT_NAME, name(number)));
    }

    /**
     * A killed process can leave its last frame readable but not durable, even after a sync, if an earlier one failed.
     */
    CompletableFuture<Void> rewriteLastFrame() throws IOException {
        if (length > RECORDS_OFFSET) {
            file.writeFrame(lastFrameOffset, FrameFile.newFrame().raw(file.readFrame(lastFrameOffset)));
        }
        return file.sync();
    }

    /** A copy of the directory has another. It is that of an empty file, since some systems change it on a write. */
    static long directoryIdentity(Disk disk) throws IOException {
        return disk.identity(IDENTITY_NAME);
    }

    static String name(long number) {
        return String.format(Locale.ROOT, "%s%012d", PREFIX, number);
    }

    static long numberOf(String name) {
        return NAME.matcher(name).matches() ? Long.parseLong(name.substring(PREFIX.length())) : NO_NUMBER;
    }
}
