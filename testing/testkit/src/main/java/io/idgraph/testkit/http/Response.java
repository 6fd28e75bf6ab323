package io.idgraph.testkit.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;

/** An HTTP answer, read whole, or the lack of one. */
public record Response(int status, byte[] body) {
    public static final int OK = 200;
    public static final int NOT_FOUND = 404;
    public static final int OVERLOADED = 429;

    public static final int UNAVAILABLE = 503;
    private static final int NO_ANSWER = 0;
    private static final int SHOWN_BYTES_MAX = 300;

    static Response none(String cause) {
        return new Response(NO_ANSWER, cause.getBytes(UTF_8));
    }

    public boolean isOk() {
        return status == OK;
    }

    /** An unknown identifier or ID is as much an answer as a known one; an unknown tenant is not. */
    public boolean isAnswer() {
        return isOk() || (status == NOT_FOUND && count("\"as_of\"") > 0);
    }

    public boolean isMissing() {
        return status == NO_ANSWER;
    }

    public boolean asksForRetry() {
        return status == OVERLOADED || status == UNAVAILABLE || status == NO_ANSWER;
    }

    public JsonNode json() {
        return Json.parse(body);
    }

    /** How often some ASCII text occurs. Far cheaper than parsing. */
    public int count(String text) {
        String all = new String(body, ISO_8859_1);
        int count = 0;
        for (int at = all.indexOf(text); at >= 0; at = all.indexOf(text, at + 1)) {
            count++;
        }
        return count;
    }

    /** The value of the first field of this name at any depth, or 0 if there is none. */
    public long firstNumber(String field) {
        return Json.firstNumber(body, field);
    }

    /** The value of the last field of this name, found without parsing, or 0 if there is none. */
    public long lastNumber(String field) {
        String tail = new String(body, ISO_8859_1);
        int at = tail.lastIndexOf('"' + field + '"');
        return at < 0 ? 0 : Json.firstNumber(('{' + tail.substring(at)).getBytes(ISO_8859_1), field);
    }

    @Override
    public String toString() {
        String text = new String(body, 0, Math.min(body.length, SHOWN_BYTES_MAX), UTF_8);
        return (status == NO_ANSWER ? "nothing: " : status + " ") + text;
    }
}
