package io.idgraph.server.api;

import io.idgraph.server.http.Application;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Response;
import io.idgraph.server.http.SingleLookups;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes each request to the {@link Api} of its connection's loop. */
public final class LoopApis implements Application {
    private final List<Api> apis;

    public LoopApis(List<Api> apis) {
        this.apis = apis;
    }

    @Override
    public CompletableFuture<Admission> admit(Request request) {
        if (!request.method().equals(HttpMethod.GET) && !request.pathEndsWith(LookupCalls.PATH_END)) {
            request.settleLoopForWrites();
        }
        return apis.get(request.loop()).admit(request);
    }

    @Override
    public @Nullable Shortcut shortcut(Request request) {
        return apis.get(request.loop()).shortcut(request);
    }

    @Override
    public @Nullable SingleLookups singleLookups(Request request) {
        return apis.get(request.loop()).singleLookups(request);
    }

    @Override
    public Response failure(Throwable thrown) {
        return apis.getFirst().failure(thrown);
    }

    @Override
    public void failed(Request request, Throwable thrown) {
        apis.get(request.loop()).failed(request, thrown);
    }

    @Override
    public void answered(Request request, int status, long nanos) {
        apis.get(request.loop()).answered(request, status, nanos);
    }
}
