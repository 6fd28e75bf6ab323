package io.idgraph.server.api;

import io.idgraph.server.http.Application.Work;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;

/**
 * One call of the API.
 *
 * @param path with {@code {name}} for each part that varies, as in OpenAPI
 * @param gate a cheap check that is made before the body is read
 */
record Route(HttpMethod method, String path, Access access, Kind kind, int maxBodyBytes, Gate gate, Handler handler) {
    static final String TENANT = "/v1/tenants/{tenant}";

    private static final int SMALL_BODY_BYTES = 64 * 1024;

    /** Decides how a call is kept within its tenant's share. */
    enum Kind {
        /** Tells whether the node is well, and so is never refused. */
        PROBE(Work.OTHER),
        LOOKUP(Work.LOOKUP),
        READ(Work.OTHER),
        EVENTS(Work.EVENTS),
        /** Is cheap, or takes its own turns. */
        OTHER(Work.OTHER);

        final Work work;

        Kind(Work work) {
            this.work = work;
        }

        /** Whether a small body means little work. */
        boolean isQuick() {
            return work != Work.OTHER;
        }
    }

    static Route of(HttpMethod method, String path, Access access, Handler handler) {
        Kind kind = method.equals(HttpMethod.GET) ? Kind.READ : Kind.OTHER;
        return new Route(method, path, access, kind, SMALL_BODY_BYTES, _ -> {}, handler);
    }

    static Route get(String path, Access access, Handler handler) {
        return of(HttpMethod.GET, path, access, handler);
    }

    static Route post(String path, Access access, Handler handler) {
        return of(HttpMethod.POST, path, access, handler);
    }

    boolean isGet() {
        return method.equals(HttpMethod.GET);
    }

    Route withBodyUpTo(int bytes) {
        return new Route(method, path, access, kind, bytes, gate, handler);
    }

    /** Marks a call that takes events, or else one that looks up profiles. */
    Route asQuick() {
        return as(access == Access.WRITE || access == Access.SEGMENT ? Kind.EVENTS : Kind.LOOKUP);
    }

    Route as(Kind other) {
        return new Route(method, path, access, other, other == Kind.PROBE ? 0 : maxBodyBytes, gate, handler);
    }

    Route withGate(Gate check) {
        return new Route(method, path, access, kind, maxBodyBytes, check, handler);
    }

    /** Runs on the request's thread, and may throw in place of returning a failed future. */
    interface Handler {
        CompletableFuture<Response> serve(Call call);
    }

    /** Throws to refuse. */
    interface Gate {
        void check(Call call);
    }
}
