package io.idgraph.graph.rules;

import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Floor;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Fingerprint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which of the current event's identifiers count, given the tenant's horizons and what it has erased. */
final class Floors {
    private final Home home;
    private final Slice slice;
    private final Workspace workspace;
    private final Outcomes.Builder outcomes;
    private final Effects.Writer effects;

    Floors(Home home, Slice slice, Workspace workspace, Buffers buffers) {
        this.home = home;
        this.slice = slice;
        this.workspace = workspace;
        outcomes = buffers.outcomes;
        effects = buffers.effects;
    }

    /**
     * Takes out of the workspace the identifiers of a link or release that do not count, and raises the floors of
     * suppressed ones. If none is left, it gives the event its outcome and returns false.
     */
    boolean admit(long ts) {
        if (ts >= home.horizons().highest() && !home.removals().hasFloors()) {
            return true;
        }
        // Sets of identifiers, each with the bit of its place in the event.
        int all = (1 << workspace.endCount()) - 1;
        int personal = 0;
        int expired = 0;
        int floored = 0;
        int buried = 0;
        int suppressed = 0;
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            Floor floor = of(end);
            personal |= end.kind.isPersonal() ? end.bit() : 0;
            expired |= home.horizons().areAbove(ts, end.array, end.offset) ? end.bit() : 0;
            if (floor != null) {
                floored |= end.bit();
                buried |= ts <= floor.ts() ? end.bit() : 0;
                suppressed |= floor.suppressed() ? end.bit() : 0;
            }
        }
        int fresh = (buried & personal) != 0 ? 0 : all & ~buried & ~expired;
        boolean suppressesPerson = (fresh & suppressed & personal) != 0;
        int counted = suppressesPerson ? 0 : fresh & ~suppressed;
        if (floored != 0) {
            update(ts, fresh & suppressed & (suppressesPerson ? personal : all), floored, counted);
        }
        outcomes.noteLeftOut(expired, floored & ~counted);
        workspace.keepOnly(counted);
        if (counted == 0) {
            outcomes.add(expired == all ? Status.EXPIRED : Status.ERASED);
        }
        return counted != 0;
    }

    /** For any other event: keeps the values of erased identifiers that have not come back out of the log. */
    void hideErased() {
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            if (!end.exists() && of(end) != null) {
                effects.hidden(home.position(), end.placeInEvent);
                end.isErased = true;
            }
        }
    }

    void unsuppress() {
        for (int i = 0; i < workspace.endCount(); i++) {
            Floor floor = of(workspace.end(i));
            if (floor != null && floor.suppressed()) {
                put(workspace.end(i), new Floor(floor.ts(), false));
            }
        }
        outcomes.add(Status.APPLIED);
    }

    @Nullable
    Floor of(End end) {
        if (!home.removals().hasFloors() || !slice.contains(Table.FLOORS, end.key)) {
            return null;
        }
        Fingerprint name = end.fingerprint(slice.keys());
        byte[] value = slice.entry(Table.FLOORS, end.key, name.toBytes());
        Floor floor = value == null ? null : Floor.of(value);
        return floor == null || floor.hasLapsed(home.horizons(), name.type()) ? null : floor;
    }

    void put(End end, Floor floor) {
        home.removals().noteFloor();
        slice.setEntry(Table.FLOORS, end.key, end.fingerprint(slice.keys()).toBytes(), floor.toBytes());
    }

    private void update(long ts, int rising, int floored, int counted) {
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            if ((rising & end.bit()) != 0) {
                put(end, new Floor(ts, true));
            }
            if ((floored & counted & end.bit()) != 0) {
                home.refuseRepeatsBelow(Objects.requireNonNull(of(end)).ts() + 1, slice);
            } else if ((floored & end.bit()) != 0) {
                effects.hidden(home.position(), end.placeInEvent);
            }
        }
    }
}
