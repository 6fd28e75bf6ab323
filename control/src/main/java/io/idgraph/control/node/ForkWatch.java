package io.idgraph.control.node;

import io.idgraph.control.api.Feature;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.identity.IdentityScreen;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Has the control group hold all tenants once a handshake shows a second history. Both ends do so, since the one that can
 * tell may be the one that has lost nothing. A side goes on if it has no control group, or one that cannot have gone back.
 */
public final class ForkWatch {
    static final String REFUSAL =
            "the cluster has met a second history of itself, and waits for an operator; see idgraph status";

    private static final long COMMIT_MILLIS = 10_000;

    private final Loop loop;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final BooleanSupplier leadsControlGroup;
    private final Set<String> beingReported = new HashSet<>();

    public ForkWatch(Loop loop, CatalogCopy copy, ControlLink link, BooleanSupplier leadsControlGroup) {
        this.loop = loop;
        this.copy = copy;
        this.link = link;
        this.leadsControlGroup = leadsControlGroup;
    }

    /** A report that fails is made again at the peer's next handshake. */
    public void met(String peer) {
        String node = LoopIds.nodeOf(peer);
        Catalog catalog = copy.catalog();
        if (Feature.HISTORY_HOLDS.isOnAt(catalog.level())
                && catalog.losses().mayHaveGoneBack()
                && !catalog.losses().holds().forkedNodes().contains(node)
                && beingReported.add(node)) {
            loop.execute(() -> Futures.whenDone(
                    link.commit(loop.millis() + COMMIT_MILLIS, new Change.ForkMet(node)),
                    (_, _) -> beingReported.remove(node)));
        }
    }

    public List<Problem> problems() {
        List<String> forked = copy.catalog().losses().holds().forkedNodes();
        if (forked.isEmpty() || !leadsControlGroup.getAsBoolean()) {
            return List.of();
        }
        List<String> voters = Objects.requireNonNull(copy.catalog().group(ShardEntry.CONTROL_GROUP))
                .replicas();
        return List.of(new Problem(
                IdentityScreen.FORKED_HISTORY,
                "no tenant serves, since %s had another history of this cluster. %s. If no disk of this side has gone back, stop those nodes instead, and run idgraph vouch %s"
                        .formatted(forked, IdentityScreen.FORK_REMEDY, String.join(" ", LoopIds.nodesOf(voters)))));
    }
}
