package io.idgraph.cluster.admission;

import io.idgraph.cluster.write.request.RequestPart;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.EventWeight;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.rules.CrowdedErasures;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One request's events on their way into the log. A large request takes several epochs, in order. */
public final class Write {
    /** Longer than writes are gathered for an epoch. */
    private static final long BACKLOG_FROM_MILLIS = 200;

    private final EventBatch batch;
    private final RequestPart request;
    private final String spelling;
    private final long arrivedAt;
    private final TimeLimit limit;
    private final long weight;
    private final long growth;
    private final int blockedIdentifiers;
    private final int erasedIfOnlyErasures;
    private final boolean erases;
    private final boolean holds;
    private final List<Outcomes> outcomes = new ArrayList<>();
    private final CompletableFuture<Outcomes> result = new CompletableFuture<>();
    private int taken;
    private int saved;
    private boolean isTimeless;
    private int erasureLeavingPairs = -1;

    public Write(EventBatch batch, RequestPart request, String spelling, long arrivedAt) {
        this(batch, request, spelling, arrivedAt, TimeLimit.NONE);
    }

    public Write(EventBatch batch, RequestPart request, String spelling, long arrivedAt, TimeLimit limit) {
        this.limit = limit;
        this.request = request;
        this.batch = batch;
        this.spelling = spelling;
        this.arrivedAt = arrivedAt;
        long sum = 0;
        int blocked = 0;
        int erased = 0;
        boolean anyErasure = false;
        boolean anyOther = false;
        boolean anyHold = false;
        for (EventCursor event = batch.cursor(); event.next(); ) {
            sum += EventWeight.of(event);
            blocked += event.op() == Op.BLOCK ? event.identifierCount() : 0;
            erased += event.op() == Op.ERASE ? event.identifierCount() : 0;
            anyErasure |= event.op() == Op.ERASE;
            anyOther |= event.op() != Op.ERASE;
            anyHold |= event.op() == Op.HOLD;
        }
        erases = anyErasure;
        erasedIfOnlyErasures = anyOther ? 0 : erased;
        holds = anyHold;
        weight = sum;
        blockedIdentifiers = blocked;
        growth = weight == 0 ? 0 : EventWeight.withoutRepeats(batch);
    }

    /** Shares outcomes, which come in pieces and in order, among the parts they are for. */
    public static void answer(List<Part> parts, CompletableFuture<List<Outcomes>> decided) {
        Futures.whenDone(decided, (pieces, thrown) -> {
            if (thrown != null) {
                // Whatever went wrong, the events may be in the log.
                var unknown = new ServiceException(
                        Failure.UNAVAILABLE, ServiceException.of(thrown).getMessage());
                parts.forEach(part -> part.write().result().completeExceptionally(unknown));
                return;
            }
            List<Outcomes> shares = RequestPart.share(requests(parts), pieces);
            for (int i = 0; i < parts.size(); i++) {
                parts.get(i).saved(shares.get(i));
            }
        });
    }

    public static List<RequestPart> requests(List<Part> parts) {
        List<RequestPart> requests = new ArrayList<>(parts.size());
        for (Part part : parts) {
            requests.add(part.request());
        }
        return requests;
    }

    public EventBatch batch() {
        return batch;
    }

    /** How many identifiers it names if it has nothing but erasures, and else 0. */
    public int erasedIfOnlyErasures() {
        return erasedIfOnlyErasures;
    }

    String spelling() {
        return spelling;
    }

    long arrivedAt() {
        return arrivedAt;
    }

    public CompletableFuture<Outcomes> result() {
        return result;
    }

    boolean hasExpired() {
        return !isTimeless && limit.millisLeft() < 0;
    }

    /** For as long as nothing newer can overtake it, so that being late does no harm. */
    public void setTimeless(boolean timeless) {
        isTimeless = timeless;
    }

    boolean isTimeless() {
        return isTimeless;
    }

    void giveUp() {
        // The next leader finishes an erasure that has begun.
        boolean didNothing = taken == 0 && !isTimeless;
        result.completeExceptionally(
                new ServiceException(didNothing ? Failure.TRY_OTHER_NODE : Failure.UNAVAILABLE, ""));
    }

    /** Has its next event, an erasure, leave its held pairs behind. Returns false if it does already. */
    public boolean leaveHeldPairs() {
        boolean isNews = erasureLeavingPairs != taken;
        erasureLeavingPairs = taken;
        return isNews;
    }

    /**
     * Refuses it if its caller would be gone before the answer, and would then send it again. One that has hardly waited is always
     * tried, so no estimate can stop a tenant. The caller must know that none of it has been proposed.
     */
    private boolean refuseIfHopeless(long millisNeeded, long now) {
        return batch.hasLinks()
                && !isTimeless
                && request.firstEvent() == 0
                && now - arrivedAt >= BACKLOG_FROM_MILLIS
                && limit.millisAwaited() < Math.min(millisNeeded, 2 * (now - arrivedAt))
                && result.completeExceptionally(new ServiceException(
                        Failure.OVERLOADED,
                        "the tenant is sending more than can be saved within the request's timeout"));
    }

    boolean refuseIfUntakenAndHopeless(long millisNeeded, long now) {
        return taken == 0 && refuseIfHopeless(millisNeeded, now);
    }

    public boolean erases() {
        return erases;
    }

    /** Whether the system made it. No erasure may overtake those. */
    public boolean isUnrequested() {
        return request.id() == null;
    }

    boolean isMidRetrial() {
        return holds && taken > 0;
    }

    boolean isAllTaken() {
        return taken == batch.count();
    }

    /** See {@link EventWeight}. */
    public long weight() {
        return weight;
    }

    /** The part of its weight that can stay in the tables. */
    public long growth() {
        return growth;
    }

    public int blockedIdentifiers() {
        return blockedIdentifiers;
    }

    Part take(int eventsMax, long weightMax) {
        int from = taken;
        int end = from + Math.min(eventsMax, batch.count() - from);
        long weightTaken = 0;
        if (weight == 0) {
            taken = end;
        } else {
            for (EventCursor event = batch.cursor(from); taken < end && weightTaken < weightMax; taken++) {
                event.next();
                weightTaken += EventWeight.of(event);
            }
        }
        EventBatch events = taken - from == batch.count() ? batch : batch.slice(from, taken);
        if (erasureLeavingPairs >= from) {
            events = CrowdedErasures.mark(events, erasureLeavingPairs - from);
        }
        return new Part(this, events, request.slice(from, taken), weightTaken);
    }

    /** Some consecutive events of a write. */
    public record Part(Write write, EventBatch events, RequestPart request, long weight) {
        /** Fails the write if its time is over, and says whether it has failed, now or before. */
        public boolean giveUpIfLate() {
            if (write.hasExpired()) {
                write.giveUp();
            }
            return write.result.isCompletedExceptionally();
        }

        /** The same for a part that is about to be proposed, and would be answered after so long. */
        public boolean giveUpIfLate(long millisNeeded, long now) {
            return giveUpIfLate() || (request.firstEvent() == 0 && write.refuseIfHopeless(millisNeeded, now));
        }

        void putBack() {
            write.taken -= events.count();
        }

        void saved(Outcomes outcomes) {
            write.outcomes.add(outcomes);
            write.saved += events.count();
            if (write.saved == write.batch.count()) {
                write.result.complete(Outcomes.concat(write.outcomes));
            }
        }
    }
}
