package io.idgraph.cluster.shard;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Packs the commands of all a shard's tenants into few entries, so that many small writes cost one round. */
final class Proposer {
    private static final int ENTRIES_IN_FLIGHT_MAX = 2;
    private static final int ENTRY_BYTES_WANTED = 1 << 20;
    private static final int COMMAND_BYTES_MAX = Group.ENTRY_BYTES_MAX - ENTRY_BYTES_WANTED;

    private final Loop loop;
    private final Group group;
    private final Deque<Proposal> waiting = new ArrayDeque<>();
    private int entriesInFlight;
    private boolean flushScheduled;

    Proposer(Loop loop, Group group) {
        this.loop = loop;
        this.group = group;
    }

    CompletableFuture<List<Outcomes>> propose(Command command) {
        if (command.byteSize() > COMMAND_BYTES_MAX) {
            return ServiceException.failed(Failure.TOO_LARGE, "the write is too large for one entry of the log");
        }
        var proposal = new Proposal(command, new CompletableFuture<>());
        waiting.add(proposal);
        scheduleFlush();
        return proposal.result();
    }

    private void scheduleFlush() {
        if (!flushScheduled && !waiting.isEmpty() && entriesInFlight < ENTRIES_IN_FLIGHT_MAX) {
            flushScheduled = true;
            loop.execute(this::flush);
        }
    }

    private void flush() {
        flushScheduled = false;
        List<Proposal> proposals = new ArrayList<>();
        int bytes = 0;
        while (bytes < ENTRY_BYTES_WANTED && !waiting.isEmpty()) {
            proposals.add(waiting.removeFirst());
            bytes += proposals.getLast().command().byteSize();
        }
        var entry = new ByteWriter(1 + bytes).u8(Command.FORMAT_VERSION);
        proposals.forEach(proposal -> proposal.command().writeTo(entry));
        entriesInFlight++;
        group.propose(entry.array()).whenComplete((applied, thrown) -> {
            entriesInFlight--;
            scheduleFlush();
            for (int i = 0; i < proposals.size(); i++) {
                CompletableFuture<List<Outcomes>> result = proposals.get(i).result();
                if (thrown != null) {
                    result.completeExceptionally(thrown);
                } else {
                    Futures.forward(
                            ((Accepted) Objects.requireNonNull(applied))
                                    .results()
                                    .get(i),
                            result);
                }
            }
        });
        scheduleFlush();
    }

    /** What applying an entry gives: for each command, its result once it has run. */
    record Accepted(List<CompletableFuture<List<Outcomes>>> results) {}

    private record Proposal(Command command, CompletableFuture<List<Outcomes>> result) {}
}
