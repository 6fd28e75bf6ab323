package io.idgraph.cluster.backup;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.MalformedException;
import java.util.Base64;
import java.util.List;

/**
 * All that a gateway needs to carry on a restore, so that any node can take the next frame. The client keeps it.
 *
 * @param tenant the stand-in that is being filled
 * @param attempt tells this restore from another that was given the same stand-in
 * @param partitions for the tenant's policy
 * @param shards where the records go. The directory's wish may change meanwhile
 */
record RestoreTicket(int tenant, long attempt, long backup, long position, int partitions, List<Integer> shards) {
    static RestoreTicket parse(String text) {
        try {
            var in = new ByteReader(Base64.getUrlDecoder().decode(text));
            var ticket = new RestoreTicket(
                    in.smallVarint(),
                    in.i64(),
                    in.i64(),
                    in.varint(),
                    in.smallVarint(),
                    in.list(ByteReader::smallVarint));
            // Written again, it has the same checksum only if it was read as it was first written.
            if (ticket.text().equals(text)) {
                return ticket;
            }
        } catch (IllegalArgumentException | MalformedException e) {
            // The message below covers this too.
        }
        throw new ServiceException(Failure.INVALID, "that is not the ticket of a restore");
    }

    String text() {
        var out = new ByteWriter()
                .varint(tenant)
                .i64(attempt)
                .i64(backup)
                .varint(position)
                .varint(partitions);
        out.list(shards, (shard, item) -> item.varint(shard));
        out.i32(Checksum.of(out.array(), 0, out.size()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }
}
