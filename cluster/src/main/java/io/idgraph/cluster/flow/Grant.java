package io.idgraph.cluster.flow;

import io.idgraph.control.api.Feature;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * Ends a shard's answer to a write, and says how much later than the answer credit returns. A leader answers once it has
 * run the events itself, and withholds the credit for the replicas that it needs and that have yet to.
 *
 * <pre>
 * nothing      at once
 * 1            {@link #FOLLOWERS_BEHIND}, which is all that level 2 can say
 * 2, millis, a list of tenants with their own millis
 * </pre>
 *
 * @param slowed the call's spread tenants whose slices on other shards ask for longer
 */
public record Grant(long withheldMillis, List<Slowed> slowed) {
    public static final Grant AT_ONCE = new Grant(0, List.of());

    /** While no follower keeps up, so that the shard would stop with its leader. */
    static final Grant FOLLOWERS_BEHIND = new Grant(Debt.FREE_MILLIS, List.of());

    private static final int BEHIND = 1;
    private static final int IN_FULL = 2;

    public record Slowed(int tenant, long withheldMillis) {
        public Slowed(int tenant, Debt ofSlices) {
            this(tenant, ofSlices.withheldMillis());
        }
    }

    /** What a leader writes at the end of its answer. */
    public static ByteWriter write(
            boolean areFollowersBehind, Debt debt, List<Slowed> slowed, int level, ByteWriter out) {
        if (!Feature.SHARD_GRANTS.isOnAt(level) || (debt.millis() == 0 && slowed.isEmpty())) {
            return areFollowersBehind ? out.u8(BEHIND) : out;
        }
        return out.u8(IN_FULL)
                .varint(Math.max(debt.withheldMillis(), areFollowersBehind ? FOLLOWERS_BEHIND.withheldMillis : 0))
                .list(slowed, (each, to) -> to.varint(each.tenant).varint(each.withheldMillis));
    }

    public static Grant read(ByteReader in) {
        return switch (in.hasMore() ? in.u8() : 0) {
            case BEHIND -> FOLLOWERS_BEHIND;
            case IN_FULL ->
                new Grant(in.smallVarint(), in.list(each -> new Slowed(each.smallVarint(), each.smallVarint())));
            default -> AT_ONCE;
        };
    }
}
