package io.idgraph.rpc;

import io.idgraph.platform.InternalErrors;
import io.idgraph.replication.NotLeaderException;
import io.idgraph.wire.MalformedException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** An expected failure of a call, with a message fit for users. */
public final class ServiceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Failure failure;

    public ServiceException(Failure failure, String message) {
        super(message, null, false, false);
        this.failure = failure;
    }

    /** This node did nothing, and knows of no better one. */
    public static ServiceException tryOtherNode() {
        return new ServiceException(Failure.TRY_OTHER_NODE, "");
    }

    public static <T> CompletableFuture<T> failed(Failure failure, String message) {
        return CompletableFuture.failedFuture(new ServiceException(failure, message));
    }

    /** Classifies whatever a future failed with. Anything unexpected is reported here, since futures would hide it. */
    public static ServiceException of(Throwable thrown) {
        return switch (thrown) {
            case CompletionException wrapper -> of(Objects.requireNonNull(wrapper.getCause()));
            case ServiceException expected -> expected;
            case NotLeaderException _ -> new ServiceException(Failure.UNAVAILABLE, "the shard's leader changed");
            case MalformedException malformed -> new ServiceException(Failure.INVALID, "" + malformed.getMessage());
            default -> {
                InternalErrors.report(thrown);
                yield new ServiceException(Failure.UNAVAILABLE, "internal error");
            }
        };
    }

    /** The words of a refusal as overloaded, or null for anything else. Unlike {@link #of}, it reports nothing. */
    public static @Nullable String overloadMessage(@Nullable Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        return cause instanceof ServiceException error && error.failure == Failure.OVERLOADED
                ? error.getMessage()
                : null;
    }

    public Failure failure() {
        return failure;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
