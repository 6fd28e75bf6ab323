package io.idgraph.client;

import java.net.ConnectException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call that the cluster rejected, or that got no answer before the client stopped retrying. */
public final class IdgraphException extends RuntimeException {
    /** The status of a call that got no usable answer. */
    public static final int NO_ANSWER = 0;

    /** What {@code Retry-After} says in an answer for many tenants. */
    static final Duration OVER_QUOTA_PAUSE = Duration.ofSeconds(1);

    /** The code of a call whose tenant has been deleted, though another may have its name. */
    public static final String TENANT_DELETED = "tenant_deleted";

    static final String OVERLOADED = "overloaded";
    static final String OVER_QUOTA = "over_quota";
    static final long NO_POSITION = -1;

    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;
    private final long asOf;
    private final transient @Nullable Deletion deletion;
    private boolean lacksRoom;

    /** The deletion that keeps an attempt from a name, and its time, or 0 if that is not told. */
    record Deletion(String tenant, long number, long millis) {}

    IdgraphException(int status, String code, String message, @Nullable Throwable cause) {
        this(status, code, message, cause, NO_POSITION, null);
    }

    IdgraphException(
            int status,
            String code,
            String message,
            @Nullable Throwable cause,
            long asOf,
            @Nullable Deletion deletion) {
        super(message, cause);
        this.deletion = deletion;
        lacksRoom = status == 429;
        this.asOf = asOf;
        this.status = status;
        this.code = code;
    }

    /** The error of one lookup or tenant within an answer, with the status that it would have had alone. */
    static IdgraphException ofPart(String code, @Nullable String message) {
        int status = switch (code) {
            case "malformed" -> 400;
            case "forbidden" -> 403;
            case "unknown_tenant" -> 404;
            case Session.POSITION_AHEAD -> 409;
            case "gone" -> 410;
            case "too_large" -> 413;
            case OVERLOADED, OVER_QUOTA -> 429;
            default -> 503;
        };
        return new IdgraphException(status, code, Objects.requireNonNullElse(message, code), null);
    }

    static IdgraphException unreadable(Throwable cause) {
        return new IdgraphException(NO_ANSWER, "bad_answer", "the answer is cut short or is not idgraph's", cause);
    }

    /** Keeps the thread's interrupt flag set, for its owner to see. */
    static IdgraphException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new IdgraphException(NO_ANSWER, "interrupted", "interrupted while waiting", cause);
    }

    /** A new one for each thread that it reaches: try-with-resources cannot add an exception to itself as suppressed. */
    IdgraphException again() {
        var again = new IdgraphException(status, code, String.valueOf(getMessage()), this);
        again.lacksRoom = lacksRoom;
        return again;
    }

    /** Whether another node might do better. Overload, and being set aside, belong to the tenant. */
    boolean blamesNode() {
        return isTemporary() && status != 429 && !code.equals("set_aside");
    }

    /** Whether the request may have left, and no node has said what became of it. */
    boolean mayStillArrive() {
        return code.equals(Http.UNREACHABLE)
                ? !(getCause() instanceof ConnectException || getCause() instanceof IdgraphException)
                : status >= 500 && code.startsWith(Http.FOREIGN);
    }

    /** The same, or a node has passed the request on and has had no answer itself. */
    boolean leavesDoubt() {
        return mayStillArrive() || code.equals("unavailable");
    }

    /** The same, or a tenant that is set aside may have saved it. */
    boolean mayHaveActed() {
        return leavesDoubt() || code.equals("set_aside");
    }

    boolean saysNothingWasSaved() {
        return status == 408 || status == 429;
    }

    /** This one, which also tells why the call's other attempts failed. */
    IdgraphException beside(IdgraphException refusal) {
        var both = new IdgraphException(
                status, code, getMessage() + "; other attempts were refused: " + refusal.getMessage(), this);
        both.lacksRoom = refusal.lacksRoom;
        return both;
    }

    @Nullable
    Deletion deletion() {
        return deletion;
    }

    /** Whether it is what another cluster's node, or another kind of server, would answer to a good call. */
    boolean mayBeAStrangers() {
        return status == 401
                || code.equals(Http.UNTRUSTED)
                || (code.startsWith(Http.FOREIGN) && status != 413 && !isTemporary());
    }

    /** Whether the key may never make this kind of call, or a proxy never lets it through. */
    boolean barsTheCall() {
        return status == 403 || (code.startsWith(Http.FOREIGN) && status != 500 && !isTemporary());
    }

    /** The position at which a read found nothing, or {@link #NO_POSITION}. */
    long asOf() {
        return asOf;
    }

    /** Release 0.5.0 takes no date with a restore. */
    boolean refusesDate() {
        return status == 400 && String.valueOf(getMessage()).startsWith("unknown query parameter sent_at");
    }

    /** Whether the quota would refuse so large a request after any wait. */
    boolean exceedsWholeQuota() {
        return isOverQuota() && String.valueOf(getMessage()).contains("at once are too many");
    }

    boolean isOverloaded() {
        return code.equals(OVERLOADED);
    }

    /** Unlike other overload, it lasts until an operator acts. Only the message tells them apart, in every release. */
    boolean isFull() {
        String message = String.valueOf(getMessage());
        return isOverloaded() && (message.contains("out of memory or disk") || message.contains("no room for"));
    }

    boolean isOverQuota() {
        return code.equals(OVER_QUOTA);
    }

    /** The HTTP status, or {@link #NO_ANSWER}. */
    public int status() {
        return status;
    }

    /** The API's {@code error} code. */
    public String code() {
        return code;
    }

    /** Whether the last answer was a 429. The {@link #status} is another if an earlier attempt may have been saved. */
    public boolean lacksRoom() {
        return lacksRoom;
    }

    /** Whether the same call may succeed later. Sending an event again is always safe. */
    public boolean isTemporary() {
        return code.equals(Http.UNREACHABLE) || status == 408 || status == 429 || (status >= 502 && status <= 504);
    }
}
