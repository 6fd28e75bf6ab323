package io.idgraph.cluster.admission;

import io.idgraph.cluster.flow.Debt;
import io.idgraph.control.api.Feature;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** What a shard's leader answers when another asks whether a tenant may write there. */
record ShardRoom(Headroom room, Debt debt) {
    static final ShardRoom AMPLE = new ShardRoom(Headroom.AMPLE, Debt.NONE);

    /** Level 2 has no debt in the answer, and says that there is one by a shortage that no memory can have. */
    private static final long PACED = Long.MIN_VALUE / 4;

    /** Its reader stops the tenant's links altogether, so a debt below this is left out. */
    private static final long PACED_FROM_MILLIS = 2_000;

    static ShardRoom read(ByteReader in) {
        Headroom room = Headroom.read(in);
        return room.forLinks() == PACED
                ? new ShardRoom(withRoomForLinks(room, Long.MAX_VALUE), new Debt(Long.MAX_VALUE))
                : new ShardRoom(room, in.hasMore() ? new Debt(in.varint()) : Debt.NONE);
    }

    ByteWriter writeTo(int level, ByteWriter out) {
        if (Feature.SHARD_GRANTS.isOnAt(level)) {
            return debt.isFelt() ? room.writeTo(out).varint(debt.millis()) : room.writeTo(out);
        }
        boolean isPaced = debt.millis() > PACED_FROM_MILLIS && room.forLinks() > 0;
        return (isPaced ? withRoomForLinks(room, PACED) : room).writeTo(out);
    }

    private static Headroom withRoomForLinks(Headroom room, long bytes) {
        return new Headroom(bytes, room.forCopies(), room.forRetractions(), room.forBlocks());
    }
}
