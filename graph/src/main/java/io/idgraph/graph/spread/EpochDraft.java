package io.idgraph.graph.spread;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the slices said about an epoch's events. Other epochs may have run since. */
public final class EpochDraft {
    final Keys keys;
    final EpochPlan plan;
    /** The profile of each settled repeat, as varints. */
    final byte[] settledHandles;

    private @Nullable Footprint footprint;

    EpochDraft(Keys keys, EpochPlan plan, byte[] settledHandles) {
        this.keys = keys;
        this.plan = plan;
        this.settledHandles = settledHandles;
    }

    /**
     * The plan for the state after these epochs, which come oldest first. They must be all that a slice may have lacked
     * when it answered. Null if the read set is over the limit, which a single event never is.
     */
    public @Nullable EpochPlan finish(List<Written> since, int mostReadSetBytes) {
        EpochPlan finished = since.isEmpty() ? plan : new CatchUp(this, since).run();
        return finished.fits(mostReadSetBytes) ? finished : null;
    }

    /** After {@link #finish}, it is that of the finished plan. An epoch that has the tenant to itself needs none. */
    public Footprint footprint() {
        if (footprint == null) {
            footprint = Footprint.of(keys, plan);
        }
        return footprint;
    }

    /** Leaves out the batches, which whoever asked for the draft has already. */
    public void writeTo(ByteWriter out) {
        out.reserve(
                plan.findingsByteSize() + settledHandles.length + footprint().byteSize() + Long.BYTES);
        plan.writeFindings(out);
        footprint().writeTo(out.blob(settledHandles));
    }

    public static EpochDraft read(ByteReader in, Keys keys, List<EventBatch> batches) {
        EpochDraft draft = new EpochDraft(keys, EpochPlan.readFindings(in, batches), in.blob());
        draft.footprint = Footprint.read(in);
        return draft;
    }
}
