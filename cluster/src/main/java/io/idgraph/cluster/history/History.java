package io.idgraph.cluster.history;

import io.idgraph.cluster.history.HistoryFile.Frames;
import io.idgraph.replication.Attachment;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLongBiConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One {@link Feed} of all the tenants of one shard replica. Records gather in a tail, which is sorted by tenant and
 * written to a file off the loop. A checkpoint copies only the tail, and names the files.
 */
public final class History {
    private static final int PAGE_FRAMES_MAX = 128;

    /** From here on the replica waits for the disk. */
    private static final int TAIL_BYTES_USUAL_MAX = 8 << 20;

    /** A disk that takes no writes is not waited for. From here on the replica gives up history, and not its heap. */
    private static final int TAIL_BYTES_MAX = 32 << 20;

    private final Feed feed;
    private final byte[] label;
    private final int fileBytes;
    private final Int2LongMap droppedThrough = new Int2LongOpenHashMap();
    private final HistoryFiles files;
    private Tail tail = new Tail(0);

    /** Empty unless it is being written. Its records are older than the tail's. */
    private Tail flushing = new Tail(0);

    /** The label begins each chunk, and the summary of each attachment. */
    public History(HistoryContext context, Feed feed, byte[] label) {
        this.feed = feed;
        this.label = label;
        fileBytes = context.retentionOf(feed).fileBytes();
        files = new HistoryFiles(context, feed, label, droppedThrough);
    }

    /** The content is copied. A tenant's records must come in order of position. */
    public void append(HistoryRecord record) {
        if (tail.bytes() + record.content().remaining() > fileBytes) {
            flush();
        }
        tail.add(record);
    }

    public boolean waitsForDisk() {
        return tail.bytes() > TAIL_BYTES_USUAL_MAX && flushing.bytes() > 0 && !files.isFailing();
    }

    /** Stops serving what the tenant has up to this position. */
    public void dropThrough(int tenant, long position) {
        droppedThrough.mergeLong(tenant, position, Math::max);
    }

    /** Everything after this position is still here. */
    public long droppedThrough(int tenant) {
        return droppedThrough.get(tenant);
    }

    /** Drops the tenant's records up to the position, and says whether their bytes are gone too. Ask until they are. */
    public boolean purge(int tenant, long position) {
        dropThrough(tenant, position);
        boolean isInMemory = hasAnyThrough(flushing, tenant, position);
        if (hasAnyThrough(tail, tenant, position)) {
            isInMemory = true;
            flush();
        }
        return files.purge(tenant, position) && !isInMemory;
    }

    /** Each tenant that has or had records, with where one of them ends. The highest is where its newest does. */
    public void forEachEnd(IntLongBiConsumer taker) {
        droppedThrough.int2LongEntrySet().forEach(each -> taker.accept(each.getIntKey(), each.getLongValue()));
        for (HistoryFile file : files.all()) {
            Extents extents = file.extents();
            for (int i = 0; i < extents.count(); i++) {
                taker.accept(extents.tenant(i), extents.lastPosition(i));
            }
        }
        for (Tail records : List.of(flushing, tail)) {
            records.byTenant().forEachRemaining(record -> taker.accept(record.tenant(), record.lastPosition()));
        }
    }

    /** As of the call, though files are read later. It fails if they cannot be. */
    public CompletableFuture<Page> page(int tenant, long after, long through, long weightWanted) {
        var plan = new Page(tenant, after, through, weightWanted);
        List<Frames> frames = framesFor(plan, tenant, through);
        var inMemory = new Page(tenant, after, through, weightWanted);
        if (plan.isCutShort()) {
            inMemory.cutShort();
        } else {
            flushing.offer(tenant, inMemory::add);
            tail.offer(tenant, inMemory::add);
        }
        if (frames.isEmpty()) {
            return CompletableFuture.completedFuture(inMemory);
        }
        var read = new CompletableFuture<Page>();
        files.read(frames, new Page(tenant, after, through, weightWanted), Page::add, inFiles -> {
            if (inFiles == null) {
                read.completeExceptionally(ServiceException.tryOtherNode());
            } else {
                read.complete(inFiles.followedBy(inMemory));
            }
        });
        return read;
    }

    public List<Attachment> attachments() {
        return files.all().stream().map(HistoryFile::attachment).toList();
    }

    /** What {@link #attachments} lack. A chunk is the label, what has been dropped, and records. */
    public ByteWriter chunk() {
        var out = new ByteWriter(flushing.bytes() + tail.bytes()).raw(label);
        out.list(
                droppedThrough.int2LongEntrySet(),
                (entry, to) -> to.varint(entry.getIntKey()).varint(entry.getLongValue()));
        for (ByteReader records : List.of(flushing.reader(), tail.reader())) {
            out.raw(records.array(), 0, records.remaining());
        }
        return out;
    }

    /** Takes what follows the label. */
    public void restore(ByteReader chunk) {
        for (int tenants = chunk.count(); tenants > 0; tenants--) {
            dropThrough(chunk.smallVarint(), chunk.varint());
        }
        while (chunk.hasMore()) {
            append(HistoryRecord.read(chunk));
        }
    }

    /** Takes what follows the summary's label. */
    public void attach(Attachment attachment, ByteReader summary) {
        files.attach(new HistoryFile(attachment, Extents.read(summary)));
    }

    public void close() {
        files.close();
    }

    private List<Frames> framesFor(Page plan, int tenant, long through) {
        List<Frames> wanted = new ArrayList<>();
        int count = 0;
        for (HistoryFile file : files.all()) {
            if (count >= PAGE_FRAMES_MAX) {
                plan.cutShort();
            }
            if (plan.isCutShort()) {
                break;
            }
            Extents extents = file.extents();
            Frames frames = file.framesOf(
                    tenant,
                    i -> extents.firstPosition(i) <= through
                            && plan.reserve(extents.lastPosition(i), extents.weight(i), extents.bytes(i)));
            if (!frames.offsets().isEmpty()) {
                wanted.add(frames);
                count += frames.offsets().size();
            }
        }
        return wanted;
    }

    private boolean hasAnyThrough(Tail records, int tenant, long position) {
        var found = new boolean[1];
        records.offer(tenant, oldest -> {
            found[0] = feed.firstPosition(oldest) <= position;
            return false;
        });
        return found[0];
    }

    /** While one file is being written the tail just grows, so a slow disk gets fewer and larger files. */
    private void flush() {
        if (flushing.bytes() == 0 && tail.bytes() > 0) {
            Tail spare = flushing;
            flushing = tail;
            tail = spare;
            writeFlushing();
        } else if (tail.bytes() > TAIL_BYTES_MAX && files.isFailing()) {
            tail.byTenant().forEachRemaining(record -> dropThrough(record.tenant(), record.lastPosition()));
            tail.clear();
        }
    }

    private void writeFlushing() {
        files.add(flushing, written -> {
            if (!written) {
                writeFlushing();
                return;
            }
            flushing = flushing.capacity() > 2 * fileBytes ? new Tail(fileBytes) : flushing;
            flushing.clear();
            if (tail.bytes() > fileBytes) {
                flush();
            }
        });
    }
}
