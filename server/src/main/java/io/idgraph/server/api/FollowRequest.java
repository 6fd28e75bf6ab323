package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.server.http.HttpError;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;

/** The body of {@code POST /v1/changes}. It is too large to be read as a tree. */
record FollowRequest(Map<String, FeedCursor> after, long waitMillis, int limit) {
    static final int BYTES_MAX = 12 << 20;
    private static final int TENANTS_MAX = 100_000;

    /** Each field's name comes once. */
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    static FollowRequest parse(byte[] body) {
        Map<String, FeedCursor> after = null;
        long waitSeconds = 0;
        long limit = FeedCalls.DEFAULT_PAGE;
        try (JsonParser json = PARSERS.createParser(body)) {
            JsonBody.require(json.nextToken() == JsonToken.START_OBJECT, "the body must be a JSON object");
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                if (json.nextToken() == JsonToken.VALUE_NULL) {
                    continue;
                }
                switch (field) {
                    case "after" -> after = places(json);
                    case "wait" -> waitSeconds = number(json, "wait", 0);
                    case "limit" -> limit = number(json, "limit", 1);
                    default ->
                        throw HttpError.malformed("unknown field " + field + "; this call takes [after, wait, limit]");
                }
            }
            JsonBody.require(json.nextToken() == null, "the body must be one JSON object");
        } catch (IOException e) {
            throw HttpError.malformed("the body is not JSON");
        }
        if (after == null) {
            throw HttpError.malformed("this call needs after, with a position or cursor for each tenant");
        }
        return new FollowRequest(after, 1000 * Math.min(waitSeconds, FeedCalls.WAIT_SECONDS_MAX), (int)
                Math.min(limit, FeedCalls.PAGE_MAX));
    }

    private static Map<String, FeedCursor> places(JsonParser json) throws IOException {
        JsonBody.require(
                json.hasToken(JsonToken.START_OBJECT),
                "after must be an object with a position or cursor for each tenant");
        Map<String, FeedCursor> places = new LinkedHashMap<>();
        for (String tenant = json.nextFieldName(); tenant != null; tenant = json.nextFieldName()) {
            FeedCursor place = json.nextToken() == JsonToken.VALUE_STRING
                    ? FeedCursor.parse(json.getText(), Feed.CHANGES)
                    : new FeedCursor(Feed.CHANGES, number(json, "a position", 0), OptionalLong.empty());
            JsonBody.require(places.put(tenant, place) == null, "after names a tenant twice");
            if (places.size() > TENANTS_MAX) {
                throw HttpError.tooLarge("a call follows at most " + TENANTS_MAX + " tenants");
            }
        }
        return places;
    }

    private static long number(JsonParser json, String what, long least) throws IOException {
        if (!json.hasToken(JsonToken.VALUE_NUMBER_INT)
                || json.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || json.getLongValue() < least) {
            throw HttpError.malformed(what + " must be a whole number, " + least + " or more");
        }
        return json.getLongValue();
    }
}
