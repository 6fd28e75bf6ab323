package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads an entry of a shard's log, and hands each command to the part of the shard that it is for. */
record EntryRunner(Shard shard, MixedBatchRunner mixedBatches, ShardLosses losses, ShardLevel level) {
    Proposer.Accepted run(byte[] entry) {
        long freshAt = shard.logFreshAt();
        List<CompletableFuture<?>> results = new ArrayList<>();
        var in = new ByteReader(entry);
        int version = in.requireVersion("an entry of a shard's log", Command.FORMAT_VERSION);
        while (in.hasMore()) {
            runNext(in, version, freshAt, results);
        }
        return new Proposer.Accepted(results);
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
