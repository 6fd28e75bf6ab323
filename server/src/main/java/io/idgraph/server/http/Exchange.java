package io.idgraph.server.http;

import io.idgraph.server.http.Application.Admission;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a connection knows of its current request, and the share of the node that this holds. */
final class Exchange {
    final Request request;
    final long startNanos;
    boolean keepAlive;
    boolean awaitsContinue;

    /** When the client was given leave to send its body. */
    long openedNanos;

    private @Nullable Admission admission;
    private MemoryBudget.@Nullable Lease lease;

    /** An account's lookups never wait behind its own writes. */
    private record Line(String account, Application.Work work) {}

    Exchange(Request request, long startNanos) {
        this.request = request;
        this.startNanos = startNanos;
        keepAlive = request.head().keepsAlive();
        awaitsContinue = request.head().expectsContinue();
    }

    /** Throws if the account has no room, or the body is not one that the call takes. */
    void open(Admission admitted, MemoryBudget budget, Connections.Seat seat) {
        admission = admitted;
        lease = budget.lease(admitted.account(), RequestBody.OVERHEAD_BYTES);
        if (!admitted.account().equals(Application.PROBES)) {
            seat.setBusy(true);
            if (admitted.trusted()) {
                seat.claimFor(admitted.account());
            }
        }
        request.setBody(new RequestBody(request, admitted, lease));
    }

    Admission admission() {
        return Objects.requireNonNull(admission);
    }

    Object line() {
        return new Line(admission().account(), admission().work());
    }

    /** The answer has taken the request's place in memory. */
    void hold(long answerBytes) {
        if (lease != null) {
            lease.set(Math.max(RequestBody.OVERHEAD_BYTES, answerBytes));
        }
    }

    void holdBacklog(int bytes) {
        if (lease != null) {
            lease.setBacklog(bytes);
        }
    }

    boolean isProbeBeyondShare() {
        return lease != null && lease.isProbeBeyondShare();
    }

    void release(Connections.Seat seat) {
        if (lease != null) {
            request.dropBody();
            lease.end();
            lease = null;
            seat.setBusy(false);
        }
    }
}
