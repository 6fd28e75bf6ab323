package io.idgraph.cluster.cold;

import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.LittleEndian;
import io.idgraph.wire.MalformedException;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of {@link Run}s. Only a purge changes it, by zeroing whole runs. The methods that take a disk or a file block.
 *
 * <pre>
 * file   a frame with the index, then one for each run
 * frame  a CRC-32C of the rest; the body's length; the body; perhaps zeros, which neither counts
 * index  the format's version; when the records were filed; each run, with its frame's length
 * run    the position that it follows, which the purges of earlier releases raised; its records
 * </pre>
 */
final class ColdFile {
    private static final int FORMAT_VERSION = 1;
    private static final int FRAME_BYTES = 2 * Integer.BYTES;
    private static final int WRITE_BYTES = 512 << 10;

    final Name name;
    final long filedMillis;
    final int indexBytes;
    final List<Slot> slots = new ArrayList<>();
    final int bytes;

    // Of the slots that are served.
    long liveBytes;
    int liveSlots;

    /** By the loop's clock. */
    long keptUntil = Long.MIN_VALUE;

    /** Odd while a purge is writing, when a read may fail without any damage. */
    int wipes;

    /** The number tells a node's files apart, and means nothing on another. */
    record Name(int shard, Feed feed, long number) {
        static final String PREFIX = "cold-";
        private static final Pattern FORM = Pattern.compile(PREFIX + "([a-z]+)-(\\d{1,9})-(\\d{1,18})");

        /** Empty for a draft. */
        static Optional<Name> parse(String text) {
            Matcher parts = FORM.matcher(text);
            return !parts.matches()
                    ? Optional.empty()
                    : Feed.keptCold().stream()
                            .map(feed ->
                                    new Name(Integer.parseInt(parts.group(2)), feed, Long.parseLong(parts.group(3))))
                            .filter(name -> name.text().equals(text))
                            .findAny();
        }

        String text() {
            return PREFIX + feed.name().toLowerCase(Locale.ROOT) + "-" + shard + "-" + number;
        }
    }

    /** Where a run lies. */
    static final class Slot {
        final ColdFile file;
        final int offset;
        final int bytes;
        Run run;
        boolean isLive;

        Slot(ColdFile file, Run run, int offset, int bytes) {
            this.file = file;
            this.run = run;
            this.offset = offset;
            this.bytes = bytes;
        }
    }

    /** Takes the file's first bytes. */
    ColdFile(Name name, byte[] head) {
        this.name = name;
        ByteReader index = unframe(new ByteReader(head));
        indexBytes = FRAME_BYTES + index.remaining();
        index.requireVersion("a cold file", FORMAT_VERSION);
        filedMillis = index.i64();
        int end = indexBytes;
        for (int left = index.count(); left > 0; left--) {
            slots.add(new Slot(this, Run.read(index), end, index.smallVarint()));
            end += slots.getLast().bytes;
        }
        bytes = end;
    }

    static ColdFile open(Disk disk, Name name) throws IOException {
        try {
            int length = new ByteReader(read(disk, name, Integer.BYTES, Integer.BYTES)).i32();
            return new ColdFile(name, read(disk, name, 0, FRAME_BYTES + length));
        } catch (MalformedException e) {
            throw new IOException(name.text() + " is damaged", e);
        }
    }

    /** The file is whole, or has not got its name. The runs are made off the loop. */
    static CompletableFuture<ColdFile> write(
            Disk disk, Name name, long filedMillis, Disk.Blocking<List<Run.Loaded>> runs) {
        String draft = Name.PREFIX + "draft";
        return disk.offLoop(() -> disk.openStreamed(draft))
                .thenCompose(file -> disk.offLoop(() -> new ColdFile(name, write(file, filedMillis, runs.call())))
                        .thenCompose(written -> file.sync().thenApply(_ -> written))
                        .whenComplete((_, _) -> file.close()))
                .thenCompose(written -> disk.offLoop(() -> {
                    disk.rename(draft, name.text());
                    return written;
                }))
                .thenCompose(written -> disk.syncDirectory().thenApply(_ -> written))
                .exceptionallyCompose(thrown -> disk.offLoop(() -> {
                    disk.delete(draft);
                    disk.delete(name.text());
                    throw new IOException("cannot write " + name.text(), thrown);
                }));
    }

    private static byte[] write(DiskFile file, long filedMillis, List<Run.Loaded> runs) throws IOException {
        ByteWriter unwritten = frame(
                new ByteWriter(),
                index -> index.u8(FORMAT_VERSION)
                        .i64(filedMillis)
                        .list(
                                runs,
                                (one, out) -> one.run()
                                        .writeTo(out)
                                        .varint(FRAME_BYTES
                                                + Long.BYTES
                                                + one.records().remaining())));
        byte[] head = unwritten.toBytes();
        long end = 0;
        for (Run.Loaded run : runs) {
            if (frame(run, unwritten).size() >= WRITE_BYTES) {
                file.write(end, unwritten.array(), 0, unwritten.size());
                end += unwritten.size();
                unwritten.resize(0);
            }
        }
        file.write(end, unwritten.array(), 0, unwritten.size());
        return head;
    }

    static byte[] read(Disk disk, Name name, int offset, int length) throws IOException {
        DiskFile file = disk.openUncached(name.text());
        try {
            if (length < 0 || (long) offset + length > file.size()) {
                throw new EOFException(name.text() + " is too short");
            }
            byte[] bytes = new byte[length];
            file.read(offset, bytes, 0, length);
            return bytes;
        } finally {
            file.close();
        }
    }

    /** Empty if it is damaged. */
    static Optional<Run.Loaded> load(Disk disk, Slot slot, Run run) {
        try {
            return parse(run, new ByteReader(read(disk, slot.file.name, slot.offset, slot.bytes)));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Those that are sound, from all of their file's bytes. */
    static List<Run.Loaded> loadAll(List<Slot> slots, byte[] content) {
        return slots.stream()
                .flatMap(slot -> parse(slot.run, new ByteReader(content, slot.offset, slot.bytes)).stream())
                .toList();
    }

    static void wipe(DiskFile file, Slot slot) throws IOException {
        file.write(slot.offset, new byte[slot.bytes], 0, slot.bytes);
    }

    private static Optional<Run.Loaded> parse(Run listed, ByteReader frame) {
        try {
            ByteReader body = unframe(frame);
            return Optional.of(
                    new Run.Loaded(new Run(listed.tenant(), listed.seed(), body.i64(), listed.through()), body));
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    private static ByteWriter frame(Run.Loaded run, ByteWriter out) {
        ByteReader records = run.records();
        return frame(
                out, body -> body.i64(run.run().after()).raw(records.array(), records.position(), records.remaining()));
    }

    private static ByteWriter frame(ByteWriter out, Consumer<ByteWriter> body) {
        int start = out.size();
        int length = out.i64(0).add(body).size() - start - FRAME_BYTES;
        int checked = start + Integer.BYTES;
        LittleEndian.putInt(out.array(), checked, length);
        LittleEndian.putInt(out.array(), start, Checksum.of(out.array(), checked, Integer.BYTES + length));
        return out;
    }

    private static ByteReader unframe(ByteReader in) {
        int checksum = in.i32();
        int start = in.position();
        int length = in.i32();
        if (length < 0
                || length > in.remaining()
                || checksum != Checksum.of(in.array(), start, Integer.BYTES + length)) {
            throw new MalformedException("its checksum is wrong");
        }
        return new ByteReader(in.array(), in.position(), length);
    }
}
