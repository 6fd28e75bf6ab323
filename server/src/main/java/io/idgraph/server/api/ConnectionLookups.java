package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.server.api.LookupWorkbench.Known;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Rank;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Response;
import io.idgraph.server.http.SingleLookups;
import io.idgraph.server.http.WaitingLookup;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection's single lookups that do not list all members. One with a least position is answered from this node's tables, on the thread
 * that has read it, and a plain one makes no object. Any other gets a {@link LookupWaiter}.
 */
final class ConnectionLookups implements SingleLookups {
    final LookupWorkbench bench;
    final LookupCalls calls;
    final Caller caller;
    final MonotonicReads floors;
    final SharedBarriers barriers;

    private final BooleanSupplier mayServe;

    // Of the last lookup that was read.
    private @Nullable Known tenant;
    private String unknownName = "";
    private MemberFilter members = MemberFilter.NONE;

    /** @param mayServe whether the caller's key still stands, and the node may answer */
    ConnectionLookups(
            Request request, Caller caller, BooleanSupplier mayServe, LookupWorkbench bench, LookupCalls calls) {
        this.caller = caller;
        this.mayServe = mayServe;
        this.bench = bench;
        this.calls = calls;
        floors = bench.tenants.floors().of(request);
        barriers = SharedBarriers.of(request);
    }

    /** The key is checked after the tenant is found. A deletion revokes the keys first, so none can reach a successor. */
    @Override
    public boolean read(byte[] bytes, int targetStart, int targetEnd) {
        LookupTarget target = bench.target;
        if (!target.read(bytes, targetStart, targetEnd) || !allowMembers(target.members)) {
            return false;
        }
        Known found = bench.known(bytes, target.nameStart, target.nameEnd);
        tenant = found;
        if (found == null) {
            unknownName = new String(bytes, target.nameStart, target.nameEnd - target.nameStart, ISO_8859_1);
            return caller.mayName(unknownName) && mayServe.getAsBoolean();
        }
        return caller.mayUse(found.name()) && mayServe.getAsBoolean();
    }

    /** A refusal is left to the router. */
    private boolean allowMembers(MemberFilter asked) {
        try {
            members = asked.listsAny() ? bench.tenants.allow(caller, asked) : asked;
            return !members.listsAll();
        } catch (HttpError refused) {
            return false;
        }
    }

    @Override
    public String account() {
        return tenant == null ? unknownName : tenant.name();
    }

    @Override
    public @Nullable Response answerAtOnce() {
        long atLeast = bench.target.atLeast;
        Known known = atLeast == IdentityService.LATEST ? null : fillBatch();
        return known == null ? null : answerFrom(known, known.reader(), atLeast);
    }

    @Override
    public Waiter open(WaitingLookup lookup) {
        return new LookupWaiter(this, lookup);
    }

    @Override
    public Rank rank() {
        return caller.rank();
    }

    @Override
    public void answered(int status, long nanos) {
        bench.singleTimers.record(status, nanos);
    }

    /** Puts the last lookup into the workbench's batch, and gives its tenant. Null if only the loop can answer. */
    @Nullable
    Known fillBatch() {
        Known known = tenant;
        if (known == null) {
            return null;
        }
        Flaw flaw = known.normaliser().normalise(bench.target.identifier, 0, bench.target.identifierLength);
        bench.batch.clear();
        if (flaw == null) {
            bench.batch.add(known.normaliser().packed());
        }
        bench.batch.listing(members);
        return flaw == null || flaw == Flaw.PLACEHOLDER ? known : null;
    }

    /** For the workbench's batch. */
    @Nullable
    Response answerFrom(Known known, LocalReader reader, long atLeast) {
        if (!bench.read(known, reader, atLeast, floors)) {
            return null;
        }
        known.charge(bench.batch.count());
        return bench.single.of(bench.batch);
    }
}
