package io.idgraph.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the listener serves. It is called on a connection's thread and must complete its futures there. It may throw
 * in place of returning a failed future.
 */
public interface Application {
    /** The account of the calls that tell whether a node is well. They are never refused for want of room. */
    String PROBES = "(probes)";

    /** The account of all other callers that have shown no key. No tenant can have this name. */
    String KEYLESS = "(keyless)";

    /** Judges a request by its head, before any of the body is kept. */
    CompletableFuture<Admission> admit(Request request);

    /**
     * Asked before {@link #admit}, for a request with a small body or none. Null unless it may be possible to answer at once. It
     * may be asked again after a wait, and must take no lock that the node's loop takes.
     */
    default @Nullable Shortcut shortcut(Request request) {
        return null;
    }

    /** Asked before both, for a GET without a body. Null unless it may be a lookup, with a key that its connection has shown before. */
    default @Nullable SingleLookups singleLookups(Request request) {
        return null;
    }

    /** The answer for whatever was thrown. */
    Response failure(Throwable thrown);

    /** Hears why a request is about to be answered with an error, before the connection's next request is read. */
    default void failed(Request request, Throwable thrown) {}

    void answered(Request request, int status, long nanos);

    /**
     * Leave to send a body.
     *
     * @param account whose share of memory the request uses
     * @param rank that of the sender's key
     * @param work says whether the node's loop may serve the request, if its body is small
     * @param beforeBody the socket is not read until its result is done
     */
    record Admission(
            String account,
            Rank rank,
            Work work,
            int maxBodyBytes,
            Supplier<CompletableFuture<?>> beforeBody,
            Endpoint endpoint) {
        public Admission(String account, Rank rank, Work work, int maxBodyBytes, Endpoint endpoint) {
            this(account, rank, work, maxBodyBytes, () -> CompletableFuture.completedFuture(true), endpoint);
        }

        /** Whether the sender has shown a key, and so may reserve memory for bytes it has not yet sent. */
        boolean trusted() {
            return rank != Rank.KEYLESS;
        }
    }

    /** A request whose key has just been checked. */
    interface Shortcut {
        Request request();

        String account();

        Rank rank();

        /** A short, whole answer that is valid until the thread's next, or null if there is none at once. */
        @Nullable
        Response answer(byte[] body, int length);

        /** Whether it got no answer only because it has to wait. It then goes to {@link #admit} on the same thread. */
        boolean mustWait();
    }

    /** What a request asks for. */
    enum Work {
        LOOKUP,
        EVENTS,
        OTHER
    }

    /** Answers a request whose body has arrived. */
    interface Endpoint {
        CompletableFuture<Response> serve();
    }
}
