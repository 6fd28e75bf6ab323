package io.idgraph.server.http;

import io.idgraph.server.http.Application.Admission;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a connection knows of its current request, and the share of the node that this holds. */
final class Exchange {
    /** For requests that are refused, or whose key is still being looked up. */
    private static final String UNADMITTED = "(unadmitted)";

    /** What the reads before a pause can bring, which the limit on connections allows for. */
    private static final int USUAL_BACKLOG_BYTES = 128 << 10;

    final Request request;
    final long startNanos;
    boolean keepAlive;
    boolean awaitsContinue;
    long discardedBytes;

    /** When the client was given leave to send its body. */
    long openedNanos;

    private final MemoryBudget budget;
    private final Channel channel;
    private boolean awaitsLeave;
    private volatile boolean waitsForClient;
    private volatile boolean isDisplaced;
    private @Nullable Admission admission;
    private MemoryBudget.@Nullable Lease lease;
    private MemoryBudget.@Nullable Lease unadmitted;
    private String backlogAccount = UNADMITTED;
    private Rank backlogRank = Rank.KEYLESS;

    /** An account's lookups never wait behind its own writes, nor its stronger keys behind its weaker. */
    private record Line(String account, Rank rank, Application.Work work) {}

    Exchange(Request request, long startNanos, MemoryBudget budget, Channel channel) {
        this.budget = budget;
        this.channel = channel;
        this.request = request;
        this.startNanos = startNanos;
        keepAlive = request.head().keepsAlive();
        awaitsContinue = request.head().expectsContinue();
    }

    /**
     * Throws if the account has no room, or the body is not one that the call takes.
     *
     * @param giveWay runs if the request has lost its room to another
     */
    void open(Admission admitted, Connections.Seat seat, Runnable giveWay) {
        admission = admitted;
        awaitsLeave = true;
        endUnadmitted();
        if (admitted.account().equals(Application.KEYLESS)) {
            String address = channel.remoteAddress() instanceof InetSocketAddress peer ? peer.getHostString() : "";
            lease = budget.lease(admitted.account(), admitted.rank(), RequestBody.OVERHEAD_BYTES, address);
            lease.giveWayBy(() -> runIfWaiting(giveWay));
        } else {
            lease = budget.lease(admitted.account(), admitted.rank(), RequestBody.OVERHEAD_BYTES);
        }
        if (!admitted.account().equals(Application.PROBES)) {
            seat.setBusy(true);
            if (admitted.trusted()) {
                seat.claimFor(admitted.account());
            }
        }
        request.setBody(new RequestBody(request, admitted, lease));
    }

    /** Throws a 429 if the body has no room. */
    void makeRoomForBody() {
        awaitsLeave = false;
        request.body().allocate(admission().trusted() ? request.declaredLength() : 0);
    }

    boolean isOpen() {
        return lease != null;
    }

    Admission admission() {
        return Objects.requireNonNull(admission);
    }

    Object line() {
        return lineOf(admission().account(), admission().rank(), admission().work());
    }

    static Object lineOf(String account, Rank rank, Application.Work work) {
        return new Line(account, rank, work);
    }

    /** The answer has taken the request's place in memory. */
    void hold(long answerBytes) {
        if (lease != null) {
            lease.set(Math.max(RequestBody.OVERHEAD_BYTES, answerBytes));
        }
    }

    /** Says whether it is the client's turn, to send the body or to read the answer. */
    void setWaitingForClient(boolean waits) {
        waitsForClient = waits;
    }

    boolean waitsForClient() {
        return waitsForClient;
    }

    void noteProgress(long worthNanos) {
        Objects.requireNonNull(lease).noteProgress(worthNanos);
    }

    /** For one that is never opened, since it only stands for a pause. */
    void chargeBacklogTo(String account, Rank rank) {
        backlogAccount = account;
        backlogRank = rank;
    }

    /** Counts input that waits behind this request. Returns false if there is no room for it. */
    boolean tryHoldBacklog(int bytes) {
        if (lease != null) {
            // Requests that wait unread must not take the room of those whose turn has come.
            return (awaitsLeave && bytes <= USUAL_BACKLOG_BYTES) || lease.trySetBacklog(bytes);
        }
        if (unadmitted == null && bytes > USUAL_BACKLOG_BYTES) {
            try {
                unadmitted = budget.lease(backlogAccount, backlogRank, 0);
            } catch (HttpError noRoom) {
                return false;
            }
        }
        return unadmitted == null || unadmitted.trySetBacklog(bytes);
    }

    /** Whether an answer that the client does not take at once would hold memory beyond the budget. */
    boolean hasNoRoomToWait() {
        return isDisplaced || (lease != null && lease.isProbeBeyondShare());
    }

    void release(Connections.Seat seat) {
        endUnadmitted();
        if (lease != null) {
            request.dropBody();
            lease.end();
            lease = null;
            seat.setBusy(false);
        }
    }

    private void endUnadmitted() {
        if (unadmitted != null) {
            unadmitted.end();
            unadmitted = null;
        }
    }

    /** It waits for a task of its own, since the caller may be in the midst of the budget's work. */
    private boolean runIfWaiting(Runnable giveWay) {
        boolean waits = waitsForClient;
        if (waits) {
            isDisplaced = true;
            channel.eventLoop().execute(giveWay);
        }
        return waits;
    }
}
