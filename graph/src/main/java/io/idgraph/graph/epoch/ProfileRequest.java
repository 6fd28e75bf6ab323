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
    private final EventBatch.Builder links;
    private final ByteWriter linkHandles;
    private final IntArrayList linkNumbers;

    private ByteReader settledMembers = new ByteReader(new byte[0]);

    ProfileRequest(int expectedLinks, int expectedBytes) {
        links = new EventBatch.Builder(64 + expectedBytes);
        linkHandles = new ByteWriter(64 + 5 * expectedLinks);
        linkNumbers = new IntArrayList(expectedLinks);
    }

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
        return new ByteWriter(linkHandles.size() + wanted.size() + 48)
                .constant(PlannerOp.FETCH)
                .varint(profileBytesMax)
                .nested(linkHandles.reader())
                .nested(wanted.reader())
                .varint(links.byteSize())
                .followedBy(links.bytesSoFar());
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
