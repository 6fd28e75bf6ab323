package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.profile.MemberFilter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The target of a single lookup, read without making an object. It takes only what cannot be misread, and
 * leaves all else to the router, which also has the words for a refusal.
 */
final class LookupTarget {
    private static final byte[] OPENING = ascii("/v1/tenants/");
    private static final byte[] CALL = ascii(LookupCalls.PATH_END + "?");
    private static final byte[] IDENTIFIER = ascii("identifier=");
    private static final byte[] AT_LEAST = ascii("at_least=");
    private static final byte[] TIMEOUT = ascii("timeout=");
    private static final byte[] NO_MEMBERS = ascii("members=false");
    private static final byte[] MEMBERS = ascii("members=true");
    private static final byte[] TYPES = ascii("types=");
    private static final byte[] LIMIT = ascii("limit=");
    private static final int IDENTIFIER_BYTES_MAX = 1_024;
    private static final int DIGITS_MAX = 18;
    private static final long UNSET = -1;

    /** Decoded, and not yet normalised. */
    final byte[] identifier = new byte[IDENTIFIER_BYTES_MAX];

    int identifierLength;
    int nameStart;
    int nameEnd;
    long atLeast;
    long timeoutMillis;

    MemberFilter members = MemberFilter.NONE;

    private int at;

    // A caller asks for the same members each time.
    private byte[] lastTypesText = {};
    private @Nullable List<String> lastTypes;
    private long lastLimit = UNSET;

    /** False if it is anything else. */
    boolean read(byte[] bytes, int start, int end) {
        at = start;
        if (!skip(OPENING, bytes, end)) {
            return false;
        }
        nameStart = at;
        while (at < end && bytes[at] != '/') {
            at++;
        }
        nameEnd = at;
        return skip(CALL, bytes, end) && readQuery(bytes, end);
    }

    private boolean readQuery(byte[] bytes, int end) {
        identifierLength = 0;
        long least = UNSET;
        long timeout = UNSET;
        long limit = UNSET;
        List<String> types = null;
        boolean hasMembers = false;
        boolean wantsMembers = false;
        boolean isSound;
        do {
            if (identifierLength == 0 && skip(IDENTIFIER, bytes, end)) {
                isSound = readIdentifier(bytes, end);
            } else if (least == UNSET && skip(AT_LEAST, bytes, end)) {
                least = readNumber(bytes, end);
                isSound = least != UNSET;
            } else if (timeout == UNSET && skip(TIMEOUT, bytes, end)) {
                timeout = readNumber(bytes, end);
                isSound = timeout >= 1 && timeout <= Call.TIMEOUT_MILLIS_MAX;
            } else if (types == null && skip(TYPES, bytes, end)) {
                types = readTypes(bytes, end);
                isSound = types != null;
            } else if (limit == UNSET && skip(LIMIT, bytes, end)) {
                limit = readNumber(bytes, end);
                isSound = limit >= 1;
            } else {
                wantsMembers = skip(MEMBERS, bytes, end);
                isSound = !hasMembers && (wantsMembers || skip(NO_MEMBERS, bytes, end));
                hasMembers = true;
            }
            isSound &= at == end || bytes[at] == '&';
        } while (isSound && at++ < end);
        atLeast = least == UNSET ? IdentityService.LATEST : least;
        timeoutMillis = timeout == UNSET ? Call.TIMEOUT_MILLIS_MAX : timeout;
        if (types == null || !types.equals(members.types()) || limit != lastLimit) {
            members = MemberFilter.of(wantsMembers, types, Math.max(0, limit));
            lastLimit = limit;
        }
        return isSound && identifierLength > 0;
    }

    private @Nullable List<String> readTypes(byte[] bytes, int end) {
        int start = at;
        at = Math.min(end, start + lastTypesText.length);
        if ((at < end && bytes[at] != '&')
                || !Arrays.equals(lastTypesText, 0, lastTypesText.length, bytes, start, at)) {
            at = start;
            while (at < end && bytes[at] != '&') {
                at++;
            }
            lastTypesText = Arrays.copyOfRange(bytes, start, at);
            List<String> types = List.of(
                    new String(lastTypesText, US_ASCII).replace("%2C", ",").split(",", -1));
            lastTypes = MemberFilter.areTypes(types) ? types : null;
        }
        return lastTypes;
    }

    /** A bare plus may be a space or a mistake, which {@link QueryCheck} decides. */
    private boolean readIdentifier(byte[] bytes, int end) {
        int from = at;
        int length = 0;
        while (from < end && bytes[from] != '&') {
            int c = bytes[from++];
            if (c == '+' || length == identifier.length) {
                return false;
            }
            if (c == '%') {
                if (from + 2 > end || !HexFormat.isHexDigit(bytes[from]) || !HexFormat.isHexDigit(bytes[from + 1])) {
                    return false;
                }
                c = HexFormat.fromHexDigit(bytes[from]) << 4 | HexFormat.fromHexDigit(bytes[from + 1]);
                from += 2;
            }
            identifier[length++] = (byte) c;
        }
        at = from;
        identifierLength = length;
        return length > 0;
    }

    private long readNumber(byte[] bytes, int end) {
        int first = at;
        long value = 0;
        for (; at < end && at - first < DIGITS_MAX && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
            value = 10 * value + bytes[at] - '0';
        }
        return at == first ? UNSET : value;
    }

    private boolean skip(byte[] wanted, byte[] bytes, int end) {
        boolean isNext = end - at >= wanted.length;
        for (int i = 0; isNext && i < wanted.length; i++) {
            isNext = bytes[at + i] == wanted[i];
        }
        at += isNext ? wanted.length : 0;
        return isNext;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
