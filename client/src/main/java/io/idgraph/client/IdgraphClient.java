package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A connection to one cluster with one key. Thread-safe; make one and share it. */
public final class IdgraphClient {
    static final Request CLUSTER = Request.get("v1", "cluster");

    private final Caller caller;
    private final Consistency consistency;
    private final Map<String, Tenant> tenants = new ConcurrentHashMap<>();

    private IdgraphClient(Builder settings) {
        Http http = new Http(settings.key, settings.tls, settings.timeout);
        Router router = new Router(http, settings.urls, settings.routeToLeaders);
        this.caller = new Caller(http, router, settings.retryFor, settings.onRetry);
        this.consistency = settings.consistency;
    }

    /** Any of the cluster's nodes will do as URLs. Give several, so that one can be down. */
    public static Builder builder(List<URI> urls, String key) {
        return new Builder(urls, key);
    }

    /** Makes no call: the tenant need not exist yet. */
    public Tenant tenant(String name) {
        return tenants.computeIfAbsent(name, unused -> new Tenant(caller, name, consistency));
    }

    /** The keys for every tenant. They are managed with the cluster's admin key. */
    public Keys keys() {
        return new Keys(request -> call(request.under(Request.get("v1"))));
    }

    public ClusterInfo cluster() {
        return Json.read(caller.call(null, CLUSTER, Http.WHOLE), ClusterInfo.class);
    }

    public Stalls stalls() {
        return Json.read(caller.call(null, Request.get("v1", "cluster", "stalls"), Http.WHOLE), Stalls.class);
    }

    /** Promises that these rebooted nodes' disks have not gone back, so that they wait for no absent node. */
    public Stalls vouch(List<String> nodes) {
        Request request = Request.of("POST", "v1", "cluster", "vouch").withJson(Map.of("nodes", nodes));
        return Json.read(caller.call(null, request, Http.WHOLE), Stalls.class);
    }

    /** Makes any call of the API. Its path starts at the root, with {@code v1}. */
    public JsonNode call(Request request) {
        return Json.read(caller.call(null, request, Http.WHOLE), JsonNode.class);
    }

    /** Settings of a client. */
    public static final class Builder {
        private final List<URI> urls;
        private final String key;
        private @Nullable SSLContext tls;
        private Duration timeout = Duration.ofSeconds(10);
        private Duration retryFor = Duration.ofMinutes(1);
        private Consumer<IdgraphException> onRetry = failure -> {};
        private boolean routeToLeaders = true;
        private Consistency consistency = Consistency.LATEST;

        private Builder(List<URI> urls, String key) {
            if (urls.isEmpty()) {
                throw new IllegalArgumentException("give at least one node's URL");
            }
            for (URI url : urls) {
                if (!url.toString().matches("https?://[^/?#]+/?") || url.getHost() == null) {
                    throw new IllegalArgumentException("a node's URL looks like https://host:7400, not " + url);
                }
            }
            if (!key.matches("[!-~]+")) {
                throw new IllegalArgumentException("a key is printable ASCII with no spaces");
            }
            this.urls = List.copyOf(urls);
            this.key = key;
        }

        /** Trusts the authorities in this PEM file in place of the JVM's. */
        public Builder caFile(Path pem) {
            this.tls = Trust.only(pem);
            return this;
        }

        /** How long one attempt may take. The default, 10 seconds, is just over the time in which nodes answer. */
        public Builder timeout(Duration timeout) {
            this.timeout = timeout;
            return this;
        }

        /** How long a call is repeated after a 429, a 503 or no answer. The default is one minute. */
        public Builder retryFor(Duration retryFor) {
            this.retryFor = retryFor;
            return this;
        }

        /** Is told of each failure that the client is about to retry. */
        public Builder onRetry(Consumer<IdgraphException> listener) {
            this.onRetry = listener;
            return this;
        }

        /** Turn this off to use only the given URLs, as behind a load balancer. */
        public Builder routeToLeaders(boolean enabled) {
            this.routeToLeaders = enabled;
            return this;
        }

        public Builder consistency(Consistency consistency) {
            this.consistency = consistency;
            return this;
        }

        public IdgraphClient build() {
            return new IdgraphClient(this);
        }
    }
}
