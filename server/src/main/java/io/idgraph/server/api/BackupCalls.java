package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.BodyStream;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Writes a tenant as a file, and makes a tenant of one. A backup has the tenant's secret seed, so both are the operator's. */
record BackupCalls(Tenants tenants) {
    private static final String RESTORE = Route.TENANT + "/restore";

    List<Route> routes() {
        return List.of(
                Route.get(Route.TENANT + "/backup", Access.CLUSTER_ADMIN, this::backup),
                Route.post(RESTORE, Access.CLUSTER_ADMIN, this::beginRestore),
                Route.of(HttpMethod.PUT, RESTORE, Access.CLUSTER_ADMIN, this::takeFrame)
                        .withBodyUpTo(IdentityService.Backup.FRAME_BYTES_MAX),
                Route.of(HttpMethod.DELETE, RESTORE, Access.CLUSTER_ADMIN, this::abandonRestore));
    }

    private CompletableFuture<Response> backup(Call call) {
        return tenants.onLoop(call, tenants.service()::backup)
                .thenApply(backup -> Response.of(HttpHeaderValues.APPLICATION_OCTET_STREAM, new ByteWriter(0))
                        .withHeader("cache-control", "no-store")
                        .followedBy(new Frames(call, backup)));
    }

    private CompletableFuture<Response> beginRestore(Call call) {
        long asked = call.number("partitions", 1, 0);
        JsonBody.require(asked <= PolicyChange.PARTITIONS_MAX, "partitions is at most " + PolicyChange.PARTITIONS_MAX);
        Integer partitions = asked == 0 ? null : (int) asked;
        ByteReader start = body(call);
        return call.onLoop(() -> tenants.service().beginRestore(call.tenant(), start, partitions))
                .thenApply(ticket -> Response.json(json -> json.writeStringField("ticket", ticket)));
    }

    private CompletableFuture<Response> takeFrame(Call call) {
        String ticket = new String(call.requiredBytes("ticket"), StandardCharsets.US_ASCII);
        ByteReader frame = body(call);
        return call.onLoop(() -> tenants.service().continueRestore(call.tenant(), ticket, frame))
                .thenApply(done -> Response.json(json -> json.writeBooleanField("done", done)));
    }

    private CompletableFuture<Response> abandonRestore(Call call) {
        String ticket = call.text("ticket");
        return call.onLoop(() -> tenants.service().abandonRestore(call.tenant(), ticket))
                .thenApply(_ -> Response.json(json -> json.writeStringField("abandoned", call.tenant())));
    }

    private static ByteReader body(Call call) {
        RequestBody body = call.request().body();
        return new ByteReader(body.array(), 0, body.length());
    }

    private record Frames(Call call, IdentityService.Backup backup) implements BodyStream {
        /** A frame that is being gathered, and one that is being sent. */
        private static final long HELD_BYTES = 3 << 20;

        @Override
        public CompletableFuture<Optional<ByteWriter>> next() {
            return call.onLoop(backup::next);
        }

        @Override
        public long heldBytes() {
            return HELD_BYTES;
        }

        @Override
        public void close() {
            Futures.detach(call.tellLoop(backup::close));
        }
    }
}
