package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * An epoch's second question to one slice: send these profiles, and settle these links if they only repeat what one of
 * your other profiles holds. {@link ProfileReply} is the slice's side.
 */
final class ProfileRequest {
    private final ByteWriter wanted = new ByteWriter();
    private final EventBatch.Builder links = new EventBatch.Builder();
    private final ByteWriter linkHandles = new ByteWriter();
    private final IntArrayList linkNumbers = new IntArrayList();

    private ByteReader settledMembers = new ByteReader(new byte[0]);

    void askProfile(long handle) {
        wanted.varint(handle);
    }

    /** Asks about a link whose identifiers all lead to this one profile. */
    void askRepeat(int eventNumber, long handle, EventCursor link) {
        links.addWithoutId(link);
        linkHandles.varint(handle);
        linkNumbers.add(eventNumber);
    }

    boolean isEmpty() {
        return wanted.size() + links.count() == 0;
    }

    byte[] question(int profileBytesMax) {
        EventBatch batch = links.build();
        ByteWriter out = new ByteWriter(batch.byteSize() + linkHandles.size() + wanted.size() + 48);
        batch.writeTo(out.constant(PlannerOp.FETCH).varint(profileBytesMax));
        return out.blob(linkHandles.toBytes()).blob(wanted.toBytes()).toBytes();
    }

    /** Reads which of the links were not settled, and clears their events' bits. */
    void receive(ByteReader reply, BitSet settled) {
        ByteReader gaps = reply.nested();
        settledMembers = reply.nested();
        for (int link = 0; gaps.hasMore(); ) {
            link += gaps.smallVarint();
            settled.clear(linkNumbers.getInt(link));
        }
    }

    /** Writes what was said of the next of the settled links, which is in this profile. */
    void writeNextSettled(long handle, ByteWriter out) {
        SettledRepeats.write(handle, settledMembers, out);
    }
}
