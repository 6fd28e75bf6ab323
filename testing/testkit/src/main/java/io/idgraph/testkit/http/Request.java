package io.idgraph.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.model.Policy;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The calls of the API. */
public record Request(String method, String target, byte[] body) {
    public static Request get(String target) {
        return new Request("GET", target, new byte[0]);
    }

    public static Request cluster() {
        return get("/v1/cluster");
    }

    public static Request routes() {
        return get("/v1/routes");
    }

    public static Request putTenant(String tenant, Policy policy, int partitions) {
        return new Request("PUT", path(tenant), Json.policy(policy, partitions));
    }

    public static Request partitions(String tenant, int partitions) {
        return new Request("PUT", path(tenant), Json.bytes(Map.of("partitions", partitions)));
    }

    public static Request phoneRegion(String tenant, String region) {
        return new Request("PUT", path(tenant), Json.bytes(Map.of("phone_region", region)));
    }

    public static Request decommission(String node) {
        return new Request("POST", "/v1/nodes/" + node + "/decommission", new byte[0]);
    }

    public static Request tenant(String tenant) {
        return get(path(tenant));
    }

    public static Request events(String tenant, byte[] jsonLines) {
        return new Request("POST", path(tenant) + "/events", jsonLines);
    }

    /** Each event names its tenant. */
    public static Request eventsOfManyTenants(byte[] jsonLines) {
        return new Request("POST", "/v1/events", jsonLines);
    }

    /** Only for a request that has no parameters yet. */
    public Request within(Duration timeout) {
        return new Request(method, target + "?timeout=" + timeout.toMillis(), body);
    }

    public static Request resolve(String tenant, String identifier, boolean members, long atLeast) {
        return get(path(tenant) + "/resolve?identifier=" + encode(identifier) + "&" + options(members, atLeast));
    }

    public static Request resolveAll(String tenant, List<String> identifiers, boolean members, long atLeast) {
        return new Request("POST", path(tenant) + "/resolve", Json.lookup(identifiers, members, atLeast));
    }

    public static Request profile(String tenant, String id, boolean members, long atLeast) {
        return get(path(tenant) + "/profiles/" + id + "?" + options(members, atLeast));
    }

    public static Request links(String tenant, String identifier) {
        return get(path(tenant) + "/links?identifier=" + encode(identifier));
    }

    public static Request explain(String tenant, String from, String to) {
        return get(path(tenant) + "/explain?from=" + encode(from) + "&to=" + encode(to));
    }

    public static Request log(String tenant, long after, int limit) {
        return get(path(tenant) + "/log?after=" + after + "&limit=" + limit);
    }

    public static Request changes(String tenant, long after, int limit) {
        return get(path(tenant) + "/changes?after=" + after + "&limit=" + limit);
    }

    public static Request blocked(String tenant) {
        return get(path(tenant) + "/blocked?limit=1000");
    }

    public static Request heldOf(String tenant, String identifier) {
        return get(path(tenant) + "/held?identifier=" + encode(identifier));
    }

    public static Request export(String tenant) {
        return get(path(tenant) + "/export");
    }

    public boolean isWrite() {
        return target.endsWith("/events");
    }

    @Override
    public String toString() {
        return method + " " + target;
    }

    private static String path(String tenant) {
        return "/v1/tenants/" + tenant;
    }

    private static String options(boolean members, long atLeast) {
        return "members=" + members + (atLeast == Read.LATEST ? "" : "&at_least=" + atLeast);
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
