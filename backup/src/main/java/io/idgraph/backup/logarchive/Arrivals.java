package io.idgraph.backup.logarchive;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.rpc.Futures;
import java.util.HashMap;
import java.util.Map;

/**
 * The homes that have moved to one shard. A former home archives its own part of the log. The new one waits for that, or a
 * cluster that is destroyed in between would leave a gap.
 */
final class Arrivals {
    /** The archived log then has a gap, which a snapshot covers. */
    private static final long WAIT_MILLIS_MAX = 5_000;

    enum Verdict {
        WAIT,
        UNBROKEN,
        BROKEN
    }

    private final LeaderContext context;
    private final Map<Integer, Arrival> byTenant = new HashMap<>();
    private boolean hasMadeWait;

    Arrivals(LeaderContext context) {
        this.context = context;
    }

    /** Whether the archive has the tenant's log up to where the former home stopped. */
    Verdict after(int tenant, FormerHome former, long cluster) {
        Arrival arrival = byTenant.compute(
                tenant, (_, known) -> known != null && known.former.equals(former) ? known : new Arrival(former));
        if (arrival.isArchived || context.loop().millis() >= arrival.giveUpAt) {
            return arrival.isArchived ? Verdict.UNBROKEN : Verdict.BROKEN;
        }
        hasMadeWait = true;
        Futures.onSuccess(LogArchiver.hasShipped(context, tenant, former, cluster), has -> arrival.isArchived |= has);
        return Verdict.WAIT;
    }

    /** Whether any tenant has had to wait since the last call. */
    boolean takeWaiting() {
        boolean waited = hasMadeWait;
        hasMadeWait = false;
        return waited;
    }

    private final class Arrival {
        private final FormerHome former;
        private final long giveUpAt = context.loop().millis() + WAIT_MILLIS_MAX;
        private boolean isArchived;

        Arrival(FormerHome former) {
            this.former = former;
        }
    }
}
