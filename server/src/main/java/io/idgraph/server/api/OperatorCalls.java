package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.Usage;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The calls about the cluster and this node. */
record OperatorCalls(Api.Backend backend, Metrics metrics, Authenticator authenticator) {
    private static final String STANDING_STILL = "the node's protocol thread is standing still";
    private static final long HEALTH_MILLIS = 5_000;
    private static final long LOOP_STILL_MILLIS_MAX = 1_500;

    List<Route> routes() {
        return List.of(
                Route.get("/v1/cluster", Access.CLUSTER_ADMIN, this::cluster),
                Route.get("/v1/cluster/activity", Access.METRICS, this::activity),
                Route.get("/v1/cluster/stalls", Access.CLUSTER_ADMIN, this::stalls),
                Route.post("/v1/cluster/accept-loss", Access.CLUSTER_ADMIN, this::acceptLoss),
                Route.post("/v1/cluster/vouch", Access.CLUSTER_ADMIN, this::vouch),
                Route.post("/v1/cluster/compare", Access.CLUSTER_ADMIN, this::compare),
                Route.post("/v1/cluster/upgrade/finalize", Access.CLUSTER_ADMIN, this::finalizeUpgrade),
                Route.get("/v1/cluster/census", Access.CLUSTER_ADMIN, this::census),
                Route.get("/v1/tenants", Access.READ_EVERY_TENANT, this::tenants),
                Route.post("/v1/nodes/{id}/decommission", Access.CLUSTER_ADMIN, this::decommission),
                Route.post("/v1/nodes/{id}/dead", Access.CLUSTER_ADMIN, this::declareDead),
                Route.get("/metrics", backend.openMetrics() ? Access.OPEN : Access.METRICS, this::scrape)
                        .as(Route.Kind.PROBE),
                Route.get("/healthz", Access.OPEN, OperatorCalls::health).as(Route.Kind.PROBE),
                Route.get("/readyz", Access.OPEN, this::readiness).as(Route.Kind.PROBE));
    }

    private record Overview(String id, int level, ClusterView view, List<String> unconfirmed) {}

    private CompletableFuture<Response> cluster(Call call) {
        Administration administration = backend.administration();
        return call.onLoop(() -> administration
                        .cluster()
                        .thenApply(view -> new Overview(
                                administration.clusterId(),
                                administration.level(),
                                view,
                                administration.cachedUnconfirmedLeavers())))
                .thenApply(overview -> Response.json(json -> {
                    ClusterView view = overview.view();
                    json.writeStringField("id", overview.id());
                    json.writeNumberField("level", overview.level());
                    JsonParts.texts(json, "unconfirmed_nodes", overview.unconfirmed());
                    JsonParts.objects(json, "nodes", view.nodes(), node -> {
                        json.writeStringField("id", node.id());
                        json.writeStringField("url", node.url());
                        json.writeStringField("state", node.state().name().toLowerCase(Locale.ROOT));
                        json.writeStringField("zone", node.zone());
                        json.writeNumberField("cell", node.cell());
                        json.writeNumberField("bytes", node.bytes());
                        json.writeNumberField("min_level", node.levels().oldest());
                        json.writeNumberField("max_level", node.levels().newest());
                    });
                    JsonParts.objects(json, "shards", view.shards(), shard -> {
                        json.writeNumberField("id", shard.id());
                        json.writeStringField("leader", shard.leader());
                        JsonParts.texts(json, "replicas", shard.replicas());
                        json.writeNumberField("bytes", shard.bytes());
                    });
                    JsonParts.objects(json, "problems", view.problems(), found -> {
                        json.writeStringField("node", found.node());
                        json.writeStringField("kind", found.problem().kind());
                        json.writeStringField("message", found.problem().message());
                    });
                    json.writeObjectFieldStart("control");
                    json.writeStringField("leader", view.controlLeader());
                    JsonParts.texts(json, "replicas", view.controlReplicas());
                    json.writeEndObject();
                }));
    }

    private CompletableFuture<Response> activity(Call call) {
        return call.inTime(_ -> backend.metering().activity())
                .thenApply(found -> Response.json(json -> {
                    json.writeObjectFieldStart("nodes");
                    for (var node : found.byNode().entrySet()) {
                        json.writeFieldName(node.getKey());
                        json.writeRawValue(node.getValue());
                    }
                    json.writeEndObject();
                    JsonParts.texts(json, "missing_nodes", found.missingNodes());
                }));
    }

    private CompletableFuture<Response> finalizeUpgrade(Call call) {
        return call.inTime(limit -> backend.administration().within(limit).finalizeUpgrade())
                .thenApply(level -> Response.json(json -> json.writeNumberField("level", level)));
    }

    private CompletableFuture<Response> stalls(Call call) {
        return call.onLoop(backend.administration()::stalls).thenApply(OperatorCalls::stallsResponse);
    }

    private CompletableFuture<Response> acceptLoss(Call call) {
        List<String> gone = nodeIds(call, "gone", "that will never return; it may be empty");
        return call.inTime(_ -> backend.administration().acceptLoss(gone)).thenApply(OperatorCalls::stallsResponse);
    }

    private CompletableFuture<Response> vouch(Call call) {
        List<String> nodes = nodeIds(call, "nodes", "whose disks have not gone back");
        return call.inTime(_ -> backend.administration().vouch(nodes)).thenApply(OperatorCalls::stallsResponse);
    }

    /** The field is required, so that no bare POST can lose data. */
    private static List<String> nodeIds(Call call, String field, String which) {
        JsonNode ids = JsonBody.read(call, List.of(field)).path(field);
        JsonBody.require(
                ids.isArray() && ids.valueStream().allMatch(JsonNode::isTextual),
                field + " must list the IDs of the nodes " + which);
        return ids.valueStream().map(JsonNode::asText).toList();
    }

    private static Response stallsResponse(StallReport report) {
        return Response.json(json -> {
            JsonParts.objects(
                    json, "stalls", report.stalls().stream().map(Stall::byNode).toList(), stall -> {
                        json.writeNumberField("id", stall.group());
                        json.writeStringField("best", stall.best());
                        JsonParts.texts(json, "absent", stall.absent());
                        JsonParts.texts(json, "forgetful", stall.forgetful());
                        JsonParts.texts(json, "unproven", stall.unproven());
                        json.writeBooleanField("reopening", stall.isReopening());
                        json.writeStringField("cause", stall.cause().name().toLowerCase(Locale.ROOT));
                        json.writeStringField("explanation", stall.explanation());
                    });
            JsonParts.texts(json, "silent_nodes", LoopIds.nodesOf(report.silentNodes()));
        });
    }

    private CompletableFuture<Response> compare(Call call) {
        JsonNode id = JsonBody.read(call, List.of("id")).path("id");
        JsonBody.require(
                id.isIntegralNumber() && id.canConvertToLong(), "id must be a whole number that names this comparison");
        return call.inTime(limit -> backend.service().within(limit).compareReplicas(id.asLong()))
                .thenApply(shards -> Response.json(json -> JsonParts.objects(json, "shards", shards, shard -> {
                    json.writeNumberField("id", shard.shard());
                    json.writeStringField("state", shard.state().name().toLowerCase(Locale.ROOT));
                    JsonParts.texts(json, "nodes", LoopIds.nodesOf(shard.nodes()));
                })));
    }

    private CompletableFuture<Response> tenants(Call call) {
        return call.inTime(limit -> backend.administration().within(limit).tenants())
                .thenApply(tenants -> Response.json(json -> JsonParts.texts(
                        json, "tenants", tenants.stream().map(TenantEntry::name).toList())));
    }

    private CompletableFuture<Response> decommission(Call call) {
        String node = call.parameters().getFirst();
        return call.inTime(limit -> backend.administration().within(limit).decommission(node))
                .thenApply(_ -> Response.json(json -> {
                    json.writeStringField("id", node);
                    json.writeStringField("state", "draining");
                }));
    }

    private CompletableFuture<Response> declareDead(Call call) {
        String node = call.parameters().getFirst();
        return call.inTime(limit -> backend.administration().within(limit).declareDead(node))
                .thenApply(_ -> Response.json(json -> {
                    json.writeStringField("id", node);
                    json.writeStringField("state", "dead");
                }));
    }

    private CompletableFuture<Response> census(Call call) {
        return call.inTime(limit -> backend.administration().within(limit).census())
                .thenApply(census -> Response.json(json -> {
                    json.writeBooleanField("open", census.isOpen());
                    json.writeNumberField("last_ended", census.lastEnded());
                    json.writeBooleanField("keys_suspended", census.areKeysSuspended());
                    JsonParts.objects(
                            json, "tenants", List.copyOf(census.verdicts().entrySet()), tenant -> {
                                json.writeStringField("name", tenant.getKey());
                                json.writeNumberField(
                                        "census", tenant.getValue().census());
                                json.writeNumberField(
                                        "position", tenant.getValue().position());
                                json.writeNumberField(
                                        "furthest", tenant.getValue().furthest());
                                json.writeStringField(
                                        "set_aside", tenant.getValue().cause());
                            });
                }));
    }

    private CompletableFuture<Response> scrape(Call call) {
        return call.request()
                .onOwnThread(busiestTenants(call)
                        .thenCompose(tenants -> metrics.readGauges().thenApply(_ -> tenants)))
                .thenApply(tenants -> Response.of(
                        "text/plain; version=0.0.4; charset=utf-8",
                        new ByteWriter().raw((metrics.scrape() + TenantMetrics.scrape(tenants)).getBytes(UTF_8))));
    }

    /** Even open metrics name tenants only to a key that may read their usage. */
    private CompletableFuture<Map<String, Usage>> busiestTenants(Call call) {
        if (call.caller() != null) {
            return metrics.tenants().read();
        }
        return Futures.attempt(
                        () -> authenticator.identify(Authenticator.headerKey(call.request(), false), call.request()))
                .thenCompose(caller -> {
                    caller.require(Access.METRICS, null);
                    return metrics.tenants().read();
                })
                .exceptionally(_ -> Map.of());
    }

    /** Goes through the loop, so that a node whose loop is stuck does not look alive. */
    private static CompletableFuture<Response> health(Call call) {
        if (call.request().loopStillMillis() > HEALTH_MILLIS) {
            throw HttpError.unavailable(STANDING_STILL);
        }
        return call.request().within(HEALTH_MILLIS, call.onLoop(() -> completedFuture(status("alive"))));
    }

    private CompletableFuture<Response> readiness(Call call) {
        // What the node says of itself is worked out on the loop, and is as old as the loop's last turn.
        String obstacle = call.request().loopStillMillis() > LOOP_STILL_MILLIS_MAX
                ? STANDING_STILL
                : backend.health().whyNotReady();
        if (obstacle != null) {
            throw HttpError.unavailable(obstacle);
        }
        if (call.flag("caught_up") && backend.health().isRecovering()) {
            throw HttpError.unavailable("this node serves, but is still recovering");
        }
        return completedFuture(status("ready"));
    }

    private static Response status(String text) {
        return Response.json(json -> json.writeStringField("status", text));
    }
}
