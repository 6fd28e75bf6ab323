package io.idgraph.cluster.home;

import io.idgraph.cluster.shard.Commands.Concealed;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.state.Erasures;
import io.idgraph.graph.sweep.ConcealSearch;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import org.jspecify.annotations.Nullable;

/** Takes erased values out of a tenant's retracted pairs, and drops the held pairs that erasures left. Only the end of a pass is replicated, and purges wait for that. */
final class Concealer {
    /** A pass reads the whole pair table, so one serves many erasures. */
    private static final long REST_MILLIS = 60_000;

    private static final long SHORT_REST_MILLIS = 1_000;

    private final Loop loop;
    private final TenantReplica tenant;
    private final Sequencer sequencer;
    private final SweepPace pace;
    private @Nullable PacedSearch pass;
    private long restsUntil = Long.MIN_VALUE;
    private boolean isBehind;

    Concealer(Loop loop, TenantReplica tenant, Sequencer sequencer, SweepPace pace) {
        this.loop = loop;
        this.tenant = tenant;
        this.sequencer = sequencer;
        this.pace = pace;
    }

    /** Called now and then. */
    void look(HomeReplica home) {
        Erasures erasures = home.rules().erasures();
        isBehind = isBehind(home);
        if (pass == null && isBehind && loop.millis() >= restsUntil) {
            var search = new ConcealSearch(erasures);
            pass = new PacedSearch(
                    tenant,
                    sequencer,
                    pace,
                    reads -> search.nextStep(
                            reads, tenant.ownership().require().rules().erasures()),
                    search::isDone,
                    _ -> false,
                    at -> end(at, search));
        }
        if (pass != null) {
            pass.resume();
        }
    }

    static boolean isBehind(HomeReplica home) {
        Erasures erasures = home.rules().erasures();
        return erasures.concealedThrough() < erasures.latest();
    }

    /** Whether the last look found work, for now or for after the rest. */
    boolean isUnderWay() {
        return isBehind;
    }

    void close() {
        if (pass != null) {
            pass.close();
        }
    }

    private void end(HomeReplica home, ConcealSearch search) {
        pass = null;
        restsUntil = loop.millis() + (home.rules().policy().purgeAfterHours() == 0 ? SHORT_REST_MILLIS : REST_MILLIS);
        Futures.detach(sequencer.commitExclusively(new Concealed(search.through()).commandFor(tenant.ref())));
    }
}
