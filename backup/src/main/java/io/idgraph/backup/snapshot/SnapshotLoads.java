package io.idgraph.backup.snapshot;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.snapshot.SnapshotMessages.LoadHome;
import io.idgraph.backup.snapshot.SnapshotMessages.LoadRecords;
import io.idgraph.backup.snapshot.SnapshotMessages.ObjectLoad;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.epoch.ChunkSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.state.LoadedTenant;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.slice.ScanFilter;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.LookupCoverage;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The shards' side of a {@link SnapshotLoader}: a leader fetches one object, and commits its own share of it. */
public final class SnapshotLoads {
    private final LeaderContext context;
    private final Shards shards;
    private final Archives archives;
    private final ObjectBudget budget;

    private interface Commit {
        CompletableFuture<ByteWriter> of(Shard shard, ByteReader content);
    }

    public SnapshotLoads(LeaderContext context, Shards shards, Archives archives) {
        this.context = context;
        this.shards = shards;
        this.archives = archives;
        budget = new ObjectBudget(context.loop());
    }

    public void serve(Calls calls) {
        calls.serve(Method.LOAD_RECORDS, (_, in) -> {
            var request = LoadRecords.read(in);
            return Setbacks.carry(load(request.load(), (shard, content) -> commitRecords(shard, content, request)));
        });
        calls.serve(Method.LOAD_HOME, (_, in) -> {
            var request = LoadHome.read(in);
            return Setbacks.carry(load(request.load(), (shard, content) -> commitHome(shard, content, request)));
        });
    }

    private CompletableFuture<ByteWriter> load(ObjectLoad load, Commit commit) {
        int shard = shards.leader(load.shard()).id();
        TenantRef standIn = load.standIn();
        Archive archive = archives.open(load.url());
        SnapshotObject object = load.object();
        return budget.holding(object.aboutBytes(), () -> {
            requireRoom(shard, standIn);
            return archive.get(object.name()).thenCompose(content -> commit.of(shards.leader(shard), content));
        });
    }

    private void requireRoom(int shard, TenantRef standIn) {
        context.capacity().requireDiskFor(shard);
        if (context.capacity().roomForCopies(shard, standIn.id()) <= 0) {
            throw new ServiceException(
                    Failure.OVERLOADED,
                    "shard " + shard + " has no room for the rest of the tenant; "
                            + "add nodes, give them more memory or disk, or ask for more partitions");
        }
    }

    private CompletableFuture<ByteWriter> commitRecords(Shard shard, ByteReader content, LoadRecords request) {
        long epoch = request.epoch();
        Placement placement = request.placement();
        boolean keepsLookups = LoadedTenant.keepsLookupTable(placement);
        ByteWriter records = ScanFilter.keep(
                content,
                (table, key) -> placement.shardOfKey(key) == shard.id() && (keepsLookups || table != Table.LOOKUP));
        var writeSet = new ArrayDeque<>(List.of(LoadedTenant.writeSet(epoch, request.position(), records.reader())));
        return new ChunkSender(context, request.load().standIn(), shard.id(), Method.DELIVER_WRITE_SET, epoch)
                .send(writeSet::poll)
                .thenApply(_ -> new ByteWriter());
    }

    private void requireKnownRules(Shard shard, ByteReader firstObject) {
        int level = shards.settledLevelOf(shard);
        if (Editions.at(level) != Edition.CURRENT) {
            Editions.requireAt(level, editionIn(firstObject));
        }
    }

    static Edition editionIn(ByteReader firstObjectOfHome) {
        firstObjectOfHome.bool();
        return Home.editionOf(firstObjectOfHome.blob());
    }

    /** Replies with the index of the next chunk. */
    private CompletableFuture<ByteWriter> commitHome(Shard shard, ByteReader content, LoadHome request) {
        TenantRef standIn = request.load().standIn();
        int index = request.firstChunk();
        var loaded = new LoadedTenant(request.view(), request.continuity());
        List<CompletableFuture<?>> proposed = new ArrayList<>();
        List<Fragments.Fragment> fragments = new ArrayList<>();
        if (index == 0) {
            requireKnownRules(shard, content.fork());
            proposed.add(shard.propose(Command.of(Command.Kind.BEGIN_STAND_IN, standIn, new ByteWriter(0))));
            fragments.add(new Fragments.Fragment(loaded.ledgerOn(shard.id()), true));
        }
        while (content.hasMore()) {
            boolean endsArray = content.bool();
            fragments.add(new Fragments.Fragment(content.blob(), endsArray));
        }
        if (request.isLastObject()
                && !LoadedTenant.keepsLookupTable(loaded.view().placement())) {
            fragments.add(new Fragments.Fragment(Home.chunkOf(LookupCoverage.NONE), true));
        }
        for (int i = 0; i < fragments.size(); i++) {
            Fragments.Fragment fragment = fragments.get(i);
            Chunk.Ends ends = fragment.endsArray() ? Chunk.Ends.ARRAY : Chunk.Ends.NOTHING;
            boolean isLast = request.isLastObject() && i == fragments.size() - 1;
            var chunk = new Chunk(LoadedTenant.MOVE, 0, index++, isLast ? Chunk.Ends.TRANSFER : ends, fragment.bytes());
            proposed.add(shard.propose(Command.of(Command.Kind.ADOPT, standIn, chunk.writeTo(new ByteWriter()))));
        }
        ByteWriter reply = new ByteWriter().varint(index);
        return Futures.all(proposed).thenApply(_ -> reply);
    }
}
