package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A connection to one cluster with one key. Thread-safe; make one and share it. */
public final class IdgraphClient {
    private final Caller caller;
    private final Lookups lookups;
    private final Consistency consistency;
    private final Map<String, Tenant> tenants = new ConcurrentHashMap<>();

    private IdgraphClient(Builder settings) {
        Http http = new Http(settings.key, settings.actor, settings.tls, settings.timeout, InetAddress::getAllByName);
        Router router = new Router(http, settings.urls, settings.routeToLeaders);
        RetryPolicy policy = new RetryPolicy(settings.timeout, settings.retryFor, settings.onRetry);
        this.caller = new Caller(http, router, policy);
        this.lookups = new Lookups(http, router, policy, settings.hedgeAfter);
        this.consistency = settings.consistency;
    }

    /** Any of the cluster's nodes will do as URLs. Give several, so that one can be down. */
    public static Builder builder(List<URI> urls, String key) {
        return new Builder(urls, key);
    }

    /** Makes no call: the tenant need not exist yet. */
    public Tenant tenant(String name) {
        return tenants.computeIfAbsent(name, unused -> new Tenant(caller, lookups, name, consistency));
    }

    /** Opens a writer for the events of any tenants that the key may write to. */
    public MultiTenantWriter writer() {
        return writer(EventFormat.NATIVE, MultiTenantWriter.DEFAULT_BUFFER_BYTES);
    }

    /** Opens one that holds at most this many bytes of unacknowledged events. */
    public MultiTenantWriter writer(EventFormat format, int bufferBytes) {
        return new MultiTenantWriter(this, caller, format, false, bufferBytes);
    }

    /** Opens one whose results have profile IDs, as those of {@link Tenant#writerWithProfiles()} do. */
    public MultiTenantWriter writerWithProfiles() {
        return writerWithProfiles(EventFormat.NATIVE, MultiTenantWriter.DEFAULT_BUFFER_BYTES);
    }

    public MultiTenantWriter writerWithProfiles(EventFormat format, int bufferBytes) {
        return new MultiTenantWriter(this, caller, format, true, bufferBytes);
    }

    /** Fetches the routes now, and uses them. The client does so by itself, but its first calls do not wait for that. */
    public Routes routes() {
        Routes routes = Routes.parse(caller.call(Router.ROUTES));
        caller.router().use(routes);
        return routes;
    }

    /** In order. It needs a read key for every tenant. */
    public List<String> tenantNames() {
        return List.of(Json.read(call(Request.get("v1", "tenants")).path("tenants"), String[].class));
    }

    /**
     * The next changes of up to 100,000 tenants. If none has any, waits for some as {@link Request#waiting} says.
     *
     * @param after for each tenant a cursor, or a position in digits
     * @param limit about how many changes a page may have
     */
    public ChangePages changes(Map<String, String> after, int limit, Duration wait) {
        ChangePages found = Json.readWithManyNames(
                        caller.call(ChangePages.request(after, limit, wait)), ChangePages.Answer.class)
                .sorted();
        found.pages().forEach((name, page) -> {
            if (!page.changes().isEmpty()) {
                tenant(name).observe(page.asOf());
            }
        });
        return found;
    }

    /** The keys for every tenant. They are managed with the cluster's admin key. */
    public Keys keys() {
        return new Keys(request -> call(request.under(Request.get("v1"))));
    }

    public Backups backups() {
        return new Backups(caller);
    }

    public ClusterInfo cluster() {
        return caller.call(Request.get("v1", "cluster"), ClusterInfo.class);
    }

    /** It needs the cluster's admin key, or a {@code metrics} key. */
    public Usage usage() {
        return caller.call(Request.get("v1", "usage"), Usage.class);
    }

    public Stalls stalls() {
        return caller.call(Request.get("v1", "cluster", "stalls"), Stalls.class);
    }

    /** Promises that these rebooted nodes' disks have not gone back, so that they wait for no absent node. */
    public Stalls vouch(List<String> nodes) {
        Request request = Request.of("POST", "v1", "cluster", "vouch").withJson(Map.of("nodes", nodes));
        return caller.call(request, Stalls.class);
    }

    /**
     * Raises the cluster's level to that of its nodes' release, and returns it. No node can go back afterwards. It fails
     * with 409 while a node is down or runs an older release.
     */
    public int finalizeUpgrade() {
        return call(Request.of("POST", "v1", "cluster", "upgrade", "finalize"))
                .path("level")
                .asInt();
    }

    /** Begins the comparison of replicas with this ID, or says how far it has got. */
    public Comparison compareReplicas(long id) {
        return caller.call(Request.of("POST", "v1", "cluster", "compare").withJson(Map.of("id", id)), Comparison.class);
    }

    /** Prepares a restore from an absolute path that every node can reach, or from {@code s3://BUCKET/PREFIX}. */
    public Restore restore(String url) {
        return new Restore(caller, url);
    }

    /** A page of who did what besides linking. Null arguments leave nothing out. It needs the cluster's admin key. */
    public AuditPage audit(
            @Nullable String tenant, @Nullable Instant from, @Nullable Instant to, @Nullable String cursor) {
        Request request = Request.get("v1", "audit")
                .with("tenant", tenant)
                .with("from", from)
                .with("to", to);
        return caller.call(request.with("cursor", cursor), AuditPage.class);
    }

    /** It needs a {@code metrics} key or the cluster's admin key. */
    public Activity activity() {
        return caller.call(Request.get("v1", "cluster", "activity"), Activity.class);
    }

    public Census census() {
        return caller.call(Request.get("v1", "cluster", "census"), Census.class);
    }

    /** Lets the tenants' keys work again after a restore. Revoke first those that were revoked since the backup. */
    public void resumeKeys() {
        call(Request.of("POST", "v1", "keys", "resume"));
    }

    /** Promises that a decommissioned node will never run again, so that revocations no longer wait for it. */
    public void declareDead(String node) {
        call(Request.of("POST", "v1", "nodes", node, "dead"));
    }

    /** Makes any call of the API. Its path starts at the root, with {@code v1}. */
    public JsonNode call(Request request) {
        JsonNode answer = caller.call(request, JsonNode.class);
        if (request.mayPostDecisions() && answer.findValuesAsText("status").contains("retry")) {
            caller.awaitExpiry(caller.lastExpiry());
        }
        return answer;
    }

    /** The cluster's time in epoch milliseconds. Empty unless most clocks have confirmed some node's that answers. */
    public OptionalLong time() {
        return caller.clusterTime();
    }

    /** Settings of a client. */
    public static final class Builder {
        private final List<URI> urls;
        private final String key;
        private @Nullable String actor;
        private @Nullable SSLContext tls;
        private Duration timeout = Http.ANSWER_TIME;
        private Duration hedgeAfter = Duration.ofMillis(10);
        private Duration retryFor = Duration.ofMinutes(1);
        private Consumer<IdgraphException> onRetry = failure -> {};
        private boolean routeToLeaders = true;
        private Consistency consistency = Consistency.LATEST;

        private Builder(List<URI> urls, String key) {
            if (urls.isEmpty()) {
                throw new IllegalArgumentException("give at least one node's URL");
            }
            for (URI url : urls) {
                if (!url.toString().matches("https?://[^/?#]+/?") || Dialer.authorityOf(url) == null) {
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
            this.tls = TlsTrust.only(pem);
            return this;
        }

        /** How long one attempt may take. The default, 10 seconds, is just over the time in which nodes answer. */
        public Builder timeout(Duration timeout) {
            this.timeout = timeout;
            return this;
        }

        /**
         * How long a single lookup waits before it asks a second replica, unless three usual round trips or half its
         * deadline are a better guide. The default is 10 ms.
         */
        public Builder hedgeAfter(Duration delay) {
            this.hedgeAfter = delay;
            return this;
        }

        /** How long a call may take with its retries. The default is one minute. With zero there is one attempt. Otherwise a writer waits out overload for as long as it lasts. */
        public Builder retryFor(Duration retryFor) {
            this.retryFor = retryFor;
            return this;
        }

        /** Is told of each failure that the client is about to retry. If it throws, the call or the tenant's events fail with that. */
        public Builder onRetry(Consumer<IdgraphException> listener) {
            this.onRetry = listener;
            return this;
        }

        /** Turn this off to use only the given URLs, as behind a load balancer. */
        public Builder routeToLeaders(boolean enabled) {
            this.routeToLeaders = enabled;
            return this;
        }

        /** Says on whose behalf it acts, such as an employee's name. The audit keeps that, so it must not be a customer's. */
        public Builder actor(String name) {
            if (!name.matches("[ -~]{1,200}")) {
                throw new IllegalArgumentException("an actor is 1 to 200 printable ASCII characters");
            }
            this.actor = name;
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
