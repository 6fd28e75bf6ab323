package io.idgraph.graph.query;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.SharedRead.Result;
import java.util.List;

/**
 * {@link ReadPlanner#resolve} without members, straight from a whole tenant's tables. It runs on the thread that writes them, so
 * it can add the profiles on the heap to what a {@link LookupBatch} finds.
 */
public final class WholeResolution {
    private WholeResolution() {}

    public static Resolution resolve(Home home, Slice slice, ProfileIds ids, List<Identifier> identifiers) {
        LookupBatch batch = new LookupBatch().fill(identifiers);
        ProfileReader reader = new ProfileReader();
        long stamp = slice.stampProfiles();
        for (int place = 0; place < batch.count(); place++) {
            byte[] packed = identifiers.get(place).packed();
            if (batch.findInProfiles(place, slice, stamp, ids) == Result.ON_HEAP
                    && reader.lookFor(packed, slice.keys().identifier(packed), slice, home.giants())) {
                Profile profile = reader.unpack(new Profile(slice.keys()));
                batch.set(place, ids.scrambled(profile.id()), profile.version(), profile.size());
            }
        }
        batch.setAsOf(home.position());
        return batch.toResolution();
    }
}
