package io.idgraph.graph.query;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commonest read, straight from a whole tenant's tables: {@link ReadPlanner#resolve} without members. Nothing can
 * change meanwhile, so it needs no rounds and no proofs.
 */
public final class WholeResolution {
    private WholeResolution() {}

    public static Resolution resolve(Home home, Slice slice, ProfileIds ids, List<Identifier> identifiers) {
        List<@Nullable ProfileView> profiles = new ArrayList<>(identifiers.size());
        ProfileReader reader = new ProfileReader();
        long[] keys = new long[Math.min(Slice.TOUCH_KEYS, identifiers.size())];
        for (int first = 0; first < identifiers.size(); first += keys.length) {
            int count = Math.min(keys.length, identifiers.size() - first);
            for (int i = 0; i < count; i++) {
                keys[i] = slice.keys().identifier(identifiers.get(first + i).packed());
            }
            if (count > 1) {
                slice.touch(keys, count);
            }
            for (int i = 0; i < count; i++) {
                boolean found = reader.lookFor(identifiers.get(first + i).packed(), keys[i], slice, home.giants());
                profiles.add(found ? reader.view(ids) : null);
            }
        }
        return new Resolution(home.position(), profiles);
    }
}
