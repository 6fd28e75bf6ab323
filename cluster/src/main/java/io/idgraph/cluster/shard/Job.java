package io.idgraph.cluster.shard;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A committed command in its tenant's {@link JobQueue}. It either ends or fails, once. */
abstract class Job {
    final Command command;
    final long logFreshAt;

    /** The one behind it in the queue. */
    @Nullable
    Job next;

    private @Nullable EventBatch events;

    Job(Command command, long logFreshAt) {
        this.command = command;
        this.logFreshAt = logFreshAt;
    }

    /** For a command of the kind {@code EVENTS}. */
    EventBatch events() {
        if (events == null) {
            events = EventBatch.of(command.body());
        }
        return events;
    }

    abstract void end(List<Outcomes> pieces);

    abstract void fail(ServiceException why);

    /** One that is no part of a mixed batch, and so has a future of its own. */
    static final class Single extends Job {
        final CompletableFuture<List<Outcomes>> result = new CompletableFuture<>();

        Single(Command command, long logFreshAt) {
            super(command, logFreshAt);
        }

        @Override
        void end(List<Outcomes> pieces) {
            result.complete(pieces);
        }

        @Override
        void fail(ServiceException why) {
            result.completeExceptionally(why);
        }
    }
}
