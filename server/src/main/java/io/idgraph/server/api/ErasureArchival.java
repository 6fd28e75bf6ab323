package io.idgraph.server.api;

import io.idgraph.cluster.api.BackupService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.server.intake.Submission;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds out whether a request's erasures are archived. Only a request of nothing else waits for that, so that no link does. */
record ErasureArchival(BackupService backups) {
    static boolean isAwaitedBy(EventResults.Part saved) {
        Submission events = saved.submission();
        return saved.outcomes() != null
                && events.decisions().size() == events.eventCount()
                && events.decisions().stream().allMatch(decision -> decision.op() == Op.ERASE);
    }

    /** Empty if there is no archive. */
    CompletableFuture<Optional<Boolean>> await(Call call, TenantEntry tenant, Outcomes outcomes) {
        long last = IntStream.range(0, outcomes.count())
                .mapToLong(outcomes::position)
                .max()
                .orElse(0);
        var limit = call.limit();
        return call.onLoop(() -> backups.areErasuresArchived(tenant, last, limit));
    }
}
