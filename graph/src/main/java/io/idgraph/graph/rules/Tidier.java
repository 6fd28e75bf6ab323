package io.idgraph.graph.rules;

import io.idgraph.graph.slice.Owner;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Lapses;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.Tidying;
import io.idgraph.graph.state.Tidying.Chore;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.MalformedException;
import java.util.Arrays;

/**
 * Does the chores of a {@link Tidying}. From the slice it reads only each chore's own record, and the profiles that its
 * {@link Chore#identifierKeys} lead to.
 */
public final class Tidier {
    private final Home home;
    private final Slice slice;
    private final Decision decision;

    private Tidier(Home home, Slice slice, Decision decision) {
        this.home = home;
        this.slice = slice;
        this.decision = decision;
    }

    /** Returns the work done. Only between events. */
    public static long run(Home home, Slice slice, Tidying tidying) {
        Buffers buffers = Buffers.take();
        Work work = new Work();
        Tidier tidier = new Tidier(home, slice, Decision.over(home, slice, work, buffers));
        for (Chore chore : tidying.chores()) {
            tidier.doChore(chore);
            work.addFullEvent();
        }
        if (home.leftovers().tidied(tidying.sweep(), home.position())) {
            // Before the first expiry, since an epoch may be drafted while the one ahead of it raises a horizon.
            home.refuseRepeatsBelow(tidying.sweep().due(home.policy()).highest(), slice);
        }
        buffers.giveBack(0, true);
        return work.units();
    }

    private void doChore(Chore chore) {
        decision.profiles().beginEvent();
        byte[] name = chore.nameBytes();
        switch (chore.table()) {
            case PAIRS -> {
                tidyPair(name);
                home.leftovers()
                        .removeDeadPair(chore); // Even if it had no record, so that no step can repeat for ever.
            }
            case IDS -> listFormerId(slice.keys().idCounterOf(chore.key()), Owner.read(new ByteReader(name)));
            case OPS, FLOORS -> {
                byte[] value = slice.entry(chore.table(), chore.key(), name);
                if (value != null && Lapses.hasLapsed(chore.table(), name, value, home.horizons())) {
                    slice.setEntry(chore.table(), chore.key(), name, null);
                }
            }
            default -> throw new MalformedException("a chore is for a table that needs no tidying");
        }
    }

    /** Reading a pair's record is what brings it up to date. */
    private void tidyPair(byte[] name) {
        Workspace workspace = decision.workspace();
        workspace.load(PairRecord.endsOf(name));
        decision.pairs().read(workspace.end(0), workspace.end(1));
        for (int i = 0; i < workspace.draftCount(); i++) {
            decision.profiles().saveInPlace(workspace.draft(i));
        }
    }

    /** An ID that an earlier release merged away is known only to the ID table. */
    private void listFormerId(long id, Owner owner) {
        if (!owner.equals(slice.owner(id))) {
            return;
        }
        End end = decision.workspace().load(owner);
        if (!end.exists()) {
            decision.profiles().deleteId(id);
        } else if (end.profile().id() != id
                && Arrays.stream(end.profile().formerIds().of(end.member)).noneMatch(known -> known == id)) {
            decision.profiles().willChange(end.draft());
            end.profile().formerIds().add(end.member, id);
            decision.profiles().saveInPlace(end.draft());
        }
    }
}
