package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cluster.flow.Door;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.graph.policy.Policy;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.HttpListener;
import io.idgraph.server.intake.EventParser;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first requests that a process serves link hundreds of classes, mostly outside their time limits. On a busy machine
 * that takes seconds, so a node serves a lookup and a write of its own before it listens.
 */
public final class Rehearsal {
    /** The first digest and the first phone number build large tables, for which every thread that parses would wait. */
    private static final String EVENT_OF_EVERY_KIND = """
            {"ts":1,"identifiers":["device:5f0c2a9e7b1d4c638e2f9a7d3b6c1e04",\
            "phone:+14155550132","email:Ada@example.com","login:émile"]}""";

    private Rehearsal() {}

    /** The calls have a key and metrics of their own, name a tenant that does not exist, and wait for nothing. */
    public static void run(HttpListener listener, List<Api.Backend> loops) {
        byte[] event = EVENT_OF_EVERY_KIND.getBytes(UTF_8);
        var _ = new EventParser(event, event.length, Policy.DEFAULT.spelling(), System.currentTimeMillis())
                .nativeEvents(true);
        String key = UUID.randomUUID().toString();
        var keys = new AdminKeys(List.of(key));
        String tenant = UUID.randomUUID().toString();
        var metrics = new Metrics();
        Door door = Api.newDoor(2, HttpLimits.forMemory(0));
        List<Api> apis = loops.stream()
                .map(real -> new Api.Backend(
                        real.service(),
                        real.administration(),
                        real.backups(),
                        real.metering(),
                        real.audit(),
                        new Unhindered(),
                        keys,
                        false))
                .map(backend -> new Api(backend, metrics, door))
                .toList();
        String unknownKey = new Authenticator(keys, loops.getFirst().administration()).newKey();
        String lookup = "GET /v1/tenants/" + tenant + "/resolve?identifier=login:a&timeout=1";
        String write = "POST /v1/events?timeout=1";
        String events = "[{\"tenant\":\"" + tenant + "\",\"ts\":1,\"identifiers\":[\"login:a\"]}]";
        listener.rehearse(
                new LoopApis(apis),
                List.of(request(lookup, key, ""), request(write, key, events), request(write, unknownKey, events)));
    }

    private static String request(String methodAndPath, String key, String body) {
        return methodAndPath + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer " + key
                + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    /** A starting node has heard from nobody, and would turn the calls away before they had got anywhere. */
    private static final class Unhindered implements NodeHealth {
        @Override
        public @Nullable String whyNotReady() {
            return null;
        }

        @Override
        public boolean isCutOff() {
            return false;
        }

        @Override
        public long nowMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public long roughMillis() {
            return nowMillis();
        }

        @Override
        public OptionalLong sureMillis() {
            return OptionalLong.of(nowMillis());
        }
    }
}
