package io.idgraph.rpc;

import io.idgraph.platform.InternalErrors;
import io.idgraph.replication.NotLeaderException;
import io.idgraph.wire.MalformedException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * An expected failure of a call, with a message fit for users. An overloaded node makes very many, so none has a stack trace. A
 * future would wrap any other kind of exception in a {@link CompletionException} that has one.
 */
public final class ServiceException extends CompletionException {
    private static final long serialVersionUID = 1;

    private final Failure failure;

    public ServiceException(Failure failure, String message) {
        super(message, null);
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
            case ServiceException expected -> expected;
            case CompletionException wrapper -> of(Objects.requireNonNull(wrapper.getCause()));
            case NotLeaderException _ -> new ServiceException(Failure.UNAVAILABLE, "the shard's leader changed");
            case MalformedException malformed -> new ServiceException(Failure.INVALID, "" + malformed.getMessage());
            default -> {
                InternalErrors.report(thrown);
                yield new ServiceException(Failure.UNAVAILABLE, "internal error");
            }
        };
    }

    public Failure failure() {
        return failure;
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
