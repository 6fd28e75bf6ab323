package io.idgraph.backup.logarchive;

import io.idgraph.backup.archive.Archives;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Keeps the archive up with the logs of the shards that this node leads. No write waits for it. */
public final class LogArchiver {
    /** With an election and an upload, that is still within the 15 seconds that a destroyed cluster may lose. */
    private static final long PERIOD_MILLIS = 5_000;

    private static final long TICK_MILLIS = 500;
    private static final long UNDER_WAY = Long.MAX_VALUE;
    private static final long RETRY_MILLIS = 1_000;
    private static final long BEHIND_MILLIS = 30_000;
    /** Bounds the heap that objects take while the store hangs. */
    static final int UPLOADS_MAX = 8;

    private final LeaderContext context;
    private final Shards shards;
    private final Archives archives;
    /** By shard, for those led here. */
    private final SortedMap<Integer, Turn> turns = new TreeMap<>();

    private int uploads;

    private record HurryArchive(Address address, long cluster) {
        static HurryArchive read(ByteReader in) {
            return new HurryArchive(Address.read(in), in.i64());
        }

        ByteWriter encode() {
            return new ByteWriter().add(address::writeTo).i64(cluster);
        }
    }

    public LogArchiver(LeaderContext context, Shards shards, Archives archives) {
        this.context = context;
        this.shards = shards;
        this.archives = archives;
    }

    public void start(Calls calls) {
        calls.serve(Method.HURRY_ARCHIVE, (_, in) -> {
            var request = HurryArchive.read(in);
            Address address = request.address();
            ArchiveMarks marks = shards.leader(address.shard()).histories().archived();
            long through = marks.cluster() == request.cluster()
                    ? marks.spanOf(address.tenant()).through()
                    : 0;
            Optional.ofNullable(turns.get(address.shard())).ifPresent(Turn::hurry);
            return CompletableFuture.completedFuture(new ByteWriter().varint(through));
        });
        context.loop().every(TICK_MILLIS, this::tick);
        context.loop().every(TICK_MILLIS, new StalledShards(context, shards, archives)::tick);
    }

    /** Asks a former home whether this folder of the archive has its part of the tenant's log, and hurries it. */
    public static CompletableFuture<Boolean> hasShipped(
            LeaderContext context, int tenant, FormerHome former, long cluster) {
        ByteWriter request = new HurryArchive(new Address(former.shard(), tenant), cluster).encode();
        return context.groups()
                .toLeader(former.shard(), Method.HURRY_ARCHIVE, request, context.deadline())
                .thenApply(reply -> reply.varint() >= former.throughPosition());
    }

    /** How much of each tenant's log this shard has put in the present archive. */
    public Collection<ArchiveMarks.Span> spansOf(Shard shard) {
        ArchiveMarks marks = shard.histories().archived();
        return marks.cluster() == wantedCluster() ? marks.spans() : List.of();
    }

    public List<Problem> problems() {
        long now = context.loop().millis();
        return turns.values().stream()
                .filter(turn -> now - turn.caughtUpAt >= BEHIND_MILLIS && wantedCluster() != ArchiveMarks.NO_ARCHIVE)
                .map(turn -> new Problem("backup_behind", turn.describe()))
                .toList();
    }

    private long wantedCluster() {
        return archives.setting().writes() ? archives.setting().cluster() : ArchiveMarks.NO_ARCHIVE;
    }

    private void tick() {
        turns.values().removeIf(turn -> !leads(turn.shard));
        for (Shard shard : shards.all()) {
            if (leads(shard)) {
                Turn turn = turns.computeIfAbsent(shard.id(), _ -> new Turn(shard));
                if (shard.histories().archived().cluster() != wantedCluster()) {
                    turn.hurry();
                }
            }
        }
        beginWhatIsDue();
    }

    private boolean leads(Shard shard) {
        return shard.equals(shards.replicaEvenIfInDoubt(shard.id()))
                && shard.group().isLeader();
    }

    private void beginWhatIsDue() {
        turns.values().stream()
                .filter(turn -> turn.dueAt <= context.loop().millis() && leads(turn.shard))
                .sorted(Comparator.comparingLong(turn -> turn.dueAt))
                .limit(UPLOADS_MAX - uploads)
                .toList()
                .forEach(Turn::take);
    }

    /** One shard, for as long as this node leads it. */
    private final class Turn {
        private final Shard shard;
        private final Arrivals arrivals = new Arrivals(context);
        private long dueAt = context.loop().millis();
        /** The archive has all that was committed by then. */
        private long caughtUpAt = dueAt;

        private long ledAtMillis = context.directory().lateMillis();

        Turn(Shard shard) {
            this.shard = shard;
        }

        void hurry() {
            dueAt = dueAt == UNDER_WAY ? dueAt : Math.min(dueAt, context.loop().millis());
        }

        void take() {
            long begunAt = context.loop().millis();
            long begunMillis = context.directory().lateMillis();
            dueAt = UNDER_WAY;
            uploads++;
            Futures.whenDone(Futures.attempt(this::ship), context.loop(), (hasMore, failure) -> {
                uploads--;
                ledAtMillis = failure == null ? begunMillis : ledAtMillis;
                if (failure != null) {
                    dueAt = context.loop().millis() + RETRY_MILLIS;
                } else if (hasMore) {
                    dueAt = context.loop().millis();
                } else {
                    dueAt = begunAt + (arrivals.takeWaiting() ? TICK_MILLIS : PERIOD_MILLIS);
                    caughtUpAt = begunAt;
                }
                beginWhatIsDue();
            });
        }

        /** The replicas hold the log for the archive only once the shard's marks name it. */
        private CompletableFuture<Boolean> ship() {
            if (shard.histories().archived().cluster() != wantedCluster()) {
                return shard.propose(new ArchiveMarks.Update(wantedCluster(), 0, false, List.of()))
                        .thenApply(_ -> true);
            }
            Archives.Destination destination = archives.destination();
            if (destination == null) {
                return CompletableFuture.completedFuture(false);
            }
            return shard.histories().archived().isCounted()
                    ? new Shipment(context, shard, destination, arrivals, ledAtMillis).send()
                    : countObjects(destination).thenApply(_ -> true);
        }

        private CompletableFuture<Void> countObjects(Archives.Destination destination) {
            return LogObjectName.list(destination.archive(), destination.cluster(), shard.id())
                    .thenCompose(names -> new ForgottenLog(context, shard, destination.archive())
                            .check(names)
                            .thenApply(_ -> LogObjectName.countOf(names)))
                    .thenCompose(objects ->
                            shard.propose(new ArchiveMarks.Update(destination.cluster(), objects, true, List.of())));
        }

        String describe() {
            ArchiveMarks marks = shard.histories().archived();
            boolean hasGap = shard.histories().log().droppedThrough().int2LongEntrySet().stream()
                    .anyMatch(dropped -> dropped.getLongValue()
                            > marks.spanOf(dropped.getIntKey()).through());
            return "the archive lacks over " + BEHIND_MILLIS / 1000 + " seconds of the log of shard " + shard.id()
                    + (hasGap
                            ? ", of which the shard could not keep all. Its tenants get new snapshots once the archive works"
                            : ", which keeps them until the archive works");
        }
    }
}
