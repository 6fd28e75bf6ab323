package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The ways in which programs print a digest. Only bare hex and base64 are ways to send one. */
public final class Digests {
    static final int SHA256_BYTES = 32;

    /** MD5, SHA-1 or SHA-256, perhaps as SQL Server, PostgreSQL, MySQL, .NET or Docker print it. */
    private static final Pattern HEX =
            Pattern.compile("(?i)(?:0x|\\\\{1,2}x|sha256:|x')?((?:\\p{XDigit}{2}[-:]?+){16,32}+)'?");

    private static final Pattern BASE_64 = Pattern.compile("[\\w+/-]{43}=?|[\\w+/-]{27}=|[\\w+/-]{22}==");
    private static final Pattern SENDABLE = Pattern.compile("\\p{XDigit}{64}|[\\w+/-]{43}=?");

    private static final Pattern LABEL =
            Pattern.compile("(?i)[{$]?(?:sha(?:[-_]?(?:256|1|2))?|md5|hash(?:ed)?)[-_=:}$/|.] ?");
    private static final byte[][] STARTS_OF_LABELS = {{'s', 'h', 'a'}, {'m', 'd', '5'}, {'h', 'a', 's', 'h'}};
    private static final int SHORTEST_WITH_LABEL = 28;

    private Digests() {}

    /** Gives a SHA-256 in a form that can be sent, and leaves any other text as it is. */
    public static String bare(String text) {
        byte[] digest = isSendableSha256(text) ? null : decode(text);
        return digest == null || digest.length != SHA256_BYTES
                ? text
                : HexFormat.of().formatHex(digest);
    }

    static boolean isSendableSha256(String text) {
        return SENDABLE.matcher(text).matches();
    }

    /** A quick test that most other values fail. Bare hex is left out, since packing finds it. */
    static boolean mayBePrinted(byte[] text, int start, int end) {
        return switch (end - start) {
            case 24, 28 -> text[end - 1] == '=';
            case 34, 42, 66 -> Ascii.lower(text[start + 1]) == 'x';
            case 47, 59, 95 -> text[start + 2] == '-' || text[start + 2] == ':';
            case 43, 44, 71 -> true;
            default -> false;
        };
    }

    /** Reads one that follows its algorithm's name, as in {@code sha256=…}. Most other values fail on their first bytes. */
    static byte @Nullable [] decodeLabelled(byte[] text, int start, int end) {
        if (end - start < SHORTEST_WITH_LABEL) {
            return null;
        }
        int name = text[start] == '{' || text[start] == '$' ? start + 1 : start;
        for (byte[] known : STARTS_OF_LABELS) {
            if (Ascii.startsWithIgnoringCase(text, name, known)) {
                String value = new String(text, start, end - start, UTF_8);
                Matcher label = LABEL.matcher(value);
                return label.lookingAt() ? decode(value.substring(label.end())) : null;
            }
        }
        return null;
    }

    static byte @Nullable [] decode(String text) {
        if (BASE_64.matcher(text).matches()) {
            return Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
        }
        Matcher hex = HEX.matcher(text);
        return hex.matches()
                ? HexFormat.of().parseHex(hex.group(1).replace("-", "").replace(":", ""))
                : null;
    }
}
