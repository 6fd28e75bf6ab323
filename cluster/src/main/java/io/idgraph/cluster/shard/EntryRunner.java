package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.shard.Commands.SetAside;
import io.idgraph.platform.InternalErrors;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads an entry of a shard's log, and hands each command to the part of the shard that it is for. */
record EntryRunner(Shard shard, MultiTenantBatchRunner mixedBatches, ShardLosses losses, ShardLevel level) {
    Proposer.Accepted run(byte[] entry) {
        long freshAt = shard.logFreshAt();
        List<CompletableFuture<?>> results = new ArrayList<>();
        var in = new ByteReader(entry);
        int version = in.requireVersion("an entry of a shard's log", Command.FORMAT_VERSION);
        try {
            while (in.hasMore()) {
                runNext(in, version, freshAt, results);
            }
        } catch (MalformedException unreadable) {
            InternalErrors.report(unreadable);
            setAllAside(freshAt);
        }
        return new Proposer.Accepted(results);
    }

    /** The entry may have been for any of them. Every replica has the same bytes, so stopping would stop three nodes. */
    private void setAllAside(long freshAt) {
        var order = new SetAside("shard " + shard.id() + " has logged an entry that cannot be read", null);
        shard.tenants().stream()
                .filter(tenant -> !tenant.isDropped())
                .toList()
                .forEach(tenant -> Futures.detach(shard.accept(order.commandFor(tenant.ref()), freshAt)));
    }

    private void runNext(ByteReader in, int version, long freshAt, List<CompletableFuture<?>> results) {
        if (in.skipIf(Command.MIXED_BATCH)) {
            results.addAll(mixedBatches.accept(in, version, freshAt));
        } else if (in.skipIf(Command.OPEN_SHARD)) {
            losses.open(in.i64(), in.i64());
            results.add(CompletableFuture.completedFuture(null));
        } else if (in.skipIf(Command.SET_LEVEL)) {
            level.reach(in.i32());
            results.add(CompletableFuture.completedFuture(null));
        } else if (in.skipIf(Command.END_DOUBT)) {
            losses.endDoubt();
            results.add(CompletableFuture.completedFuture(null));
        } else if (in.skipIf(Command.REWRITE)) {
            results.add(CompletableFuture.completedFuture(shard.countRewrite()));
        } else if (in.skipIf(Command.ARCHIVED)) {
            shard.histories().archived().apply(ArchiveMarks.Update.read(in));
            results.add(CompletableFuture.completedFuture(null));
        } else {
            results.add(shard.accept(Command.read(in), freshAt));
        }
    }
}
