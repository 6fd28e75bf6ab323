package io.idgraph.graph.draft;

import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;

/** What a row of events works with, when they are not mere repeats. */
public record Decision(
        Home home,
        Slice slice,
        Workspace workspace,
        ProfileStore profiles,
        HolderNotes holders,
        Outcomes.Builder outcomes,
        Changes.Writer changes,
        Effects.Writer effects,
        Work work,
        Steps steps) {

    public static Decision over(
            Home home,
            Slice slice,
            Work work,
            DraftBuffers buffers,
            Outcomes.Builder outcomes,
            Changes.Writer changes,
            Effects.Writer effects) {
        ProfileStore profiles = new ProfileStore(home, slice, work, buffers);
        Workspace workspace = new Workspace(home, slice, profiles, buffers);
        var holders = new HolderNotes(home, profiles, work);
        return new Decision(
                home, slice, workspace, profiles, holders, outcomes, changes, effects, work, new Steps(work));
    }
}
