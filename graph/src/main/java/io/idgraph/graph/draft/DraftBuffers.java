package io.idgraph.graph.draft;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The working memory for events that are not repeats. No result depends on what an earlier event left here. */
public final class DraftBuffers {
    final End[] ends = new End[Event.IDENTIFIERS_MAX];
    final List<ProfileDraft> drafts = new ArrayList<>();
    final ProfileReader reader = new ProfileReader();
    final ByteWriter record = new ByteWriter(256);
    final LongArrayList candidates = new LongArrayList();
    final long[] indexKeys = new long[Slice.TOUCH_KEYS];

    public DraftBuffers() {
        Arrays.setAll(ends, _ -> new End());
    }

    /** Lets go of the batch and of large profiles. */
    public void release() {
        for (int i = 0; i < ends.length && ends[i].length > 0; i++) {
            ends[i].clear();
        }
        for (int i = 0; i < drafts.size(); i++) {
            drafts.get(i).close();
        }
    }
}
