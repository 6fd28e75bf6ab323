package io.idgraph.server.http;

import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collection;

/** Ends a request with {@code {"error": code, "message": ...}}. */
public final class HttpError extends RuntimeException {
    public static final String UNAVAILABLE = "unavailable";
    public static final String OVER_QUOTA = "over_quota";

    private static final long serialVersionUID = 1;

    /** A message may quote what the client sent, and stays in memory until its answer has been read. */
    private static final int MESSAGE_CHARS_MAX = 1000;

    private final int status;
    private final String code;
    private String allowedMethods = "";
    private int retrySeconds = 1;
    private transient JsonFields details = _ -> {};

    public HttpError(int status, String code, String message) {
        super(shortened(message), null, false, false);
        this.status = status;
        this.code = code;
    }

    public static HttpError malformed(String message) {
        return new HttpError(400, "malformed", message);
    }

    public static HttpError methodNotAllowed(Collection<HttpMethod> allowed) {
        String names = allowed.stream().map(HttpMethod::name).collect(joining(", "));
        HttpError error = new HttpError(405, "method_not_allowed", "this path takes " + names);
        error.allowedMethods = names;
        return error;
    }

    public static HttpError tooLarge(String message) {
        return new HttpError(413, "too_large", message);
    }

    public static HttpError overloaded(String message) {
        return new HttpError(429, "overloaded", message);
    }

    /** For what another node could take at once. */
    public static HttpError overloadedHere(String message) {
        HttpError error = overloaded(message);
        error.retrySeconds = 0;
        return error;
    }

    public static HttpError overQuota(String message, int retrySeconds) {
        HttpError error = new HttpError(429, OVER_QUOTA, message);
        error.retrySeconds = retrySeconds;
        return error;
    }

    public static HttpError unavailable(String message) {
        return new HttpError(503, UNAVAILABLE, message);
    }

    /** Adds fields to its answer. */
    public HttpError with(JsonFields fields) {
        details = fields;
        return this;
    }

    public int status() {
        return status;
    }

    public String code() {
        return code;
    }

    public Response toResponse() {
        return toResponse(_ -> {});
    }

    public JsonFields fields() {
        return json -> {
            json.writeStringField("error", code);
            // The Python SDKs of Segment and RudderStack read this name.
            json.writeStringField("code", code);
            json.writeStringField("message", getMessage());
            details.write(json);
        };
    }

    public Response toResponse(JsonFields moreFields) {
        Response response = Response.json(json -> {
                    fields().write(json);
                    moreFields.write(json);
                })
                .withStatus(HttpResponseStatus.valueOf(status));
        return switch (status) {
            case 401 -> response.withHeader("www-authenticate", "Bearer");
            case 405 -> response.withHeader("allow", allowedMethods);
            case 429, 503 -> response.withHeader("retry-after", Integer.toString(retrySeconds));
            default -> response;
        };
    }

    private static String shortened(String message) {
        if (message.length() <= MESSAGE_CHARS_MAX) {
            return message;
        }
        boolean splitsPair = Character.isLowSurrogate(message.charAt(MESSAGE_CHARS_MAX));
        return message.substring(0, MESSAGE_CHARS_MAX - (splitsPair ? 1 : 0)) + "...";
    }
}
