package io.idgraph.server.intake;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.TenantEntry;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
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
        IntList partOfPacked) {}
