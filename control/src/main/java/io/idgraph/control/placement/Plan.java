package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Problem;
import java.util.List;

/** The next steps towards a balanced cluster. Handovers are not recorded: one that is lost is planned again. */
public record Plan(
        List<Change> changes, List<LeaderTransfer> handovers, boolean tenantsMoving, List<Problem> problems) {
    /** Whether a later plan would find nothing either, until something changes. */
    public boolean isAtRest() {
        return changes.isEmpty() && handovers.isEmpty() && !tenantsMoving;
    }
}
