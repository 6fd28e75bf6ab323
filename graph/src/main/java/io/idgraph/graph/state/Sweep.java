package io.idgraph.graph.state;

import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * One pass over a tenant's tables, in search of what is due to go.
 *
 * @param startedAt by the clocks of the home
 * @param owed what it must do besides expiring
 */
public record Sweep(long number, long startedAt, Owed owed, Stage stage, long nextKey) {
    static final Sweep NONE = new Sweep(0, 0, Owed.NOTHING, Stage.OVER, 0);

    /** Giants come first, since what falls off them lands among the other profiles. The ordinals are stored. */
    public enum Stage {
        GIANTS(Table.PROFILES),
        PROFILES(Table.PROFILES),
        IDS(Table.IDS),
        PAIRS(Table.PAIRS),
        EVENTS(Table.OPS),
        FLOORS(Table.FLOORS),
        OVER(Table.FLOORS);

        private final Table table;

        Stage(Table table) {
            this.table = table;
        }

        public Table table() {
            return table;
        }
    }

    /**
     * The work that removals and the upgrade have left.
     *
     * @param from the position of the first entry that has left something for a sweep
     * @param deadPairs held pairs have lost an end, and were too many to queue
     * @param upgrade an earlier release's retractions still spell their ends, and its profiles list no former IDs
     */
    public record Owed(long from, boolean deadPairs, boolean upgrade) {
        static final Owed NOTHING = new Owed(Long.MAX_VALUE, false, false);

        static Owed read(ByteReader in) {
            return new Owed(in.varint(), in.bool(), in.bool());
        }

        void writeTo(ByteWriter out) {
            out.varint(from).bool(deadPairs).bool(upgrade);
        }

        Owed and(Owed other) {
            return new Owed(Math.min(from, other.from), deadPairs || other.deadPairs, upgrade || other.upgrade);
        }
    }

    public static Sweep read(ByteReader in) {
        return new Sweep(in.varint(), in.zigzag(), Owed.read(in), in.constant(Stage.values()), in.varint());
    }

    public void writeTo(ByteWriter out) {
        owed.writeTo(out.varint(number).zigzag(startedAt));
        out.constant(stage).varint(nextKey);
    }

    public boolean isOver() {
        return stage == Stage.OVER;
    }

    /** For each type that expires, the horizon that it is to bring. */
    public Horizons due(Policy policy) {
        Horizons due = new Horizons();
        policy.expireAfterDays().forEach((type, days) -> due.raise(type, startedAt - TimeUnit.DAYS.toMillis(days)));
        return due;
    }

    /** The one that takes its place. The home adds what is owed. */
    public Sweep next(long nowMillis) {
        return new Sweep(number + 1, nowMillis, owed, Stage.GIANTS, 0);
    }

    /** This one, once it has done the keys of its stage below this. */
    public Sweep reaching(long key) {
        if (key < Keys.END) {
            return new Sweep(number, startedAt, owed, stage, key);
        }
        Stage following = Stage.values()[stage.ordinal() + 1];
        return new Sweep(number, startedAt, following == Stage.OVER ? Owed.NOTHING : owed, following, 0);
    }

    Sweep owing(Owed more) {
        return new Sweep(number, startedAt, owed.and(more), stage, nextKey);
    }
}
