package io.idgraph.server.api;

import io.idgraph.cluster.api.AuditService;
import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Metering;
import io.idgraph.cluster.flow.Door;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.graph.identifier.InvalidIdentifierException;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.Application;
import io.idgraph.server.http.Application.Admission;
import io.idgraph.server.http.Application.Work;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Response;
import io.idgraph.server.http.SingleLookups;
import io.idgraph.server.intake.MalformedJsonException;
import io.idgraph.server.intake.RequestTooLargeException;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The HTTP API: routes each request, checks its key, and turns failures into answers. */
public final class Api implements Application {
    private static final int TENANT_NAME_LENGTH_MAX = 63;

    private final List<Route> routes;
    private final Router router;
    private final QueryCheck queryCheck;
    private final Authenticator authenticator;
    private final Set<String> eventPaths;
    private final MeantTenant meant;
    private final AuditTrail audit;
    private final WriteAdmission writes;
    private final Metrics metrics;
    private final NodeHealth health;
    private final ReadShares readShares = new ReadShares();
    private final ThreadLocal<LookupWorkbench> workbenches;
    private final LookupCalls lookupCalls;

    /**
     * What the API serves.
     *
     * @param openMetrics whether {@code /metrics} may be read without the admin key
     */
    public record Backend(
            IdentityService service,
            Administration administration,
            BackupService backups,
            Metering metering,
            AuditService audit,
            NodeHealth health,
            AdminKeys adminKeys,
            boolean openMetrics) {}

    /** @param door the one of the process, which all its loops share */
    public Api(Backend backend, Metrics metrics, Door door) {
        this.metrics = metrics;
        health = backend.health();
        authenticator = new Authenticator(backend.adminKeys(), backend.administration());
        Tenants tenants = new Tenants(
                backend.service(),
                backend.administration(),
                new MonotonicReads.Room(),
                new QuotaGate(backend.metering()));
        meant = tenants.meant();
        writes = new WriteAdmission(door, authenticator, health);
        audit = new AuditTrail(backend.audit(), backend.administration());
        var intake = new EventIntake(
                backend.service(),
                metrics,
                health,
                writes,
                audit,
                () -> backend.administration().level());
        workbenches = ThreadLocal.withInitial(() -> new LookupWorkbench(tenants, metrics));
        lookupCalls = new LookupCalls(tenants, new LongParses(), new TableReads(tenants, workbenches));
        routes = Stream.of(
                        new IntakeCalls(tenants, authenticator, metrics, intake, backend.backups()).routes(),
                        lookupCalls.routes(),
                        new ProfileCalls(tenants).routes(),
                        new SubjectCalls(tenants).routes(),
                        new RecoveryCalls(tenants).routes(),
                        new FeedCalls(tenants, readShares, authenticator).routes(),
                        new RouteCalls(backend.service(), backend.administration()).routes(),
                        new TenantCalls(tenants, health).routes(),
                        new QuotaCalls(tenants, backend.metering()).routes(),
                        new DeletionCalls(tenants, backend.backups()).routes(),
                        new RestoreCalls(backend.service()).routes(),
                        new BackupCalls(backend.backups()).routes(),
                        new KeyCalls(tenants, backend.backups(), authenticator, health).routes(),
                        new AuditCalls(backend.audit()).routes(),
                        new OperatorCalls(backend, metrics, authenticator).routes(),
                        StaticFiles.routes())
                .flatMap(List::stream)
                .toList();
        router = new Router(routes);
        eventPaths = routes.stream()
                .filter(route -> route.kind() == Route.Kind.EVENTS)
                .map(Route::path)
                .collect(Collectors.toSet());
        metrics.classify(routes);
        queryCheck = new QueryCheck(routes);
        rehearse();
    }

    public static Door newDoor(int cores, HttpLimits limits) {
        return new Door(
                Door.Bounds.of(cores, limits.inFlightBytes()),
                () -> System.nanoTime() / 1_000_000,
                CompletableFuture.delayedExecutor(Door.CHECK_MILLIS, TimeUnit.MILLISECONDS, Runnable::run));
    }

    @Override
    public CompletableFuture<Admission> admit(Request request) {
        Router.Match match = router.match(request.method(), request.path());
        Access access = match.route().access();
        request.setLabel(match.route().path());
        boolean hasKeyInPath = access == Access.SEGMENT && !match.parameters().isEmpty();
        Caller known = access == Access.OPEN || hasKeyInPath ? null : authenticator.recognise(request);
        if (known != null) {
            return CompletableFuture.completedFuture(admit(match, request, known));
        }
        String key = hasKeyInPath
                ? match.parameters().getFirst()
                : access == Access.OPEN ? null : Authenticator.headerKey(request, access == Access.SEGMENT);
        if (access == Access.OPEN || (access == Access.SEGMENT && key == null)) {
            return CompletableFuture.completedFuture(
                    admit(match.route(), new Call(request, match.parameters(), null, null)));
        }
        CompletableFuture<Caller> caller = authenticator.identify(key, request);
        if (!caller.isDone() && access != Access.SEGMENT) {
            caller = request.within(new Call(request, match.parameters(), null, null).timeoutMillis(), caller);
        }
        return caller.thenApply(identified -> admit(match, request, identified));
    }

    @Override
    public @Nullable Shortcut shortcut(Request request) {
        Caller caller = request.pathEndsWith(LookupCalls.PATH_END) ? authenticator.recognise(request) : null;
        if (caller == null) {
            return null;
        }
        try {
            Router.Match match = router.match(request.method(), request.path());
            Route route = match.route();
            if (route.isGet() || !route.path().endsWith(LookupCalls.PATH_END)) {
                return null;
            }
            request.setLabel(route.path());
            Call call = allow(match, request, caller);
            check(route, call);
            return MeantTenant.isStatedBy(call) ? null : new LocalBatch(call, workbenches.get());
        } catch (HttpError refused) {
            return null;
        }
    }

    @Override
    public @Nullable SingleLookups singleLookups(Request request) {
        Caller caller = request.pathEndsWith(LookupCalls.PATH_END) ? authenticator.recognise(request) : null;
        if (caller == null || !Access.RESOLVE.allows(caller.scope())) {
            return null;
        }
        BooleanSupplier keyStands = authenticator.watch(request);
        return new ConnectionLookups(
                request, caller, () -> keyStands.getAsBoolean() && !health.isCutOff(), workbenches.get(), lookupCalls);
    }

    @Override
    public Response failure(Throwable thrown) {
        return errorOf(thrown).toResponse();
    }

    @Override
    public void failed(Request request, Throwable thrown) {
        if (WriteOrder.isUnavailable(thrown)) {
            stopWritesBehind(request);
        } else if (errorOf(thrown).status() == 503) {
            request.ifPipelining(() -> stopWritesBehind(request));
        }
    }

    @Override
    public void answered(Request request, int status, long nanos) {
        metrics.answered(request.label(), status, nanos);
        request.answered(status);
        if (status == 429) {
            stopWritesBehind(request);
        } else if (status > 400 && status < 500 && eventPaths.contains(request.label())) {
            // Its client may send the events again. Behind a body that is unread, no later request can be seen yet.
            if (status == 408 || status == 410 || status == 413) {
                stopWritesBehind(request);
            } else {
                request.ifPipelining(() -> stopWritesBehind(request));
            }
        }
    }

    List<Route> routes() {
        return routes;
    }

    /**
     * A first request loads some 500 library classes outside its time limit, which takes over a second on a busy
     * machine. That is done here, before the node listens.
     */
    private void rehearse() {
        JsonBody.rehearse();
        new Metrics().answered("", failure(HttpError.unavailable("")).status().code(), 0);
    }

    private void stopWritesBehind(Request request) {
        Router.Match match = router.match(request.method(), request.path());
        if (match.route().kind() == Route.Kind.EVENTS || request.method().equals(HttpMethod.PUT)) {
            WriteOrder.stopBehind(request, tenantInPath(match));
        }
    }

    private Admission admit(Router.Match match, Request request, Caller caller) {
        Route route = match.route();
        try {
            return admit(route, allow(match, request, caller));
        } catch (HttpError refusal) {
            if (refusal.status() == 403) {
                audit.noteForbidden(route, queryCheck.operationOf(route), request, caller, tenantInPath(match));
            }
            throw refusal;
        }
    }

    private static Call allow(Router.Match match, Request request, Caller caller) {
        String named = tenantInPath(match);
        caller.require(match.route().access(), named);
        if (caller.scope() == KeyScope.ADMIN) {
            // No node can tell whether its refusal was read, and a retraction must never pass the write before it.
            request.assumePipelining();
        }
        if (named != null && !named.equals(caller.tenant()) && !isTenantName(named)) {
            throw HttpError.malformed("a tenant's name must match [a-z0-9][a-z0-9_-]{0,62}");
        }
        return new Call(request, match.parameters(), caller, named == null ? caller.tenant() : named);
    }

    /** A regular expression would cost as much as routing does. */
    static boolean isTenantName(String name) {
        boolean valid = !name.isEmpty() && name.length() <= TENANT_NAME_LENGTH_MAX;
        for (int i = 0; valid && i < name.length(); i++) {
            char c = name.charAt(i);
            valid = (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || (i > 0 && (c == '_' || c == '-'));
        }
        return valid;
    }

    private void check(Route route, Call call) {
        queryCheck.check(route, call.request());
        if (health.isCutOff() && (route.kind().isQuick() || route.path().startsWith(Route.TENANT))) {
            throw HttpError.unavailable(NodeHealth.CUT_OFF);
        }
        if (!health.knowsCluster() && !servesWithoutCatalog(route)) {
            throw HttpError.unavailable("this node has not joined its cluster yet; try another");
        }
        route.gate().check(call);
    }

    /** An operator needs these to find out why, and to recover the cluster. The others would take it for empty. */
    private static boolean servesWithoutCatalog(Route route) {
        String path = route.path();
        return !path.startsWith("/v1/")
                || path.startsWith("/v1/cluster")
                || path.equals("/v1/key")
                || path.equals("/v1/openapi.json");
    }

    private Admission admit(Route route, Call call) {
        check(route, call);
        boolean hasKey = call.caller() != null;
        String account = call.account();
        int maxBodyBytes =
                hasKey ? route.maxBodyBytes() : Math.min(route.maxBodyBytes(), IntakeCalls.KEYLESS_BYTES_MAX);
        return new Admission(
                route.kind() == Route.Kind.PROBE ? PROBES : account,
                call.rank(),
                hasKey ? route.kind().work : Work.OTHER,
                maxBodyBytes,
                () -> route.kind() == Route.Kind.EVENTS
                        ? writes.beforeBody(call)
                        : CompletableFuture.completedFuture(true),
                () -> audit.around(
                        route,
                        queryCheck.operationOf(route),
                        call,
                        () -> authenticator.ifKeyStands(call, () -> meant.ifItStands(call, () -> serve(route, call)))));
    }

    /** What a read has found after a wait may date from after its key's revocation. */
    private CompletableFuture<Response> withheldIfRevoked(Call call, CompletableFuture<Response> answer) {
        if (answer.isDone()) {
            return answer;
        }
        return answer.thenCompose(response -> authenticator
                .ifKeyStands(call, () -> CompletableFuture.completedFuture(response))
                .whenComplete((_, thrown) -> {
                    if (thrown != null) {
                        response.discard();
                    }
                }));
    }

    private CompletableFuture<Response> serve(Route route, Call call) {
        Route.Handler handler = route.handler();
        return switch (route.kind()) {
            case LOOKUP -> withheldIfRevoked(call, readShares.lookup(call, () -> handler.serve(call)));
            case READ -> withheldIfRevoked(call, readShares.read(call, () -> handler.serve(call)));
            case PROBE -> handler.serve(call);
            case EVENTS, OTHER -> {
                call.countFromSending(health, route.access());
                yield call.unlessGivenUp(route.access(), () -> handler.serve(call));
            }
        };
    }

    private static @Nullable String tenantInPath(Router.Match match) {
        return match.route().path().startsWith(Route.TENANT)
                ? match.parameters().getFirst()
                : null;
    }

    static HttpError errorOf(Throwable thrown) {
        return switch (thrown) {
            case CompletionException wrapper when wrapper.getCause() != null -> errorOf(wrapper.getCause());
            case HttpError error -> error;
            case MalformedJsonException _ -> HttpError.malformed("" + thrown.getMessage());
            case InvalidIdentifierException _ -> HttpError.malformed("invalid identifier: " + thrown.getMessage());
            case RequestTooLargeException _ -> HttpError.tooLarge("" + thrown.getMessage());
            default -> errorOf(ServiceException.of(thrown));
        };
    }

    private static HttpError errorOf(ServiceException error) {
        String message = error.getMessage();
        return switch (error.failure()) {
            case INVALID -> HttpError.malformed(message);
            case UNKNOWN_TENANT -> new HttpError(404, "unknown_tenant", message);
            case NOT_FOUND -> new HttpError(404, "not_found", message);
            case CONFLICT -> new HttpError(409, "conflict", message);
            case POSITION_AHEAD -> new HttpError(409, "position_ahead", message);
            case SET_ASIDE -> new HttpError(503, "set_aside", message);
            case GONE -> new HttpError(410, "gone", message);
            case TOO_LARGE -> HttpError.tooLarge(message);
            case OVER_QUOTA -> HttpError.overQuota(message, 1);
            case OVERLOADED -> HttpError.overloaded(message);
            case UNAVAILABLE -> HttpError.unavailable(message);
            default -> HttpError.unavailable("the cluster is rearranging itself; send the request again");
        };
    }
}
