package io.idgraph.cluster.epoch;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Overlap;
import io.idgraph.cluster.state.ReplayedEpoch;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.epoch.EpochPlan;
import io.idgraph.graph.epoch.EpochPlanner;
import io.idgraph.graph.epoch.ErasurePlanner;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.EventWeight;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The epochs that overlap with no other. Every epoch before must have been delivered, and each ends when it is. */
public record LoneEpochs(LeaderContext context, Shard shard, TenantRef tenant, EpochSender sender) {
    /** Moves the first part of a range to another shard. */
    public CompletableFuture<Void> move(HomeReplica home, View view, RangeMove move) {
        var planner = EpochPlanner.move(move, context.settings().chunkBytes() / 2);
        return run(home, view, planner, EpochHeader.after(view).moving(move.from(), move.to()));
    }

    /** Gives the next profiles their lookup entries. */
    public CompletableFuture<Void> fillLookupTable(HomeReplica home) {
        var planner = EpochPlanner.fillLookupTable(
                home.view().placement(),
                home.rules().lookupCoverage(),
                context.settings().copiedProfileSizeMax(),
                context.settings().chunkBytes() / 2);
        return run(home, home.view(), planner, EpochHeader.after(home.view()));
    }

    /** Runs the first events of these records of another tenant's log, which must begin with the next event. */
    public CompletableFuture<Void> replay(HomeReplica home, View view, List<HistoryRecord> records) {
        return replay(home, view, records, context.settings().epochEventsMax());
    }

    private CompletableFuture<Void> replay(HomeReplica home, View view, List<HistoryRecord> records, int eventsMax) {
        List<HistoryRecord> taken = firstEpochOf(records, eventsMax);
        List<EventBatch> batches = taken.stream()
                .map(record -> Objects.requireNonNull(LogEntry.eventsOf(record)))
                .toList();
        var drafting = new Drafting(context);
        var draft = batches.stream().anyMatch(EventBatch::hasErasures)
                ? drafting.draft(
                        tenant, view, new ErasurePlanner(home.rules(), view.placement(), batches, Integer.MAX_VALUE))
                : drafting.draft(shard.id(), tenant, view, batches, false, view.epoch());
        return draft.thenCompose(found -> {
            int events = taken.stream().mapToInt(HistoryRecord::weight).sum();
            if (found.isEmpty() && events == 1) {
                throw new ServiceException(
                        Failure.TOO_LARGE,
                        "the event after position " + view.position() + " needs the tenant on one shard");
            }
            if (found.isEmpty()) {
                return replay(home, view, records, Math.max(1, events / 4));
            }
            HistoryRecord first = taken.getFirst();
            var replayed = new ReplayedEpoch(
                    first.before(),
                    LogEntry.endOfIdGap(first),
                    taken.stream().map(HistoryRecord::link).toList());
            var overlap = new Overlap(0, view.epoch(), found.get().footprint());
            ByteWriter body = EpochHeader.after(view).writeTo(replayed.writeTo(new ByteWriter()));
            body.add(found.get().plan()::writeTo).add(overlap::writeTo);
            return commit(home, Command.of(Command.Kind.REPLAY_EPOCH, tenant, body));
        });
    }

    /** It ends before a policy, a leap or a gap in the IDs, since those come between epochs. */
    private static List<HistoryRecord> firstEpochOf(List<HistoryRecord> records, int eventsMax) {
        List<HistoryRecord> taken = new ArrayList<>();
        long through = records.getFirst().before();
        long last = through + eventsMax;
        long weight = 0;
        long bytes = 0;
        for (HistoryRecord record : records) {
            EventBatch batch = LogEntry.eventsOf(record);
            boolean hasGap = record.before() != through || LogEntry.endOfIdGap(record) != ProfileIds.NONE;
            if (batch == null || (hasGap && !taken.isEmpty()) || bytes >= Epochs.BYTES_MAX) {
                break;
            }
            for (EventCursor event = batch.cursor(); through < last && weight < Epochs.WEIGHT_MAX && event.next(); ) {
                weight += EventWeight.of(event);
                through++;
            }
            if (through == record.before()) {
                break;
            }
            taken.add(LogEntry.part(record, record.before(), through));
            bytes += batch.byteSize();
        }
        return taken;
    }

    private CompletableFuture<Void> run(
            HomeReplica home, View view, ScatterGather<EpochPlan> planner, EpochHeader header) {
        var asker = context.questions().forPlanner(tenant.id(), view, context.deadline());
        return InquiryRunner.run(planner, asker).thenCompose(plan -> {
            var body = header.writeTo(new ByteWriter()).add(plan::writeTo);
            return commit(home, Command.of(Command.Kind.EPOCH, tenant, body));
        });
    }

    private CompletableFuture<Void> commit(HomeReplica home, Command epoch) {
        return shard.propose(epoch).thenCompose(_ -> sender.deliver(home));
    }
}
