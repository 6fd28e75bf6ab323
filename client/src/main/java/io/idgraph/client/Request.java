package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A call of the HTTP API, for what has no method of its own.
 *
 * @param target the encoded path and query, relative to whatever the call is made on
 * @param longPoll how long the cluster has been asked to wait before it answers
 */
public record Request(String method, String target, byte[] body, Duration longPoll) {
    private static final Pattern TENANT = Pattern.compile("/v1/tenants/([^/?]+)");
    private static final Pattern HISTORY = Pattern.compile("/v1/tenants/[^/?]+/(log|changes)(\\?.*)?");
    private static final Pattern EVENTS = Pattern.compile("/v1(/tenants/[^/?]+)?/events(\\?.*)?");
    private static final Pattern POSTED_READ =
            Pattern.compile("/v1(/tenants/[^/?]+)?/(resolve|changes|retractions)(\\?.*)?");
    private static final Pattern SETTINGS = Pattern.compile("/v1/tenants/[^/?]+(/quota|/keys)?(\\?.*)?");
    private static final Pattern TIMEOUT = Pattern.compile("[?&]timeout=(\\d{1,6})(&|$)");
    private static final byte[] NO_FIELDS = {'{', '}'};
    private static final Pattern KEYS = Pattern.compile("/v1(/tenants/[^/?]+)?/keys(\\?.*)?");

    public static Request get(String... path) {
        return of("GET", path);
    }

    /** Each element of the path is one segment, and may hold any text. */
    public static Request of(String method, String... path) {
        StringBuilder target = new StringBuilder();
        for (String segment : path) {
            target.append('/').append(encode(segment));
        }
        return new Request(method, target.toString(), new byte[0], Duration.ZERO);
    }

    /** Adds a query parameter, unless the value is null. */
    public Request with(String name, @Nullable Object value) {
        if (value == null) {
            return this;
        }
        String separator = target.contains("?") ? "&" : "?";
        return new Request(method, target + separator + name + "=" + encode(value.toString()), body, longPoll);
    }

    /** Sets the body to the JSON form of the value. */
    public Request withJson(Object value) {
        return withBody(Json.write(value));
    }

    /** Asks the cluster to wait this long for something to report: in whole seconds, and for one unless it is zero. */
    public Request waiting(Duration wait) {
        long seconds = wait.isZero() || wait.isNegative() ? wait.toSeconds() : Math.max(1, wait.toSeconds());
        return new Request(method, target, body, Duration.ofSeconds(seconds)).with("wait", seconds);
    }

    public Request withBody(byte[] bytes) {
        return new Request(method, target, bytes, longPoll);
    }

    /** The same call, with its path after that of the parent. */
    public Request under(Request parent) {
        return new Request(method, parent.target + target, body, longPoll);
    }

    Request takingLonger(Duration more) {
        return new Request(method, target, body, longPoll.plus(more));
    }

    /** The same long poll with a shorter wait, which is named in its query or else in its body. */
    Request waitingOnly(Duration wait) {
        String shorter = target.replaceFirst("(?<=[?&]wait=)\\d+", Long.toString(wait.toSeconds()));
        byte[] fields = shorter.equals(target) && Json.isOneObject(body)
                ? Json.write(Json.read(body, ObjectNode.class).put("wait", wait.toSeconds()))
                : body;
        return new Request(method, shorter, fields, wait);
    }

    boolean isRead() {
        return method.equals("GET") || POSTED_READ.matcher(target).matches();
    }

    boolean isLookup() {
        return target.contains("/resolve");
    }

    /** The longest that a node holds this read before it answers, or null if it may take all its time. */
    @Nullable
    Duration promisedWait() {
        if (target.equals(NodeTime.REQUEST.target())) {
            return Duration.ZERO;
        }
        Matcher timeout = TIMEOUT.matcher(target);
        return timeout.find() && isRead() ? longPoll.plusMillis(Long.parseLong(timeout.group(1))) : null;
    }

    /** Whether it changes something, and is not events. */
    boolean isAdministrative() {
        return !isRead() && !postsEvents();
    }

    /** Whether it deletes whichever tenant has the name, so that a repeat could delete a second one. */
    boolean deletesByName() {
        return method.equals("DELETE") && target.matches("/v1/tenants/[^/?]+\\?.*") && !target.contains("tenant_id=");
    }

    /**
     * Whether it is worth reading the tenant's ID first, where deletions have no numbers. A revocation names its key, a recovery
     * refuses a tenant that is not set aside, and a restore replaces none.
     */
    boolean administersByName() {
        return deletesByName()
                || (isAdministrative()
                        && SETTINGS.matcher(target).matches()
                        && !target.contains("tenant_id=")
                        && !Arrays.equals(body, NO_FIELDS));
    }

    /** Whether a repeat could reach the next tenant of a name, and does not say itself which one it means. */
    boolean changesTenantsByName() {
        return (postsEvents() || (isAdministrative() && !tenant().isEmpty())) && !target.contains("last_deletion=");
    }

    boolean createsKey() {
        return method.equals("POST") && KEYS.matcher(target).matches();
    }

    /** A body that is no JSON object is left for the node to refuse. */
    Request withFieldIfAbsent(String name, String value) {
        if (!Json.isOneObject(body)) {
            return this;
        }
        ObjectNode fields = Json.read(body, ObjectNode.class);
        return fields.hasNonNull(name) ? this : withJson(fields.put(name, value));
    }

    boolean saysWhenSent() {
        return target.contains("?sent_at=") || target.contains("&sent_at=");
    }

    boolean postsEvents() {
        return method.equals("POST") && EVENTS.matcher(target).matches();
    }

    /** Whether it may have events other than links, of which Segment's format has none. */
    boolean mayPostDecisions() {
        return postsEvents() && !target.contains("format=segment") && EventJson.mayHaveDecisions(body);
    }

    boolean readsHistory() {
        return method.equals("GET") && HISTORY.matcher(target).matches();
    }

    /** Empty if the path names none. */
    String tenant() {
        Matcher path = TENANT.matcher(target);
        return path.lookingAt() ? path.group(1) : "";
    }

    private static String encode(String text) {
        return text.codePoints().mapToObj(Request::encode).collect(joining());
    }

    /** UTF-8 would make a question mark of half a character, and so name another identifier. A node rejects these bytes. */
    private static String encode(int codePoint) {
        return Character.getType(codePoint) == Character.SURROGATE
                ? "%%ED%%%02X%%%02X".formatted(0x80 | ((codePoint >> 6) & 0x3F), 0x80 | (codePoint & 0x3F))
                : URLEncoder.encode(Character.toString(codePoint), UTF_8).replace("+", "%20");
    }
}
