package io.idgraph.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query's parameters, decoded. Each byte stays as it was sent, valid UTF-8 or not, and is one character of a text. */
public final class Parameters {
    private final byte[] raw;
    private final int rawStart;
    private final int rawEnd;
    private final byte[] decoded;

    /** Where each name and each value starts, and then where the last ends. */
    private int[] bounds = new int[7];

    private int count;
    private boolean hasBarePlus;

    /** Throws a 400 for a broken escape. */
    Parameters(byte[] raw, int start, int end) {
        this.raw = raw;
        rawStart = start;
        rawEnd = end;
        decoded = new byte[end - start];
        int length = 0;
        int valueStart = -1;
        for (int at = start; at <= end; at++) {
            byte c = at == end ? (byte) '&' : raw[at];
            if (c == '&') {
                endParameter(valueStart, length);
                valueStart = -1;
            } else if (c == '=' && valueStart < 0) {
                valueStart = length;
            } else if (c == '%') {
                decoded[length++] = (byte) (hexDigit(at + 1) << 4 | hexDigit(at + 2));
                at += 2;
            } else {
                hasBarePlus |= c == '+';
                decoded[length++] = c == '+' ? (byte) ' ' : c;
            }
        }
    }

    static boolean spells(byte[] bytes, int start, int end, String text) {
        boolean same = end - start == text.length();
        for (int i = 0; same && i < text.length(); i++) {
            same = bytes[start + i] == text.charAt(i);
        }
        return same;
    }

    /** Null if it is absent or empty. Throws a 400 if it is there twice. */
    public @Nullable String text(String name) {
        int found = find(name);
        return found < 0 ? null : textBetween(2 * found + 1);
    }

    /** Whether {@link #text} would give one. */
    public boolean has(String name) {
        return find(name) >= 0;
    }

    /** The same as {@link #text}. */
    public byte @Nullable [] bytes(String name) {
        int found = find(name);
        return found < 0 ? null : Arrays.copyOfRange(decoded, bounds[2 * found + 1], bounds[2 * found + 2]);
    }

    /** The first name that is not among these, or null. */
    public @Nullable String firstUnknown(List<String> known) {
        for (int i = 0; i < count; i++) {
            int at = 0;
            while (at < known.size() && !isNamed(i, known.get(at))) {
                at++;
            }
            if (at == known.size()) {
                return textBetween(2 * i);
            }
        }
        return null;
    }

    /** Whether a {@code +} was read as a space. */
    public boolean hasBarePlus() {
        return hasBarePlus;
    }

    /** The query as it came, not decoded. */
    public String raw() {
        return new String(raw, rawStart, rawEnd - rawStart, ISO_8859_1);
    }

    private int find(String name) {
        int found = -1;
        for (int i = 0; i < count; i++) {
            if (isNamed(i, name)) {
                if (found >= 0) {
                    throw HttpError.malformed(name + " is given more than once");
                }
                found = i;
            }
        }
        return found >= 0 && bounds[2 * found + 1] < bounds[2 * found + 2] ? found : -1;
    }

    private boolean isNamed(int parameter, String name) {
        return spells(decoded, bounds[2 * parameter], bounds[2 * parameter + 1], name);
    }

    private String textBetween(int bound) {
        return new String(decoded, bounds[bound], bounds[bound + 1] - bounds[bound], ISO_8859_1);
    }

    private void endParameter(int valueStart, int end) {
        if (end > bounds[2 * count]) {
            if (2 * count + 2 >= bounds.length) {
                bounds = Arrays.copyOf(bounds, 2 * bounds.length);
            }
            bounds[2 * count + 1] = valueStart < 0 ? end : valueStart;
            bounds[2 * ++count] = end;
        }
    }

    private int hexDigit(int at) {
        if (at >= rawEnd || !HexFormat.isHexDigit(raw[at])) {
            throw HttpError.malformed("the query has a broken percent-escape");
        }
        return HexFormat.fromHexDigit(raw[at]);
    }
}
