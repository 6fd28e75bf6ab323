package io.idgraph.server.api;

import io.idgraph.cluster.api.LocalReader;
import io.idgraph.server.http.Application;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes each request to the {@link Api} of its connection's loop, except a single default lookup. That goes to the loop with
 * the index of its home's leader. On the leader's node it then needs no message between loops, and on the others all of a
 * tenant's lookups share their questions.
 */
public final class LoopApis implements Application {
    private static final int HINTS = 1 << 16;

    private final List<Api> apis;

    /** By the hash of a lookup's path. Any loop gives right answers, so collisions and races cost only speed. */
    private final byte[] homeLoops = new byte[HINTS];

    public LoopApis(List<Api> apis) {
        this.apis = apis;
        Arrays.fill(homeLoops, (byte) LocalReader.UNKNOWN_LOOP);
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
        if (apis.size() == 1 || !isDefaultLookup(request)) {
            return apis.get(request.loop()).shortcut(request);
        }
        int hint = hintOf(request);
        int homeLoop = homeLoops[hint];
        if (homeLoop != LocalReader.UNKNOWN_LOOP) {
            request.serveOnLoop(homeLoop % apis.size());
        }
        Shortcut shortcut = apis.get(request.loop()).shortcut(request);
        homeLoops[hint] =
                (byte) (shortcut instanceof LocalLookup lookup ? lookup.homeLoop() : LocalReader.UNKNOWN_LOOP);
        return shortcut;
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
        // A loop that stands still would never correct its hint.
        if (status >= 500 && isDefaultLookup(request)) {
            homeLoops[hintOf(request)] = LocalReader.UNKNOWN_LOOP;
        }
    }

    private static boolean isDefaultLookup(Request request) {
        try {
            return request.method().equals(HttpMethod.GET)
                    && request.pathEndsWith(LookupCalls.PATH_END)
                    && !request.query().has("at_least");
        } catch (HttpError malformed) {
            return false;
        }
    }

    private static int hintOf(Request request) {
        return request.path().hashCode() & (HINTS - 1);
    }
}
