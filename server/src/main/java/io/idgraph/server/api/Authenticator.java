package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Request;
import io.netty.util.AttributeKey;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Makes keys, and tells whose a key is. Known keys are compared by hash alone, so timing gives none away. */
final class Authenticator {
    private static final String KEY_PREFIX = "idg_";
    private static final int KEY_BYTES = 24;
    private static final String DERIVATION = "HmacSHA256";
    private static final long LATE_CHECK_MILLIS = 500;
    private static final String BEARER = "Bearer ";
    private static final String BASIC = "Basic ";

    private static final AttributeKey<LastKey> LAST_KEY = AttributeKey.valueOf("last key");

    /** The entry is null for the cluster's admin key. */
    private record LastKey(
            @Nullable String header, KeyHash hash, @Nullable KeyEntry entry, Caller caller) {}

    private final AdminKeys adminKeys;
    private final Administration administration;
    private final SecureRandom random = new SecureRandom();

    Authenticator(AdminKeys adminKeys, Administration administration) {
        this.adminKeys = adminKeys;
        this.administration = administration;
    }

    String newKey() {
        byte[] secret = new byte[KEY_BYTES];
        random.nextBytes(secret);
        return KEY_PREFIX + HexFormat.of().formatHex(secret);
    }

    /**
     * The same key for each repeat of one request, on any node, so that none needs to be remembered. Only its caller's key,
     * which the cluster does not store, can derive it.
     */
    static String keyFor(Request request, String purpose) {
        try {
            Mac mac = Mac.getInstance(DERIVATION);
            mac.init(new SecretKeySpec(
                    Objects.requireNonNull(headerKey(request, false)).getBytes(UTF_8), DERIVATION));
            return KEY_PREFIX + HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(UTF_8)), 0, KEY_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JVM must have " + DERIVATION, e);
        }
    }

    /** The key in the Authorization header: a Bearer token, or the user name of Basic credentials. */
    static @Nullable String headerKey(Request request, boolean basicToo) {
        String header = request.authorization();
        if (header == null) {
            return null;
        }
        if (header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            return header.substring(BEARER.length()).strip();
        }
        if (!basicToo || !header.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
            return null;
        }
        try {
            byte[] decoded =
                    Base64.getDecoder().decode(header.substring(BASIC.length()).strip());
            return new String(decoded, UTF_8).split(":", 2)[0];
        } catch (IllegalArgumentException notBase64) {
            throw unknownKey();
        }
    }

    /**
     * The caller, if the request has the same Bearer header as the connection's last, and that key still stands. The
     * directory is asked each time, so a revocation takes effect at once.
     */
    @Nullable
    Caller recognise(Request request) {
        LastKey last = request.ofConnection(LAST_KEY).get();
        return last != null && last.header != null && last.header.equals(request.authorization()) && stands(last)
                ? last.caller
                : null;
    }

    /** For a request whose caller has just been recognised. Tells, whenever asked, whether that key still stands. */
    BooleanSupplier watch(Request request) {
        LastKey last = request.ofConnection(LAST_KEY).get();
        return () -> stands(last);
    }

    private boolean stands(LastKey last) {
        return last.entry == null
                ? adminKeys.contains(last.hash)
                : last.entry.equals(administration.cachedKey(last.hash));
    }

    CompletableFuture<Caller> identify(@Nullable String key, Request request) {
        if (key == null) {
            throw new HttpError(401, "unauthorized", "this call needs the header Authorization: Bearer KEY");
        }
        KeyHash hash = KeyHash.of(key);
        if (adminKeys.contains(hash)) {
            return CompletableFuture.completedFuture(remember(request, key, hash, null));
        }
        KeyEntry cached = administration.cachedKey(hash);
        if (cached != null) {
            return CompletableFuture.completedFuture(remember(request, key, hash, cached));
        }
        if (!key.startsWith(KEY_PREFIX) || key.length() != KEY_PREFIX.length() + 2 * KEY_BYTES) {
            throw unknownKey();
        }
        // The loop may be standing still.
        return request.within(Call.TIMEOUT_MILLIS_MAX, lookUp(hash, request));
    }

    /**
     * Goes on only if the call's key has not been revoked since its head came. A body can be held back for minutes, and a
     * poll or an export can last as long.
     */
    <T> CompletableFuture<T> ifKeyStands(Call call, Supplier<CompletableFuture<T>> next) {
        return ifKeyStands(
                call, age -> age < call.timeoutMillis() ? call.timeoutMillis() : age + LATE_CHECK_MILLIS, next);
    }

    /** The same for the next page of an export, which cannot be asked for again. So each check has a whole call's time. */
    <T> CompletableFuture<T> ifKeyStandsForPage(Call call, Supplier<CompletableFuture<T>> next) {
        return ifKeyStands(call, age -> age + Call.TIMEOUT_MILLIS_MAX, next);
    }

    private <T> CompletableFuture<T> ifKeyStands(
            Call call, LongUnaryOperator limitAtAge, Supplier<CompletableFuture<T>> next) {
        Caller caller = call.caller();
        if (caller != null && caller.isClusterAdmin()) {
            return adminKeys.contains(caller.key()) ? next.get() : CompletableFuture.failedFuture(unknownKey());
        }
        if (caller == null || administration.cachedKey(caller.key()) != null) {
            return next.get();
        }
        // The key is revoked, or this node's copy lacks it or is in doubt.
        Request request = call.request();
        long limitMillis = limitAtAge.applyAsLong(request.ageMillis());
        return request.within(limitMillis, lookUp(caller.key(), request)).thenCompose(_ -> next.get());
    }

    private CompletableFuture<Caller> lookUp(KeyHash hash, Request request) {
        return request.onLoop(() -> administration.key(hash)).handle((entry, thrown) -> {
            if (thrown == null) {
                return Caller.of(entry);
            }
            ServiceException error = ServiceException.of(thrown);
            throw error.failure() == Failure.NOT_FOUND ? unknownKey() : error;
        });
    }

    private static Caller remember(Request request, String key, KeyHash hash, @Nullable KeyEntry entry) {
        Caller caller = entry == null ? Caller.clusterAdmin(hash) : Caller.of(entry);
        String header = key.equals(headerKey(request, false)) ? request.authorization() : null;
        request.ofConnection(LAST_KEY).set(new LastKey(header, hash, entry, caller));
        return caller;
    }

    static HttpError unknownKey() {
        return new HttpError(401, "unauthorized", "the key is unknown, or has been revoked");
    }
}
