package io.idgraph.server.api;

import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;

/**
 * One call of the API.
 *
 * @param path with {@code {name}} for each part that varies, as in OpenAPI
 * @param quick whether a small body means little work
 * @param gate a cheap check that is made before the body is read
 */
record Route(
        HttpMethod method, String path, Access access, boolean quick, int maxBodyBytes, Gate gate, Handler handler) {
    static final String TENANT = "/v1/tenants/{tenant}";

    private static final int SMALL_BODY_BYTES = 64 * 1024;

    static Route of(HttpMethod method, String path, Access access, Handler handler) {
        return new Route(method, path, access, false, SMALL_BODY_BYTES, _ -> {}, handler);
    }

    static Route get(String path, Access access, Handler handler) {
        return of(HttpMethod.GET, path, access, handler);
    }

    static Route post(String path, Access access, Handler handler) {
        return of(HttpMethod.POST, path, access, handler);
    }

    Route withBodyUpTo(int bytes) {
        return new Route(method, path, access, quick, bytes, gate, handler);
    }

    Route asQuick() {
        return new Route(method, path, access, true, maxBodyBytes, gate, handler);
    }

    Route withGate(Gate check) {
        return new Route(method, path, access, quick, maxBodyBytes, check, handler);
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
