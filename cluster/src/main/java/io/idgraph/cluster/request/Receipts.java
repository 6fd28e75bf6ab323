package io.idgraph.cluster.request;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How much of each open request is in a tenant's log. It is part of the home's replicated state, so it outlasts leaders
 * and moves. Only the outcomes may be missing on one replica and present on another.
 */
public final class Receipts {
    /** For a request that its gateway no longer waits for, whether or not it was saved. */
    public static final int CLOSED = -1;

    private static final int LIVES_PER_NODE = 4;
    private static final int LIVES_MAX = 4_096;
    private static final int RECEIPTS_PER_LIFE_MAX = 16_384;

    private final RecentOutcomes recent;

    /** The one that wrote last comes last. */
    private final SequencedMap<Long, Life> lives = new LinkedHashMap<>();

    private long policyPosition;

    public Receipts(RecentOutcomes recent) {
        this.recent = recent;
    }

    /** How many of the request's first events are in the log, or {@link #CLOSED}. */
    public int savedEvents(RequestId id) {
        Life life = lives.get(id.life());
        if (life != null && id.number() < life.oldestOpen) {
            return CLOSED;
        }
        Receipt receipt = receiptOf(id);
        return receipt == null ? 0 : receipt.events;
    }

    /** The outcomes of those events, if this replica still has them. */
    public @Nullable Outcomes outcomes(RequestId id) {
        Receipt receipt = receiptOf(id);
        return receipt == null ? null : recent.find(receipt.outcomesKey);
    }

    /** Throws unless each part starts just where its request stands. */
    public void requireUnsaved(List<RequestPart> parts) {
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

    public void policyChangedAt(long position) {
        policyPosition = position;
    }

    public void writeTo(ByteWriter out) {
        out.varint(policyPosition).varint(lives.size());
        lives.forEach((id, life) -> {
            out.i64(id).i32(life.node).varint(life.oldestOpen).varint(life.receipts.size());
            life.receipts.forEach((number, receipt) -> out.varint(number)
                    .varint(receipt.events)
                    .optional(recent.find(receipt.outcomesKey), Outcomes::writeTo));
        });
    }

    public void restore(ByteReader in) {
        policyPosition = in.varint();
        for (int livesLeft = in.count(); livesLeft > 0; livesLeft--) {
            long id = in.i64();
            var life = new Life(in.i32());
            lives.put(id, life);
            life.oldestOpen = in.varint();
            for (int left = in.count(); left > 0; left--) {
                life.receipts.put(in.varint(), new Receipt(in.smallVarint(), recent.keep(in.optional(Outcomes::read))));
            }
        }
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
        Life life = lives.get(id.life());
        if (life == null) {
            life = new Life(id.node());
            makeRoomFor(id.node());
        }
        lives.putLast(id.life(), life);
        life.add(id, new Receipt(part.firstEvent() + part.count(), recent.keep(all)));
    }

    /** A message from a node's last few lives may still be on its way, so a restart does not erase them at once. */
    private void makeRoomFor(int node) {
        List<Life> earlier =
                lives.values().stream().filter(life -> life.node == node).toList();
        if (earlier.size() >= LIVES_PER_NODE) {
            lives.values().remove(earlier.getFirst());
        } else if (lives.size() >= LIVES_MAX) {
            lives.pollFirstEntry();
        }
    }

    private @Nullable Receipt receiptOf(RequestId id) {
        Life life = lives.get(id.life());
        return life == null ? null : life.receipts.get(id.number());
    }

    private record Receipt(int events, long outcomesKey) {}

    /** The requests of one gateway between its start and its end. */
    private static final class Life {
        final int node;
        final TreeMap<Long, Receipt> receipts = new TreeMap<>();
        long oldestOpen;

        Life(int node) {
            this.node = node;
        }

        void add(RequestId id, Receipt receipt) {
            receipts.put(id.number(), receipt);
            oldestOpen = Math.max(oldestOpen, id.oldestOpen());
            if (receipts.size() > RECEIPTS_PER_LIFE_MAX) {
                oldestOpen = Math.max(oldestOpen, receipts.firstKey() + 1);
            }
            while (!receipts.isEmpty() && receipts.firstKey() < oldestOpen) {
                receipts.pollFirstEntry();
            }
        }
    }
}
