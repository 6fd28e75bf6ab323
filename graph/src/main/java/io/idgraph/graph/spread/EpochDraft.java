package io.idgraph.graph.spread;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the slices said about an epoch's events. Other epochs may have run since. */
public final class EpochDraft {
    private final EpochPlan plan;
    private final byte[] settledHandles;

    EpochDraft(EpochPlan plan, byte[] settledHandles) {
        this.plan = plan;
        this.settledHandles = settledHandles;
    }

    /**
     * The plan for the state after these epochs, which come oldest first. They must be all that a slice may have lacked
     * when it answered. Null if the read set is over the limit, which a single event never is.
     */
    public @Nullable EpochPlan finish(Keys keys, List<Written> since, int mostReadSetBytes) {
        EpochPlan finished = since.isEmpty() ? plan : new CatchUp(keys, this, since).run();
        return finished.fits(mostReadSetBytes) ? finished : null;
    }

    /** Leaves out the batches, which whoever asked for the draft has already. */
    public void writeTo(ByteWriter out) {
        out.reserve(plan.findingsByteSize() + settledHandles.length + Long.BYTES);
        plan.writeFindings(out.blob(settledHandles));
    }

    public static EpochDraft read(ByteReader in, List<EventBatch> batches) {
        byte[] settledHandles = in.blob();
        return new EpochDraft(EpochPlan.readFindings(in, batches), settledHandles);
    }

    EpochPlan plan() {
        return plan;
    }

    /** The profile of each settled repeat, as varints. */
    byte[] settledHandles() {
        return settledHandles;
    }
}
