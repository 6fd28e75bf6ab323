package io.idgraph.server.intake;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request's valid events, ready to be sent. The arrays are by part, in the order in which the tenants first appear.
 *
 * @param writeOfPart null for a part that has no valid event, or is too large
 * @param partOfPacked for each valid event, in the request's order
 */
public record SortedParts(
        List<ShardWrite> writes,
        TenantEntry[] tenants,
        @Nullable ShardWrite[] writeOfPart,
        int[] placeInWrite,
        IntList partOfPacked) {
    /** Copies these parts into a new write, to which the arrays then lead. It is not added to {@code writes}. */
    public ShardWrite repack(int shard, int... parts) {
        List<EventBatch> batches = Arrays.stream(parts)
                .mapToObj(part -> Objects.requireNonNull(writeOfPart[part]).events(placeInWrite[part]))
                .toList();
        var write = new ShardWrite(shard, parts.length, EventBatch.byteSize(batches));
        for (int place = 0; place < parts.length; place++) {
            int part = parts[place];
            write.add(
                    tenants[part],
                    Objects.requireNonNull(writeOfPart[part]).spelling(placeInWrite[part]),
                    batches.get(place));
            writeOfPart[part] = write;
            placeInWrite[part] = place;
        }
        return write;
    }
}
