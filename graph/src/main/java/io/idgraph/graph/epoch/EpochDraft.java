package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** What the slices said about an epoch's events. Other epochs may run before it does. */
public record EpochDraft(EpochPlan plan, Footprint footprint) {
    /**
     * The plan for the state after these epochs, which come oldest first. They must be all that a slice may have lacked
     * when it answered. The footprint becomes that plan's.
     */
    public EpochPlan finish(Keys keys, List<WriteSetIndex> since) {
        return since.isEmpty()
                ? plan
                : new CatchUp(keys, footprint, EpochPlan.profilesRead(List.of(plan)), since).run(plan);
    }

    /** Leaves out the batches, which whoever asked for the draft has already. */
    public void writeFindings(ByteWriter out) {
        out.reserve(plan.findingsByteSize() + footprint.byteSize());
        plan.writeFindings(out);
        footprint.writeTo(out);
    }

    public static EpochDraft readFindings(ByteReader in, List<EventBatch> batches) {
        return new EpochDraft(EpochPlan.readFindings(in, batches), Footprint.read(in));
    }
}
