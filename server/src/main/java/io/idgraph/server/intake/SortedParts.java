package io.idgraph.server.intake;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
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
    /** The part that has most events to send, or -1 if none has any. */
    public int largest() {
        int largest = -1;
        int most = 0;
        for (int part = 0; part < tenants.length; part++) {
            int events = unendedEvents(part);
            largest = events > most ? part : largest;
            most = Math.max(most, events);
        }
        return largest;
    }

    public int unendedEvents(int part) {
        ShardWrite write = writeOfPart[part];
        return write == null || write.hasEnded(placeInWrite[part]) ? 0 : write.eventCount(placeInWrite[part]);
    }

    /** Whether every part that was to be sent has been refused as overloaded. */
    public boolean areAllOverloaded() {
        return IntStream.range(0, tenants.length).allMatch(part -> {
            ShardWrite write = writeOfPart[part];
            ServiceException error = write == null ? null : write.failure(placeInWrite[part]);
            return write == null || (error != null && error.failure() == Failure.OVERLOADED);
        });
    }

    public boolean areAllToBeSent() {
        return Arrays.stream(writeOfPart).allMatch(Objects::nonNull);
    }

    /** Leaves these parts out of their writes. Each is then in one of its own, which has failed already. */
    public SortedParts without(Map<Integer, ServiceException> refusals) {
        List<ShardWrite> all = new ArrayList<>(writes);
        Set<ShardWrite> spoilt = new LinkedHashSet<>();
        refusals.forEach((part, refusal) -> {
            spoilt.add(writeOfPart[part]);
            ShardWrite refused = repack(ShardWrite.NO_SHARD, part);
            refused.failed(0, refusal);
            refused.answered();
            refused.dropCall();
            all.add(refused);
        });
        all.removeAll(spoilt);
        for (ShardWrite write : spoilt) {
            int[] left = IntStream.range(0, tenants.length)
                    .filter(part -> write.equals(writeOfPart[part]))
                    .toArray();
            if (left.length > 0) {
                all.add(repack(write.shard(), left));
            }
        }
        return new SortedParts(all, tenants, writeOfPart, placeInWrite, partOfPacked);
    }

    /** Copies these parts into a new write, to which the arrays then lead. */
    private ShardWrite repack(int shard, int... parts) {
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
