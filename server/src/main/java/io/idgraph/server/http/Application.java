package io.idgraph.server.http;

import java.util.concurrent.CompletableFuture;

/**
 * What the listener serves. It is called on a connection's thread and must complete its futures there. It may throw
 * in place of returning a failed future.
 */
public interface Application {
    /** The account of the calls that tell whether a node is well. They are never refused for want of room. */
    String PROBES = "(probes)";

    /** Judges a request by its head, before any of the body is kept. */
    CompletableFuture<Admission> admit(Request request);

    /** The answer for whatever was thrown. */
    Response failure(Throwable thrown);

    void answered(Request request, int status, long nanos);

    /**
     * Leave to send a body.
     *
     * @param account whose share of memory the request uses
     * @param trusted whether the sender has shown a key, and so may reserve memory for bytes it has not yet sent
     * @param quick whether a small body means little work, so that the node's loop may do it
     */
    record Admission(String account, boolean trusted, boolean quick, int maxBodyBytes, Endpoint endpoint) {}

    /** Answers a request whose body has arrived. */
    interface Endpoint {
        CompletableFuture<Response> serve();
    }
}
