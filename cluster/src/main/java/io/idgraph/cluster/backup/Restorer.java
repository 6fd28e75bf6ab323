package io.idgraph.cluster.backup;

import io.idgraph.cluster.epoch.ChunkSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Leap;
import io.idgraph.cluster.state.Restored;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.EndedTenants;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.slice.ScanSplitter;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes a tenant of a backup, a frame at a time. The frames fill a <em>stand-in</em>, which no client can reach and
 * which takes the name only at the last frame. Its home arrives as a moving home does, and its records as write sets,
 * so a frame that is sent twice counts once and one that is missing stops the next.
 */
public record Restorer(LeaderContext context) {
    /** The serial of the home's arrival. */
    private static final long FIRST_MOVE = 1;

    /** Gives the ticket for the other frames. An unfinished restore under this name ends. */
    public CompletableFuture<String> begin(String name, ByteReader start, @Nullable Integer partitions, long deadline) {
        var head = BackupHead.read(start);
        Directory directory = context.directory();
        int policyPartitions = Objects.requireNonNullElse(partitions, head.partitions());
        directory.requireRoomFor(name, policyPartitions);
        int shards =
                Math.max(policyPartitions, partitions == null ? Math.min(head.shards(), directory.partitionsMax()) : 1);
        // The source may live on, in any cluster, and be level with the clock or ahead of it.
        long pastSource = head.position() + EndedTenants.POSITIONS_BETWEEN_RESTORES;
        long past = Leap.past(Math.max(pastSource, directory.positionPast(name)), directory.nowMillis())
                .position();

        return directory.beginRestore(name, head.seed(), shards, past, deadline).thenCompose(standIn -> {
            if (standIn.wantedShards().size() < shards) {
                throw new ServiceException(Failure.UNAVAILABLE, "the cluster is still making shards for the tenant");
            }
            var ticket = new RestoreTicket(
                    standIn.id(),
                    context.loop().random().nextLong(),
                    head.id(),
                    head.position(),
                    policyPartitions,
                    standIn.wantedShards());
            byte[] ledger = HomeReplica.emptyLedger(standIn.home());
            return sendToHome(standIn, ticket, 0, Chunk.Ends.ARRAY, ledger, deadline)
                    .thenApply(_ -> ticket.text())
                    .exceptionallyCompose(Restorer::explainDrop);
        });
    }

    /** Completes with whether that was the last frame, so that the tenant now has its name. */
    public CompletableFuture<Boolean> take(String name, String ticketText, ByteReader bytes, long deadline) {
        var ticket = RestoreTicket.parse(ticketText);
        var frame = BackupFrame.read(bytes);
        if (frame.backup() != ticket.backup() || frame.number() < 1) {
            throw BackupFrame.damaged("it has a frame of another backup");
        }
        return context.directory().restoring(name, ticket.tenant(), deadline).thenCompose(standIn -> {
            if (!standIn.isStandIn()) {
                return CompletableFuture.completedFuture(true);
            }
            ByteReader content = frame.content();
            CompletableFuture<?> taken = switch (frame.kind()) {
                case HEAD -> throw BackupFrame.damaged("it has a second head");
                case HOME ->
                    sendToHome(
                            standIn,
                            ticket,
                            frame.number(),
                            content.bool() ? Chunk.Ends.ARRAY : Chunk.Ends.NOTHING,
                            content.raw(content.remaining()),
                            deadline);
                case RECORDS -> sendToSlices(standIn, ticket, frame.number(), content);
                case END -> finish(name, standIn, ticket, content, deadline);
            };
            return within(deadline, taken.thenApply(_ -> frame.kind() == BackupFrame.Kind.END))
                    .exceptionallyCompose(Restorer::explainDrop);
        });
    }

    /** Frees an unfinished restore under this name: the ticket's, or without one whichever there is. */
    public CompletableFuture<Void> abandon(String name, @Nullable String ticket, long deadline) {
        return context.directory()
                .abandonRestore(
                        name, ticket == null ? 0 : RestoreTicket.parse(ticket).tenant(), deadline);
    }

    private CompletableFuture<?> sendToHome(
            TenantEntry standIn, RestoreTicket ticket, int index, Chunk.Ends ends, byte[] bytes, long deadline) {
        var chunk = new Chunk(FIRST_MOVE, ticket.attempt(), index, ends, bytes);
        return context.groups()
                .toLeader(standIn.home(), Method.RESTORE_HOME, chunk.writeTo(request(standIn)), deadline);
    }

    /** Every slice gets every frame, if only as an empty write set, so that each can tell when one is missing. */
    private CompletableFuture<?> sendToSlices(
            TenantEntry standIn, RestoreTicket ticket, int number, ByteReader records) {
        Placement placement = Placement.even(ticket.shards());
        List<ByteWriter> parts = ScanSplitter.split(records, placement.shards().size(), placement::shardIndexOfKey);
        List<CompletableFuture<ByteReader>> sent = new ArrayList<>();
        for (int i = 0; i < parts.size(); i++) {
            var writeSet = new ArrayDeque<>(List.of(SliceReplica.restoredWriteSet(
                    ticket.position(), number, parts.get(i).reader())));
            sent.add(new ChunkSender(context, refOf(standIn), placement.shards().get(i), Method.RESTORE_SLICE, number)
                    .send(writeSet::poll));
        }
        return Futures.all(sent);
    }

    private CompletableFuture<?> finish(
            String name, TenantEntry standIn, RestoreTicket ticket, ByteReader end, long deadline) {
        var homeEnd = new Chunk(FIRST_MOVE, ticket.attempt(), end.i32() + 1, Chunk.Ends.TRANSFER, new byte[0]);
        int lastEpoch = end.i32() + 1;
        var restored = new Restored(
                homeEnd,
                Placement.even(ticket.shards()),
                lastEpoch,
                context.directory().positionPast(name),
                ticket.partitions(),
                new Origin(Origin.CLUSTER_ADMIN, context.loop().wallMillis()));
        return sendToSlices(standIn, ticket, lastEpoch, new ByteReader(new byte[0]))
                .thenCompose(_ -> context.groups()
                        .toLeader(
                                standIn.home(),
                                Method.FINISH_RESTORE,
                                request(standIn).add(restored::writeTo),
                                deadline))
                .thenCompose(_ -> context.directory().finishRestore(standIn, deadline));
    }

    /** Each chunk of a write set has a time limit of its own. The frame may be sent again while they go on. */
    private <T> CompletableFuture<T> within(long deadline, CompletableFuture<T> work) {
        var result = new CompletableFuture<T>();
        Loop.Timer timeout = context.loop()
                .schedule(
                        Math.max(0, deadline - context.loop().millis()),
                        () -> result.completeExceptionally(new ServiceException(
                                Failure.UNAVAILABLE, "the tenant's shards did not take the frame in time")));
        Futures.forward(work.whenComplete((_, _) -> timeout.cancel()), result);
        return result;
    }

    /** The shards may hear of its end before this node does. */
    private static <T> CompletableFuture<T> explainDrop(Throwable thrown) {
        return ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT
                ? ServiceException.failed(Failure.CONFLICT, "the restore has been abandoned")
                : CompletableFuture.failedFuture(thrown);
    }

    private static ByteWriter request(TenantEntry standIn) {
        return refOf(standIn).writeTo(new ByteWriter().varint(standIn.home()));
    }

    private static TenantRef refOf(TenantEntry standIn) {
        return new TenantRef(standIn.id(), standIn.seed());
    }
}
