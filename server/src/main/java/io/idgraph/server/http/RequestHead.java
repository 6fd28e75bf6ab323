package io.idgraph.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A request's first line, and the few headers that matter here. The grammar is RFC 9112's, with none of its leniency:
 * whatever a proxy could read as another length is refused. A general decoder, which makes objects of every header,
 * costs more than a lookup does.
 */
final class RequestHead {
    /** About a hundred events, or three hundred lookups: a third of a millisecond. */
    static final int SMALL_BODY_BYTES = 16 << 10;

    static final int BYTES_BEFORE_TARGET_OF_GET = 4;

    private static final byte[] GET = "GET ".getBytes(ISO_8859_1);
    private static final boolean[] IS_TOKEN = new boolean[256];
    private static final int ACTOR_BYTES_MAX = 200;
    private static final int LENGTH_DIGITS_MAX = 18;
    private static final byte[] VERSION = " HTTP/1.".getBytes(ISO_8859_1);

    static {
        for (int c = '!'; c <= '~'; c++) {
            IS_TOKEN[c] = "\"(),/:;<=>?@[\\]{}".indexOf(c) < 0;
        }
    }

    /** In place of a head that could not be read. */
    static final RequestHead STAND_IN = new RequestHead("GET / HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1), null);

    private final byte[] bytes;
    private final HttpMethod method;
    private final int pathStart;
    private final int pathEnd;
    private final int queryEnd;
    private final int targetEnd;
    private final boolean modern;
    private final int headersStart;
    private final Headers headers;

    private static final class Headers {
        long contentLength = -1;
        boolean chunked;
        boolean asksToClose;
        boolean asksToKeepAlive;
        boolean expectsContinue;

        @Nullable
        String authorization;

        @Nullable
        String contentEncoding;

        @Nullable
        String actor;
    }

    /** The bytes end with a line of at most two. A client tends to repeat its headers, which then need no parsing. */
    RequestHead(byte[] bytes, @Nullable RequestHead previous) {
        this.bytes = bytes;
        int methodEnd = endOfToken(0, ' ');
        method = is(0, methodEnd, "GET")
                ? HttpMethod.GET
                : is(0, methodEnd, "POST") ? HttpMethod.POST : HttpMethod.valueOf(text(0, methodEnd));

        pathStart = startOfPath(methodEnd + 1);
        pathEnd = endOfTarget(pathStart, '?', '#');
        queryEnd = endOfTarget(pathEnd, '#', '#');
        targetEnd = endOfTarget(queryEnd, ' ', ' ');
        int minor = targetEnd + VERSION.length;
        require(targetEnd > methodEnd + 1 && minor < bytes.length);
        require(Arrays.equals(bytes, targetEnd, minor, VERSION, 0, VERSION.length));
        require(bytes[minor] == '0' || bytes[minor] == '1');
        modern = bytes[minor] == '1';

        headersStart = afterLineBreak(minor + 1);
        boolean repeated = previous != null
                && Arrays.equals(
                        bytes,
                        headersStart,
                        bytes.length,
                        previous.bytes,
                        previous.headersStart,
                        previous.bytes.length);
        headers = previous != null && repeated ? previous.headers : parseHeaders();
        require(!headers.chunked || (modern && headers.contentLength < 0));
    }

    static HttpError malformed() {
        return HttpError.malformed("this is not a valid HTTP/1.1 request");
    }

    HttpMethod method() {
        return method;
    }

    /** Not a copy. */
    byte[] bytes() {
        return bytes;
    }

    int pathStart() {
        return pathStart;
    }

    int queryEnd() {
        return queryEnd;
    }

    int bytesAfterTarget() {
        return bytes.length - targetEnd;
    }

    /**
     * Where the target ends, if the input has here the whole head of a GET with a path, and after that the very bytes of this
     * head. Otherwise -1.
     */
    int endOfTargetIfAlike(byte[] input, int start, int end) {
        int target = start + GET.length;
        int limit = Math.min(end - bytesAfterTarget(), start + HeadReader.LINE_BYTES_MAX - VERSION.length - 1);
        if (target >= limit || !Arrays.equals(input, start, target, GET, 0, GET.length) || input[target] != '/') {
            return -1;
        }
        int at = target;
        while (at < limit && isInTarget(input[at] & 0xFF) && input[at] != '#') {
            at++;
        }
        return Arrays.equals(input, at, at + bytesAfterTarget(), bytes, targetEnd, bytes.length) ? at : -1;
    }

    /** A GET with this head's version and headers. */
    RequestHead withTarget(byte[] target) {
        var other = new ByteWriter(GET.length + target.length + bytesAfterTarget());
        return new RequestHead(
                other.raw(GET)
                        .raw(target)
                        .raw(bytes, targetEnd, bytesAfterTarget())
                        .toBytes(),
                this);
    }

    String path() {
        return pathStart == pathEnd ? "/" : text(pathStart, pathEnd);
    }

    boolean pathEndsWith(String end) {
        return is(Math.max(pathStart, pathEnd - end.length()), pathEnd, end);
    }

    Parameters parameters() {
        return new Parameters(bytes, Math.min(pathEnd + 1, queryEnd), queryEnd);
    }

    /** False for HTTP/1.0. */
    boolean isModern() {
        return modern;
    }

    boolean keepsAlive() {
        return !headers.asksToClose && (modern || headers.asksToKeepAlive);
    }

    boolean expectsContinue() {
        return modern && headers.expectsContinue;
    }

    boolean hasSmallBody() {
        return headers.contentLength < SMALL_BODY_BYTES && !headers.chunked && headers.contentEncoding == null;
    }

    /** Whether its body is small, and its answer needs nothing but a length. */
    boolean isPlain() {
        return hasSmallBody() && modern && keepsAlive() && !expectsContinue() && !method.equals(HttpMethod.HEAD);
    }

    boolean isPlainGet() {
        return method.equals(HttpMethod.GET) && contentLength() == 0 && isPlain();
    }

    boolean isChunked() {
        return headers.chunked;
    }

    /** 0 if the body comes in chunks. */
    long contentLength() {
        return Math.max(0, headers.contentLength);
    }

    @Nullable
    String authorization() {
        return headers.authorization;
    }

    @Nullable
    String contentEncoding() {
        return headers.contentEncoding;
    }

    @Nullable
    String actor() {
        return headers.actor;
    }

    /** As many whole characters of UTF-8 as fit. A refusal could hold up an erasure. */
    private String shortText(int start, int end) {
        var text = CharBuffer.wrap(new String(bytes, start, end - start, UTF_8));
        UTF_8.newEncoder().encode(text, ByteBuffer.allocate(ACTOR_BYTES_MAX), true);
        return text.flip().toString();
    }

    private Headers parseHeaders() {
        var parsed = new Headers();
        int at = headersStart;
        while (bytes[at] != '\r') {
            int nameEnd = endOfToken(at, ':');
            int end = nameEnd + 1;
            while (((bytes[end] & 0xFF) >= ' ' && bytes[end] != 0x7F) || bytes[end] == '\t') {
                end++;
            }
            int next = afterLineBreak(end);
            int start = nameEnd + 1;
            while (start < end && isBlank(start)) {
                start++;
            }
            while (start < end && isBlank(end - 1)) {
                end--;
            }
            take(parsed, at, nameEnd, start, end);
            at = next;
            require(at < bytes.length);
        }
        require(afterLineBreak(at) == bytes.length);
        return parsed;
    }

    private void take(Headers into, int name, int nameEnd, int start, int end) {
        if (isIgnoringCase(name, nameEnd, "content-length")) {
            require(into.contentLength < 0);
            into.contentLength = number(start, end);
        } else if (isIgnoringCase(name, nameEnd, "authorization")) {
            into.authorization = into.authorization == null ? text(start, end) : into.authorization;
        } else if (isIgnoringCase(name, nameEnd, "transfer-encoding")) {
            require(!into.chunked && isIgnoringCase(start, end, "chunked"));
            into.chunked = true;
        } else if (isIgnoringCase(name, nameEnd, "content-encoding")) {
            into.contentEncoding = (into.contentEncoding == null ? "" : into.contentEncoding + ",") + text(start, end);
        } else if (isIgnoringCase(name, nameEnd, "idgraph-actor")) {
            into.actor = shortText(start, end);
        } else if (isIgnoringCase(name, nameEnd, "expect")) {
            into.expectsContinue |= isIgnoringCase(start, end, "100-continue");
        } else if (isIgnoringCase(name, nameEnd, "connection")) {
            for (String option : text(start, end).toLowerCase(Locale.ROOT).split(",", -1)) {
                into.asksToClose |= option.strip().equals("close");
                into.asksToKeepAlive |= option.strip().equals("keep-alive");
            }
        }
    }

    private long number(int start, int end) {
        require(end > start && end - start <= LENGTH_DIGITS_MAX);
        long value = 0;
        for (int at = start; at < end; at++) {
            require(bytes[at] >= '0' && bytes[at] <= '9');
            value = 10 * value + bytes[at] - '0';
        }
        return value;
    }

    // The last byte is a newline, which ends each of these searches.

    private int endOfToken(int start, char follower) {
        int at = start;
        while (IS_TOKEN[bytes[at] & 0xFF]) {
            at++;
        }
        require(at > start && bytes[at] == follower);
        return at;
    }

    /** A target may be a whole URL, as proxies get it. */
    private int startOfPath(int target) {
        if (bytes[target] == '/') {
            return target;
        }
        int colon = endOfTarget(target, ':', '/');
        boolean isUrl = (isIgnoringCase(target, colon, "http") || isIgnoringCase(target, colon, "https"))
                && bytes[colon] == ':'
                && bytes[colon + 1] == '/'
                && bytes[colon + 2] == '/';
        return isUrl ? endOfTarget(colon + 3, '/', '?') : target;
    }

    private int endOfTarget(int start, char one, char other) {
        int at = start;
        for (int c = bytes[at] & 0xFF; isInTarget(c) && c != one && c != other; c = bytes[at] & 0xFF) {
            at++;
        }
        return at;
    }

    private static boolean isInTarget(int c) {
        return c > ' ' && c != 0x7F;
    }

    private int afterLineBreak(int at) {
        require(bytes[at] == '\r' && bytes[at + 1] == '\n');
        return at + 2;
    }

    private boolean isBlank(int at) {
        return bytes[at] == ' ' || bytes[at] == '\t';
    }

    private boolean is(int start, int end, String wanted) {
        return Parameters.spells(bytes, start, end, wanted);
    }

    private boolean isIgnoringCase(int start, int end, String lowerCase) {
        boolean same = end - start == lowerCase.length();
        for (int i = 0; same && i < lowerCase.length(); i++) {
            int c = bytes[start + i];
            same = (c >= 'A' && c <= 'Z' ? c - 'A' + 'a' : c) == lowerCase.charAt(i);
        }
        return same;
    }

    private String text(int start, int end) {
        return new String(bytes, start, end - start, ISO_8859_1);
    }

    private static void require(boolean valid) {
        if (!valid) {
            throw malformed();
        }
    }
}
