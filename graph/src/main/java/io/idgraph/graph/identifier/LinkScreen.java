package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.LittleEndian;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the well-formed values that a link must not use, since they would join strangers or split a person. It repairs
 * none: a redelivery would then name a new identifier. One pass over its bytes clears a usual value.
 */
final class LinkScreen {
    // A byte's class. The counters lie apart, so that one sum over a value gives them all.
    private static final long LETTER = 1;
    private static final long DIGIT = 1L << 12;
    private static final long ODD = 1L << 24;
    private static final long AT = 1L << 36;
    /** Usual in tokens, but not in an email. */
    private static final long SEPARATOR = 1L << 48;

    private static final long COUNT = DIGIT - 1;
    private static final long[] CLASSES = new long[256];

    private static final int ESCAPINGS_MAX = 3;

    private static final byte[] NO_MAC = Fillers.NO_MAC.getBytes(UTF_8);
    private static final byte[] NO_DOMAIN = Fillers.NO_DOMAIN.getBytes(UTF_8);

    private static final Pattern EMAIL =
            Pattern.compile("[^\\p{Z}\\p{Cc}<>()\\[\\],;:\"@\\\\]++@[\\p{L}\\p{M}\\p{N}_.+-]++(?<![_.+-])");
    private static final Pattern FLOATING_POINT =
            Pattern.compile("\\d+(?:\\.0+|,00?)|\\d([.,]\\d+)?[Ee]\\+\\d{1,3}|\\d[.,]\\d+[Ee]\\d\\d?");

    private static final Pattern WELL_ESCAPED = Pattern.compile("[^%]*+(?:%\\p{XDigit}{2}[^%]*+)++");

    static {
        for (int c = 0; c < CLASSES.length; c++) {
            CLASSES[c] = classOf((char) c);
        }
    }

    private LinkScreen() {}

    /** Takes a value other than a phone, both as it was packed and as text. */
    static @Nullable Flaw flawOf(Kind kind, byte[] packed, byte[] text, int start, int end) {
        int length = end - start;
        if (HashedEmails.isHash(packed, 0)) {
            // The text may have been base64, so only the packed digest tells.
            return isFillerDigest(packed, HashedEmails.DIGEST_AT, Digests.SHA256_BYTES) ? Flaw.PLACEHOLDER : null;
        }
        Flaw flaw = flawOfText(kind, packed, text, start, end);
        if (flaw != null || !PackedIdentifier.isOfHashType(packed)) {
            return flaw;
        }
        boolean isHex = length == 2 * Digests.SHA256_BYTES && PackedIdentifier.hexDigitsAt(packed) > 0;
        return isHex || Digests.isSendableSha256(new String(text, start, length, UTF_8)) ? null : Flaw.INVALID_HASH;
    }

    private static @Nullable Flaw flawOfText(Kind kind, byte[] packed, byte[] text, int start, int end) {
        int length = end - start;
        if (Fillers.isOverflow(text, start, end)) {
            return Flaw.PLACEHOLDER;
        }
        int digits = PackedIdentifier.hexDigitsAt(packed);
        if (digits > 0) {
            boolean isDigest = length == 32 || length == 40 || length == 64;
            boolean isAllOnes = length >= 16
                    && LittleEndian.getLong(packed, digits) == -1
                    && new String(text, start, length, UTF_8).matches("[fF-]+");
            boolean isNoMac = Arrays.equals(text, start, end, NO_MAC, 0, NO_MAC.length);
            return isAllOnes || isNoMac || (isDigest && FillerDigests.contains(packed, digits))
                    ? Flaw.PLACEHOLDER
                    : null;
        }
        boolean isUsual = kind == Kind.EMAIL ? isUsualEmail(text, start, end) : isUsualValue(text, start, end);
        return isUsual ? null : examine(kind, new String(text, start, length, UTF_8));
    }

    /** Judges an email by what comes before the @ at {@code at}, and by its last letter. */
    static boolean isUsualMailbox(byte[] text, int start, int at, int end) {
        long mailbox = sum(text, start, at);
        return mailbox < ODD
                && CLASSES[text[end - 1] & 0xFF] == LETTER
                && !(end - at > NO_DOMAIN.length
                        && Ascii.startsWithIgnoringCase(text, end - NO_DOMAIN.length, NO_DOMAIN))
                && (mailbox >= DIGIT || !Fillers.mayBeWord(text[start], (int) mailbox));
    }

    private static boolean isUsualEmail(byte[] text, int start, int end) {
        int at = start;
        while (text[at] != '@') {
            at++;
        }
        return sum(text, at + 1, end) < ODD && isUsualMailbox(text, start, at, end);
    }

    private static boolean isUsualValue(byte[] text, int start, int end) {
        long sum = sum(text, start, end);
        int length = end - start;
        int letters = (int) (sum & COUNT);
        if ((sum & (COUNT * ODD)) != 0
                || text[start] == '_'
                || Digests.mayBePrinted(text, start, end)
                || Fillers.mayEndInNoValue(text, start, end)) {
            return false;
        }
        if ((sum & (COUNT * AT)) != 0) {
            return hasDottedDomain(text, end) && isUsualEmail(text, start, end);
        }
        if (length > 7 && text[start] == 'S' && text[start + 6] == '.') {
            return false;
        }
        if ((sum & (COUNT * DIGIT)) == 0) {
            return !Fillers.mayBeWord(text[start], letters);
        }
        // What is left to rule out is a number with a sign, a zero fraction or an exponent.
        return letters > 1 || (letters == 0 ? text[start] != '-' && text[end - 1] != '0' : text[start] > '9');
    }

    private static boolean hasDottedDomain(byte[] text, int end) {
        int at = end - 1;
        while (text[at] != '@' && text[at] != '.') {
            at--;
        }
        return text[at] == '.';
    }

    private static long sum(byte[] text, int start, int end) {
        long sum = 0;
        for (int i = start; i < end; i++) {
            sum += CLASSES[text[i] & 0xFF];
        }
        return sum;
    }

    static @Nullable Flaw examine(Kind kind, String value) {
        String visible = Wrappings.visible(value);
        String unquoted = Wrappings.unwrapped(visible);
        if (isPlaceholder(unquoted, ESCAPINGS_MAX)) {
            return Flaw.PLACEHOLDER;
        }
        if (!visible.equals(value)) {
            return Flaw.INVISIBLE_CHARACTER;
        }
        if (!unquoted.equals(value)) {
            return Flaw.QUOTED;
        }
        if (kind == Kind.EMAIL) {
            return EMAIL.matcher(value).matches() ? null : Flaw.INVALID_EMAIL;
        }
        return Ascii.isDigit(value.charAt(0)) && FLOATING_POINT.matcher(value).matches() ? Flaw.FLOATING_POINT : null;
    }

    private static boolean isPlaceholder(String value, int escapings) {
        byte[] bytes = value.getBytes(UTF_8);
        if (Placeholders.matches(bytes, 0, bytes.length) || Fillers.matches(value)) {
            return true;
        }
        byte[] digest = Digests.decode(value);
        if (digest != null) {
            return isFillerDigest(digest, 0, digest.length);
        }
        return escapings > 0
                && value.indexOf('%') >= 0
                && WELL_ESCAPED.matcher(value).matches()
                && isPlaceholder(
                        Wrappings.unwrapped(URLDecoder.decode(value, UTF_8).strip()), escapings - 1);
    }

    static boolean isFillerDigest(byte[] digest, int offset, int length) {
        byte first = digest[offset];
        // Each byte equals the next, if the two overlapping ranges are equal.
        boolean isBlank = (first == 0 || first == -1)
                && Arrays.equals(digest, offset, offset + length - 1, digest, offset + 1, offset + length);
        return isBlank || FillerDigests.contains(digest, offset);
    }

    private static long classOf(char c) {
        if (c < 0x80 && Character.isLetterOrDigit(c)) {
            return Ascii.isDigit(c) ? DIGIT : LETTER;
        }
        return switch (c) {
            case '.', '-', '_', '+' -> 0;
            case ':', '|', '/', '=' -> SEPARATOR;
            case '@' -> AT;
            default -> ODD;
        };
    }
}
