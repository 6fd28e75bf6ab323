package io.idgraph.control.node;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Guide;
import io.idgraph.replication.Hint;
import java.util.List;
import java.util.OptionalLong;

/** Tells this node's replicas where the catalog has their groups, and when a restored group may reopen. */
public final class CatalogGuide implements Guide {
    /** Time for nodes that the backup lacks to start, call their seeds, and show that the control group went on. */
    private static final long CONTROL_WAIT_MILLIS = 5_000;

    /** A replica that is ready to reopen asks far more often. */
    private static final long ASKING_GAP_MILLIS = 2_000;

    private final Loop loop;
    private final CatalogCopy copy;
    private final PeerNews news;
    private final Heartbeats heartbeats;
    private final ClusterClock clock;
    private long controlAskedSince;
    private long controlLastAsked = Long.MIN_VALUE;

    public CatalogGuide(Loop loop, CatalogCopy copy, PeerNews news, Heartbeats heartbeats, ClusterClock clock) {
        this.loop = loop;
        this.copy = copy;
        this.news = news;
        this.heartbeats = heartbeats;
        this.clock = clock;
    }

    @Override
    public Hint hintFor(int group) {
        ShardEntry entry = copy.catalog().group(group);
        if (entry == null) {
            return Hint.NONE;
        }
        Change.ReplicasSeen later = copy.lostWhereabouts(group);
        return later == null
                ? new Hint(entry.generation(), entry.seenAt(), entry.replicas(), entry.wanted())
                : new Hint(later.generation(), later.seenAt(), later.nodes(), entry.nodes());
    }

    @Override
    public boolean hasAskedAround() {
        return news.askedAround().isDone();
    }

    @Override
    public boolean mayReopen(int group) {
        if (group != ShardEntry.CONTROL_GROUP) {
            return heartbeats.isEveryNodeAccountedFor() && !heartbeats.isKnownToBeLed(group);
        }
        if (controlLastAsked < loop.millis() - ASKING_GAP_MILLIS) {
            controlAskedSince = loop.millis();
        }
        controlLastAsked = loop.millis();
        return hasAskedAround() && loop.millis() - controlAskedSince >= CONTROL_WAIT_MILLIS;
    }

    @Override
    public List<String> unheardNodes() {
        return heartbeats.isEveryNodeAccountedFor() ? List.of() : news.askUnheard();
    }

    /** They may hold tenants that have moved since the backup. Shards wait for the control group. */
    @Override
    public List<String> awaitedByRestoreOf(int group) {
        return group == ShardEntry.CONTROL_GROUP ? unheardNodes() : List.of();
    }

    @Override
    public OptionalLong agreedMillis() {
        return clock.agreedMillis();
    }
}
