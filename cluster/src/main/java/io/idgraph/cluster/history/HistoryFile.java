package io.idgraph.cluster.history;

import io.idgraph.replication.Attachment;
import io.idgraph.replication.log.Attachments;
import io.idgraph.replication.log.FrameBuffer;
import io.idgraph.replication.log.FrameFile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Records of one feed, sorted by tenant. Each frame is one chunk of a shard's checkpoint. */
record HistoryFile(Attachment attachment, Extents extents) {
    /** What is read for one small tenant, and about the least that retention takes from a large one. */
    private static final int FRAME_BYTES_WANTED = 32 << 10;

    /** Some frames of one file, in order. */
    record Frames(Attachment attachment, IntList offsets) {}

    long bytes() {
        return attachment.summaryOffset();
    }

    /** The test is asked of each of the tenant's extents, in order. */
    Frames framesOf(int tenant, IntPredicate isWanted) {
        IntList offsets = new IntArrayList();
        for (int i = extents.firstOf(tenant); i < extents.count() && extents.tenant(i) == tenant; i++) {
            if (isWanted.test(i)) {
                offsets.add(extents.frameOffset(i));
            }
        }
        return new Frames(attachment, offsets);
    }

    /** The extents that have anything after their tenant's dropped position. */
    IntStream liveExtents(Int2LongMap droppedThrough) {
        return IntStream.range(0, extents.count())
                .filter(i -> extents.lastPosition(i) > droppedThrough.get(extents.tenant(i)));
    }

    Frames liveFrames(Int2LongMap droppedThrough) {
        return new Frames(
                attachment,
                IntArrayList.toList(
                        liveExtents(droppedThrough).map(extents::frameOffset).distinct()));
    }

    /** Off the loop. The files are those of the frames, opened. */
    static void readRecords(List<Frames> frames, List<FrameFile> files, int labelBytes, Consumer<HistoryRecord> taker)
            throws IOException {
        for (int file = 0; file < files.size(); file++) {
            for (int offset : frames.get(file).offsets()) {
                ByteReader chunk = new ByteReader(files.get(file).readFrame(offset)).nested();
                chunk.skip(labelBytes + 1);
                while (chunk.hasMore()) {
                    taker.accept(HistoryRecord.read(chunk));
                }
            }
        }
    }

    /** Writes a file off the loop, leaving out what has been dropped. */
    static final class Writer implements Attachments.Content {
        private final Feed feed;
        private final byte[] label;
        private final Tail records;
        private final Int2LongMap droppedThrough;
        private final Extents.Builder extents = new Extents.Builder();

        /** The label makes a chunk of each frame, and of the summary. */
        Writer(Feed feed, byte[] label, Tail records, Int2LongMap droppedThrough) {
            this.feed = feed;
            this.label = label;
            this.records = records;
            this.droppedThrough = new Int2LongOpenHashMap(droppedThrough);
        }

        @Override
        public long writeTo(FrameBuffer file) {
            file.reserve(records.bytes() + 2 * FRAME_BYTES_WANTED);
            var chunk = new ByteWriter(2 * FRAME_BYTES_WANTED).raw(label).varint(0);
            int emptyBytes = chunk.size();
            ByteWriter frame = FrameFile.newFrame();
            for (Iterator<HistoryRecord> all = records.byTenant(); all.hasNext(); ) {
                HistoryRecord next = all.next();
                HistoryRecord kept = feed.after(next, droppedThrough.get(next.tenant()));
                if (kept != null) {
                    int before = chunk.size();
                    kept.writeTo(chunk);
                    extents.add(kept, feed.firstPosition(kept), file.nextOffset(), chunk.size() - before);
                }
                if (chunk.size() >= FRAME_BYTES_WANTED || (!all.hasNext() && chunk.size() > emptyBytes)) {
                    file.add(frame.nested(chunk.reader()));
                    frame.resize(FrameFile.FRAME_HEADER_BYTES);
                    chunk.resize(emptyBytes);
                }
            }
            long summaryOffset = file.nextOffset();
            file.add(extents.build().writeTo(frame.raw(label)));
            return summaryOffset;
        }

        HistoryFile written(Attachment attachment) {
            return new HistoryFile(attachment, extents.build());
        }
    }
}
