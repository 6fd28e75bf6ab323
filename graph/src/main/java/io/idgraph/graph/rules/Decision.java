package io.idgraph.graph.rules;

import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;

/** What the events of one call of {@link Rules#decide} work with, when they are not mere repeats. */
record Decision(
        Home home,
        Workspace workspace,
        ProfileStore profiles,
        PairStore pairs,
        Floors floors,
        Outcomes.Builder outcomes,
        Changes.Writer changes,
        Effects.Writer effects,
        Work work) {

    static Decision over(Home home, Slice slice, Work work, Buffers buffers) {
        ProfileStore profiles = new ProfileStore(home, slice, work, buffers);
        PairStore pairs = new PairStore(home, slice, profiles, work);
        Workspace workspace = new Workspace(home, slice, profiles, buffers);
        return new Decision(
                home,
                workspace,
                profiles,
                pairs,
                new Floors(home, slice, workspace, buffers),
                buffers.outcomes,
                buffers.changes,
                buffers.effects,
                work);
    }
}
