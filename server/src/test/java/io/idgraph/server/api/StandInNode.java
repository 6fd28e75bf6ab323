package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.AuditService;
import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Metering;
import io.idgraph.cluster.api.Upgrades;
import io.idgraph.cluster.flow.Door;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.server.TestClient;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.HttpListener;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** The real API in front of a stand-in for the cluster, which has the one tenant {@code t}, and the admin key {@code key}. */
final class StandInNode implements AutoCloseable {
    private static final TenantEntry TENANT = new TenantEntry(1, "t", 0, 1, 1, List.of(1));

    /** By the name of a method of the cluster, what it returns, or an {@link Answer}. */
    final Map<String, Object> returns = new ConcurrentHashMap<>(Map.of(
            "cachedTenant",
            TENANT,
            "tenant",
            completedFuture(TENANT),
            "fixedSpelling",
            "",
            "tenantsVersion",
            0L,
            "lookupCounter",
            (IntConsumer) _ -> {},
            "limitsAnyWrites",
            false,
            "isRevoked",
            false,
            "level",
            Levels.OF_THIS_RELEASE.newest(),
            "upgradesOf",
            Upgrades.NONE));

    final AdminKeys adminKeys = new AdminKeys(List.of("key"));
    final Healthy health = new Healthy();
    /** What the node's clock has counted and {@link System#nanoTime} has not. */
    final AtomicLong suspendedNanos = new AtomicLong();

    final SystemLoop loop = new SystemLoop(InternalErrors::report, () -> System.nanoTime() + suspendedNanos.get());
    final HttpListener listener;
    final Door door;
    final Api api;
    private final InetSocketAddress address;

    interface Answer {
        Object to(Object[] arguments);
    }

    StandInNode() throws IOException {
        this(HttpLimits.forMemory(0));
    }

    StandInNode(HttpLimits limits) throws IOException {
        returns.putAll(Map.of("isOn", false, "node", "n", "nowMillis", 0L, "timesInDoubtUntil", 0L));
        returns.put("areErasuresArchived", completedFuture(Optional.empty()));
        returns.put("cachedDeletionTimeOf", 0L);
        returns.put("refreshTenants", completedFuture(null));
        listener = new HttpListener(List.of(loop), limits);
        door = Api.newDoor(2, limits);
        var backend = new Api.Backend(
                standIn(IdentityService.class),
                standIn(Administration.class),
                standIn(BackupService.class),
                standIn(Metering.class),
                standIn(AuditService.class),
                health,
                adminKeys,
                false);
        api = new Api(backend, new Metrics(), door);
        address = listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), () -> null, api);
    }

    static String request(String method, String path, String key, String body) {
        return head(method, path, key, body.length()) + body;
    }

    static String head(String method, String path, String key, int length) {
        String authorization = key == null ? "" : "Authorization: Bearer " + key + "\r\n";
        return method + " " + path + " HTTP/1.1\r\n" + authorization + "Content-Length: " + length + "\r\n\r\n";
    }

    static IdentityService.Export exportOf(Supplier<CompletableFuture<List<ProfileView>>> pages) {
        return new IdentityService.Export() {
            @Override
            public long changesDigest() {
                return 0;
            }

            @Override
            public long asOf() {
                return 1;
            }

            @Override
            public CompletableFuture<List<ProfileView>> next() {
                return pages.get();
            }

            @Override
            public void close() {}
        };
    }

    void answer(String method, Answer answer) {
        returns.put(method, answer);
    }

    /** Makes keys of the tenant, which are named by their scopes, and the write key {@code collector} for every tenant. */
    void knowKeysOfEachScope() {
        Map<KeyHash, KeyEntry> keys = new HashMap<>();
        for (KeyScope scope : KeyScope.values()) {
            KeyHash hash = KeyHash.of(Caller.textOf(scope));
            keys.put(hash, new KeyEntry(hash, "t", scope, 0, ""));
        }
        KeyHash collector = KeyHash.of("collector");
        keys.put(collector, new KeyEntry(collector, KeyEntry.EVERY_TENANT, KeyScope.WRITE, 0, ""));
        answer("cachedKey", arguments -> keys.get((KeyHash) arguments[0]));
    }

    TestClient client(String key) {
        return new TestClient("http://localhost:" + address.getPort(), key);
    }

    RawClient connect() throws IOException {
        return new RawClient(new Socket(), address);
    }

    @Override
    public void close() {
        listener.close();
        loop.close();
    }

    private <T> T standIn(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (self, method, arguments) -> {
                    Object result = method.getName().equals("within") ? self : returns.get(method.getName());
                    return result instanceof Answer answer ? answer.to(arguments) : result;
                }));
    }
}
