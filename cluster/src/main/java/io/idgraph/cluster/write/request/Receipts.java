package io.idgraph.cluster.write.request;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.CallOrder;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requests in a tenant's log. They are part of the home's replicated state, so they outlast leaders and moves. */
public final class Receipts {
    /** No position is this high. It is written only from the second level. */
    private static final long HAS_POLICY_DATE = Long.MAX_VALUE;

    private final RequestLedger<Outcomes> ledger;
    private long policyPosition;
    private long policySentAt;

    public Receipts(RecentResults recent) {
        ledger = new RequestLedger<>(recent, Outcomes::writeTo, Outcomes::read);
    }

    /** How many of the request's first events are in the log, or {@link RequestLedger#CLOSED}. */
    public int savedEvents(RequestId id) {
        return ledger.saved(id);
    }

    /** The outcomes of those events, if this replica still has them. */
    public @Nullable Outcomes outcomes(RequestId id) {
        return ledger.result(id);
    }

    /** Throws unless each part starts just where its request stands. */
    public void requireUnsaved(List<RequestPart> parts) {
        if (parts.isEmpty()) {
            return;
        }
        Map<RequestId, Integer> reached = new HashMap<>();
        for (RequestPart part : parts) {
            RequestId id = part.id();
            if (id != null) {
                Integer earlierPartEnd = reached.put(id, part.firstEvent() + part.count());
                if (part.firstEvent() != (earlierPartEnd != null ? earlierPartEnd : savedEvents(id))) {
                    throw new ServiceException(Failure.OVERTAKEN, "another copy of a request came first");
                }
            }
        }
    }

    /** Notes that the parts are in the log. A replica that was restored midway lacks some pieces, and keeps none. */
    public void file(List<RequestPart> parts, List<Outcomes> pieces) {
        int missing = 0;
        for (RequestPart part : parts) {
            missing += part.count();
        }
        for (Outcomes piece : pieces) {
            missing -= piece.count();
        }
        List<Outcomes> shares = missing == 0 ? RequestPart.share(parts, pieces) : null;
        for (int i = 0; i < parts.size(); i++) {
            file(parts.get(i), shares == null ? null : shares.get(i));
        }
    }

    /** A receipt cannot stop a PUT that is first heard of after its sender gave up and a later PUT was saved. */
    public void requireNoPolicyAfter(long position) {
        if (policyPosition > position) {
            throw new ServiceException(Failure.OVERTAKEN, "another change of policy came first");
        }
    }

    /** Throws if the change is late, and the last one was sent after it. */
    public void datePolicy(long sentAt, boolean isLate) {
        if (isLate && hasPolicySentAfter(sentAt)) {
            throw new ServiceException(Failure.SUPERSEDED, "a change of policy that was sent later has come first");
        }
        policySentAt = sentAt;
    }

    public boolean hasPolicySentAfter(long sentAt) {
        return CallOrder.isOvertaken(sentAt, policySentAt);
    }

    public void policyChangedAt(long position) {
        policyPosition = position;
    }

    /** Outcomes spell out held pairs, and the identifiers that were left out. */
    public void dropOutcomesThrough(long position) {
        ledger.dropResults(outcomes -> outcomes.count() > 0 && outcomes.position(0) <= position);
    }

    public void writeTo(ByteWriter out) {
        if (policySentAt != 0) {
            out.varint(HAS_POLICY_DATE).zigzag(policySentAt);
        }
        ledger.writeTo(out.varint(policyPosition));
    }

    public void restore(ByteReader in) {
        policyPosition = in.varint();
        if (policyPosition == HAS_POLICY_DATE) {
            policySentAt = in.zigzag();
            policyPosition = in.varint();
        }
        ledger.restore(in);
    }

    private void file(RequestPart part, @Nullable Outcomes added) {
        RequestId id = part.id();
        if (id == null) {
            return;
        }
        Outcomes all = added;
        if (part.firstEvent() > 0) {
            Outcomes earlier = outcomes(id);
            all = earlier == null || added == null ? null : Outcomes.concat(List.of(earlier, added));
        }
        ledger.file(id, part.firstEvent() + part.count(), all);
    }
}
