package io.idgraph.backup.snapshot;

import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.Fence;
import io.idgraph.backup.snapshot.SnapshotMessages.PinSnapshot;
import io.idgraph.backup.snapshot.SnapshotMessages.UploadSnapshot;
import io.idgraph.cluster.admission.ReadMeter;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.home.Sequencers;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.slice.Slice;
import io.idgraph.platform.Loop;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The shards' side of taking a snapshot. In one pause of the tenant's writes, its home has a scan opened on itself and on
 * each slice. Each node then uploads its own, for as long as somebody keeps asking how that is going.
 */
public final class SnapshotUploads {
    private static final long POLL_MILLIS = 1_000;
    private static final long UNASKED_MILLIS_MAX = 15_000;
    private static final int CHUNKS_PER_OBJECT = 2;

    private final LeaderContext context;
    private final Shards shards;
    private final Sequencers sequencers;
    private final Archives archives;
    private final Upload.Shared shared;
    private final String self;
    private final Map<Long, Pinned> pinned = new HashMap<>();

    private record Pinned(Upload upload, Loop.Timer expiry) {}

    /** Where one part waits to be uploaded. */
    record Pin(String node, long id) {
        static Pin read(ByteReader in) {
            return new Pin(in.string(), in.i64());
        }

        void writeTo(ByteWriter out) {
            out.string(node).i64(id);
        }
    }

    public SnapshotUploads(
            LeaderContext context, Shards shards, Sequencers sequencers, Archives archives, String self) {
        this.context = context;
        this.shards = shards;
        this.sequencers = sequencers;
        this.archives = archives;
        Loop loop = context.loop();
        int objectBytes = CHUNKS_PER_OBJECT * context.settings().chunkBytes();
        shared = new Upload.Shared(loop, new ObjectBudget(loop), new ReadMeter(loop), objectBytes);
        this.self = self;
    }

    public void serve(Calls calls) {
        calls.serve(Method.OPEN_SNAPSHOT, (_, in) -> open(Address.read(in)));
        calls.serve(Method.PIN_SNAPSHOT, (_, in) -> {
            var request = PinSnapshot.read(in);
            return context.questions()
                    .sliceAtExactly(request.address(), request.epoch(), request.position())
                    .thenApply(tenant -> new ByteWriter().add(pinSlice(tenant)::writeTo));
        });
        calls.serve(Method.UPLOAD_SNAPSHOT, (_, in) -> {
            var request = UploadSnapshot.read(in);
            return Setbacks.carry(poll(request));
        });
    }

    /** Replies with the head, the home's pin and the slices'. */
    private CompletableFuture<ByteWriter> open(Address address) {
        Shard shard = shards.leader(address.shard());
        return shard.latest(address.tenant()).thenCompose(tenant -> {
            tenant.ownership().require();
            return sequencers
                    .of(shard, tenant)
                    .readExclusively(_ -> tenant.untilCaughtUp().thenCompose(_ -> pinAll(address, tenant)));
        });
    }

    private CompletableFuture<ByteWriter> pinAll(Address address, TenantReplica tenant) {
        // Only a new leader's entries could be running now, and the log is archived by whole batches.
        if (tenant.hasWork() || tenant.whySetAside() != null) {
            throw new ServiceException(Failure.UNAVAILABLE, "the tenant's home has a new leader");
        }
        HomeReplica home = tenant.ownership().require();
        var reply = new ByteWriter().add(SnapshotHead.of(home)::writeTo).add(pinHome(home)::writeTo);
        List<CompletableFuture<Pin>> pins = new ArrayList<>();
        for (int shard : home.view().placement().shards()) {
            var slice = new Address(shard, address.tenant());
            var request = new PinSnapshot(
                    slice, home.view().epochOf(shard), home.rules().position());
            pins.add(
                    shard == address.shard()
                            ? CompletableFuture.completedFuture(pinSlice(tenant))
                            : context.groups()
                                    .toLeader(shard, Method.PIN_SNAPSHOT, request.encode(), context.deadline())
                                    .thenApply(Pin::read));
        }
        return Futures.all(pins)
                .thenApply(_ -> reply.list(pins, (pin, out) -> pin.join().writeTo(out)));
    }

    /** A giant profile may be larger than an object. */
    private Pin pinHome(HomeReplica home) {
        Snapshot chunks = home.snapshotOfRules();
        var cutter = new Fragments.Cutter(chunks::next, context.settings().chunkBytes());
        Fragments.Source fragments = () -> {
            Fragments.Fragment fragment = cutter.next();
            return fragment == null
                    ? null
                    : new ByteWriter()
                            .bool(fragment.endsArray())
                            .blob(fragment.bytes())
                            .toBytes();
        };
        return pin(Snapshots.of(fragments, chunks::close), home.rules().bytes());
    }

    private Pin pinSlice(TenantReplica tenant) {
        Slice records = tenant.slice().records();
        Snapshot scan = Snapshots.of(records.scan());
        Runnable release = tenant.slice().hold();
        return pin(
                Snapshots.of(scan::next, () -> {
                    scan.close();
                    release.run();
                }),
                records.bytes());
    }

    private Pin pin(Snapshot scan, long memoryBytes) {
        long id = context.loop().random().nextLong();
        keep(id, new Upload(shared, id, scan, memoryBytes));
        return new Pin(self, id);
    }

    private void keep(long id, Upload upload) {
        Loop.Timer expiry = context.loop().schedule(UNASKED_MILLIS_MAX, () -> {
            pinned.remove(id);
            upload.abandon();
        });
        Pinned before = pinned.put(id, new Pinned(upload, expiry));
        if (before != null) {
            before.expiry().cancel();
        }
    }

    /** Only a snapshot that the present control leader is taking holds back the archive's purges. */
    private CompletableFuture<?> confirm(SnapshotId snapshot) {
        return context.groups()
                .toLeader(
                        ShardEntry.CONTROL_GROUP,
                        Method.CONFIRM_SNAPSHOT,
                        new ByteWriter().add(snapshot::writeTo),
                        context.deadline())
                .thenAccept(isWanted -> {
                    if (!isWanted.bool()) {
                        throw new ServiceException(
                                Failure.GONE, "the snapshot was given up, since the control leader changed");
                    }
                });
    }

    /** Replies with the part once it is stored, or in a while with nothing. */
    private CompletableFuture<ByteWriter> poll(UploadSnapshot request) {
        long id = request.pin();
        SnapshotId snapshot = request.snapshot();
        Pinned found = pinned.get(id);
        if (found == null) {
            throw Upload.interrupted();
        }
        if (context.directory().deletions().coversLineage(snapshot.lineage())) {
            found.upload().abandon();
        }
        keep(id, found.upload());
        var answer = new CompletableFuture<Optional<SnapshotPart>>();
        Fence fence = request.isFenced() ? new Fence(true, () -> confirm(snapshot)) : Fence.NONE;
        Futures.forward(
                found.upload()
                        .into(archives.open(request.url()), snapshot, fence)
                        .thenApply(Optional::of),
                answer);
        context.loop().schedule(POLL_MILLIS, () -> answer.complete(Optional.empty()));
        return answer.thenApply(part -> new ByteWriter().optional(part.orElse(null), SnapshotPart::writeTo));
    }
}
