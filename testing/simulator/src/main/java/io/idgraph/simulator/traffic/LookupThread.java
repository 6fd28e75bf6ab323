package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.node.Node;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stands for a node's lookup thread, which may read between any two of the loop's tasks, in the middle of a write too. */
final class LookupThread {
    private final TenantPlan tenant;
    private final LookupBatch batch;
    private @Nullable Resolution last;

    LookupThread(TenantPlan tenant, List<Identifier> identifiers) {
        this.tenant = tenant;
        batch = new LookupBatch().fill(identifiers);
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
