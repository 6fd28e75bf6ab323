package io.idgraph.server.intake;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventWeight;
import io.idgraph.graph.event.Origin;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds up each tenant's part of a request as its events are packed, and then copies them into a call for each shard. */
final class Parts {
    /** The parts of a request with fewer are better sent together with other requests'. */
    private static final int OWN_CALLS_PARTS_MIN = 32;

    private static final int ROW = 0;
    private static final int EVENTS = 1;
    private static final int BYTES = 2;
    private static final int WEIGHT = 3;
    private static final int LINKS = 4;
    private static final int PART_INTS = 5;

    private final TenantTable table;

    /** The origin, with which each part begins. */
    private final byte[] marker;

    // By packed event.
    private final IntArrayList partOfPacked;
    private final IntArrayList bytesOfPacked;

    private int[] sums;
    private int count;

    Parts(TenantTable table, int expectedEvents, @Nullable Origin origin) {
        marker = origin == null ? new byte[0] : origin.writeTo(new ByteWriter()).toBytes();
        this.table = table;
        partOfPacked = new IntArrayList(expectedEvents);
        bytesOfPacked = new IntArrayList(expectedEvents);
        sums = new int[expectedEvents];
    }

    /** The number of the part of the tenant in this row of the table. */
    int of(int row) {
        int last = table.lastPart(row);
        if (last < count && sum(last, ROW) == row) {
            return last;
        }
        sums = IntArrays.grow(sums, (count + 1) * PART_INTS);
        sums[count * PART_INTS + ROW] = row;
        sums[count * PART_INTS + BYTES] = EventBatch.HEADER_BYTES + marker.length;
        table.notePart(row, count);
        return count++;
    }

    boolean hasLinks(int part) {
        return sum(part, LINKS) > 0;
    }

    void addEvent(int part, int bytes, long weight, boolean isLink) {
        partOfPacked.add(part);
        bytesOfPacked.add(bytes);
        int at = part * PART_INTS;
        sums[at + EVENTS]++;
        sums[at + BYTES] += bytes;
        sums[at + WEIGHT] = (int) Math.min(Integer.MAX_VALUE, sums[at + WEIGHT] + weight);
        sums[at + LINKS] += isLink ? 1 : 0;
    }

    /** @param packed a batch's array, with the events in the order in which they were added */
    SortedParts sort(byte[] packed) {
        Int2ObjectMap<Destination> byShard = new Int2ObjectLinkedOpenHashMap<>();
        var destinations = new @Nullable Destination[count];
        var tenants = new TenantEntry[count];
        for (int part = 0; part < count; part++) {
            tenants[part] = table.entry(sum(part, ROW));
            if (isToBeSent(part)) {
                int shard = count < OWN_CALLS_PARTS_MIN ? ShardWrite.NO_SHARD : table.shard(sum(part, ROW));
                Destination destination = byShard.computeIfAbsent(shard, Destination::new);
                destination.parts++;
                destination.bytes += sum(part, BYTES);
                destinations[part] = destination;
            }
        }
        var writeOfPart = new @Nullable ShardWrite[count];
        var arrays = new byte[count][];
        int[] placeInWrite = new int[count];
        int[] nextByte = new int[count];
        for (int part = 0; part < count; part++) {
            Destination destination = destinations[part];
            if (destination != null) {
                ShardWrite write = destination.write();
                writeOfPart[part] = write;
                placeInWrite[part] = write.parts();
                nextByte[part] = open(part, write);
                arrays[part] = write.call().array();
            }
        }
        for (int event = 0, from = EventBatch.HEADER_BYTES; event < partOfPacked.size(); event++) {
            int part = partOfPacked.getInt(event);
            int bytes = bytesOfPacked.getInt(event);
            if (arrays[part] != null) {
                System.arraycopy(packed, from, arrays[part], nextByte[part], bytes);
                nextByte[part] += bytes;
            }
            from += bytes;
        }
        List<ShardWrite> writes =
                byShard.values().stream().map(Destination::write).toList();
        return new SortedParts(writes, tenants, writeOfPart, placeInWrite, partOfPacked);
    }

    /** One tenant's excess must not fail the other tenants' events. */
    private boolean isToBeSent(int part) {
        return sum(part, EVENTS) > 0
                && sum(part, BYTES) <= SubmissionBuilder.BYTES_MAX
                && sum(part, WEIGHT) <= EventWeight.REQUEST_MAX;
    }

    /** Returns where the part's first event goes. */
    private int open(int part, ShardWrite write) {
        int row = sum(part, ROW);
        boolean hasLinks = hasLinks(part);
        int start = write.add(
                table.entry(row),
                table.id(row),
                table.spellingCode(row),
                table.isMeantToBeWhole(row) && hasLinks,
                sum(part, EVENTS),
                sum(part, BYTES));
        EventBatch.writeHeader(write.call().array(), start, sum(part, EVENTS), hasLinks);
        System.arraycopy(marker, 0, write.call().array(), start + EventBatch.HEADER_BYTES, marker.length);
        return start + EventBatch.HEADER_BYTES + marker.length;
    }

    private int sum(int part, int column) {
        return sums[part * PART_INTS + column];
    }

    private static final class Destination {
        private final int shard;
        private int parts;
        private int bytes;
        private @Nullable ShardWrite write;

        Destination(int shard) {
            this.shard = shard;
        }

        /** Only once all its parts are counted. */
        ShardWrite write() {
            if (write == null) {
                write = new ShardWrite(shard, parts, bytes);
            }
            return write;
        }
    }
}
