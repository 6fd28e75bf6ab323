package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.server.http.Application;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Rank;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Standstills;
import io.idgraph.server.http.Standstills.Standstill;
import io.idgraph.server.intake.MemberFields;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that has been routed and allowed, with typed access to its query. A parameter that is empty counts as
 * absent.
 *
 * @param parameters the varying parts of the path
 * @param caller null if no key was needed, or none has been seen yet
 * @param knownTenant the tenant that the path names, or else the one that the key belongs to
 */
record Call(
        Request request,
        List<String> parameters,
        @Nullable Caller caller,
        @Nullable String knownTenant) {
    /** Clients are promised an answer within 8 seconds. */
    static final long TIMEOUT_MILLIS_MAX = 7_000;

    /** Whose share of the node the call uses. */
    String account() {
        return knownTenant != null ? knownTenant : caller != null ? caller.account() : Application.KEYLESS;
    }

    Rank rank() {
        return caller == null ? Rank.KEYLESS : caller.rank();
    }

    /** For queues, in which an account's stronger keys must not wait behind its weaker. */
    String line() {
        return account() + '/' + rank();
    }

    String tenant() {
        return Objects.requireNonNull(knownTenant);
    }

    /** Those that the query asks for. See {@link Tenants#allow}. */
    MemberFilter members() {
        String types = text("types");
        return MemberFilter.of(
                flag("members"),
                types == null ? null : MemberFields.checkedTypes(List.of(types.split(",", -1))),
                number("limit", 1, 0));
    }

    <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> work) {
        return request.onLoop(work);
    }

    /** For work that grows with the number of tenants, and so would hold up this thread's other calls. */
    <T> CompletableFuture<T> aside(Supplier<T> work) {
        return request.onOwnThread(CompletableFuture.supplyAsync(work));
    }

    /** The one limit of all the call's steps, counted from its arrival. */
    TimeLimit limit() {
        return request.limit(timeoutMillis());
    }

    /** The same for work that goes on after a shorter {@code timeout} has ended the call. */
    TimeLimit longestLimit() {
        return request.limit(TIMEOUT_MILLIS_MAX).awaitedFor(limit());
    }

    /** Runs the work on the loop unless the call's time is over by then, and fails once it is. */
    <T> CompletableFuture<T> inTime(Function<TimeLimit, CompletableFuture<T>> work) {
        return inTime(0, work);
    }

    /** For work that the client has asked to wait this long. */
    <T> CompletableFuture<T> inTime(long waitMillis, Function<TimeLimit, CompletableFuture<T>> work) {
        long millis = waitMillis + timeoutMillis();
        TimeLimit limit = request.limit(millis);
        return request.within(millis, onLoop(() -> {
            if (limit.millisLeft() < 0) {
                throw HttpError.unavailable("the request has waited too long to begin; send it again");
            }
            return work.apply(limit);
        }));
    }

    /**
     * Counts the call's time from {@code sent_at}, so that an attempt which its client has given up does nothing. Events
     * that may have lain in the socket while this node stood still count from when that began, since long bodies are dated ahead.
     */
    void countFromSending(NodeHealth health, Access access) {
        boolean isDated = text("sent_at") != null;
        if (isDated) {
            request.sentAgo(Math.clamp(health.nowMillis() - number("sent_at", 0, 0), 0, 2 * TIMEOUT_MILLIS_MAX));
        }
        boolean hasEvents = access == Access.WRITE || access == Access.SEGMENT;
        Standstill still = request.lastStandstill();
        if (still == null || request.method().equals(HttpMethod.GET)) {
            return;
        }
        long mayHaveWaited = isDated && !hasEvents
                ? request.ageMillis()
                : Math.max(request.ageMillis(), request.millisInLine()) + Standstills.BACKLOG_MILLIS;
        if (mayHaveWaited < still.sinceEnd()) {
            return;
        }
        // Nothing in such a call tells whether another has overtaken it. A client that still waits sends it again.
        if (isAdminsChange(access)) {
            throw HttpError.unavailable("this node stood still while the request may have been waiting; send it again");
        }
        if (hasEvents) {
            request.ageTo(Math.min(still.sinceStart(), 2 * TIMEOUT_MILLIS_MAX));
        }
    }

    /** An admin who has hung up may have made another change since, which this one must not undo. */
    <T> CompletableFuture<T> unlessGivenUp(Access access, Supplier<CompletableFuture<T>> work) {
        if (!isAdminsChange(access)) {
            return work.get();
        }
        return request.endWithClient().thenCompose(isAwaited -> {
            if (!isAwaited) {
                throw HttpError.unavailable("the client has closed its side of the connection, so nothing was done");
            }
            return work.get();
        });
    }

    private boolean isAdminsChange(Access access) {
        return (access == Access.TENANT_ADMIN || access == Access.CLUSTER_ADMIN)
                && !request.method().equals(HttpMethod.GET);
    }

    CompletableFuture<?> tellLoop(Runnable task) {
        return onLoop(() -> {
            task.run();
            return CompletableFuture.completedFuture(true);
        });
    }

    @Nullable
    String text(String name) {
        return request.query().text(name);
    }

    /** The parameter's bytes as they were sent, valid UTF-8 or not. */
    byte[] requiredBytes(String name) {
        byte[] bytes = request.query().bytes(name);
        if (bytes == null) {
            throw HttpError.malformed("this call needs the parameter " + name);
        }
        return bytes;
    }

    boolean flag(String name) {
        String text = Objects.requireNonNullElse(text(name), "false");
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw HttpError.malformed(name + " must be true or false");
        }
        return text.equalsIgnoreCase("true");
    }

    long number(String name, long least, long byDefault) {
        String text = text(name);
        if (text == null) {
            return byDefault;
        }
        try {
            long value = Long.parseLong(text);
            if (value >= least) {
                return value;
            }
        } catch (NumberFormatException e) {
            // The message below covers this too.
        }
        throw HttpError.malformed(name + " must be a whole number, " + least + " or more");
    }

    long atLeast() {
        return number("at_least", 0, IdentityService.LATEST);
    }

    boolean hasShortTimeout() {
        return timeoutMillis() < TIMEOUT_MILLIS_MAX;
    }

    /** How long all the steps of the call may take together. */
    long timeoutMillis() {
        long millis = number("timeout", 1, TIMEOUT_MILLIS_MAX);
        if (millis > TIMEOUT_MILLIS_MAX) {
            throw HttpError.malformed("timeout is at most " + TIMEOUT_MILLIS_MAX);
        }
        // Only the longest limit counts from sent_at, or a slow line would use up a short one.
        return Math.min(millis + request.unseenMillis(), TIMEOUT_MILLIS_MAX);
    }

    /** A page may always be shorter than asked, so a limit that is too high is lowered. */
    int limit(int byDefault, int most) {
        return (int) Math.min(number("limit", 1, byDefault), most);
    }
}
