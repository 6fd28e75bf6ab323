package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.ReadBarrier;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.node.Node;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stands for a node's lookup thread, which may read between any two of the loop's tasks, in the middle of a write too. */
final class LookupThread {
    private final TenantPlan tenant;
    private final LookupBatch batch;
    private @Nullable Resolution last;

    /** One in four lists its members by a filter that lets all through, so that the checker can judge them. */
    LookupThread(TenantPlan tenant, List<Identifier> identifiers, long call) {
        this.tenant = tenant;
        batch = new LookupBatch()
                .fill(identifiers)
                .listing(MemberFilter.of(false, null, call % 4 == 0 ? Long.MAX_VALUE : 0));
    }

    /** For a default lookup. It gives null if that would have to ask the loop. */
    CompletableFuture<@Nullable Resolution> answerAfterBarrier(IdentityService service, TenantEntry entry) {
        var barrier = new ReadBarrier();
        LocalReader reader = service.localReader(entry, tenant.spelling().code());
        ReadBarrier.Ticket ticket = reader == null ? null : reader.join(barrier, batch);
        if (ticket == null) {
            return CompletableFuture.completedFuture(null);
        }
        var answer = new CompletableFuture<@Nullable Resolution>();
        barrier.begin(() -> {
            LocalReader proven = ticket.proven();
            boolean isAnswered = proven != null && proven.lookUp(batch, 0) == LocalOutcome.ANSWERED;
            answer.complete(isAnswered ? batch.toResolution() : null);
        });
        return answer;
    }

    /** Empty if the tables give no answer, or the same as before. */
    Optional<Resolution> nextAnswer(Node node) {
        TenantEntry entry = node.administration().cachedTenant(tenant.name());
        LocalReader reader = entry == null
                ? null
                : node.service().localReader(entry, tenant.spelling().code());
        if (reader == null || reader.lookUp(batch, 0) != LocalOutcome.ANSWERED) {
            return Optional.empty();
        }
        Resolution before = last;
        last = batch.toResolution();
        return last.equals(before) ? Optional.empty() : Optional.of(last);
    }
}
