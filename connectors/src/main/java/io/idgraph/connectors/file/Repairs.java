package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Digests;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.PhoneScreen;
import io.idgraph.graph.identifier.Wrappings;
import java.text.Normalizer;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Undoes what exports do to a value, where that leaves no doubt. The API only leaves such values out. These rules must not
 * change lightly: a file imported again would name new identifiers.
 */
final class Repairs {
    /** A double holds 15 digits. A longer ID has lost some, and may be another's. */
    private static final Pattern ZERO_FRACTION = Pattern.compile("(\\+?\\d{1,15})[.,](?:00?|0{4,})");

    /** A separator, an invisible character or a float's fraction shows that the value before it is whole. */
    private static final Pattern AFTER_A_VALUE = Pattern.compile("(?:[,;>\\p{Cf}]|\\d\\.0)[\\s\\p{Z}]*$");

    private static final Pattern WIDE_DIGITS = Pattern.compile("[\\uFF10-\\uFF19]+");
    private static final String BARE_ADDRESS = "[^\\s<>,;:\"@]+@[^\\s<>,;:\"@]*[^\\s<>,;:\"@.]";

    /** One address as mail programs write it, and the comma or the like after it. */
    private static final Pattern ADDRESS = Pattern.compile(
            "\\G(?:(?:\"[^\"]*\"\\s*|[^<>@\"]*)<(?:mailto:)?(" + BARE_ADDRESS + ")>|(?:mailto:)?(" + BARE_ADDRESS
                    + ")\\.?)\\s*(?:[,;][,;\\s]*|$)",
            Pattern.CASE_INSENSITIVE);

    /** Minus signs, Japanese and Chinese marks, tildes, dots in the middle of the line, and tabs. */
    private static final Pattern ODD_PUNCTUATION = Pattern.compile(
            "[\\u2212\\u2043\\u30FC\\uFF70\\u30FB\\uFF65\\u00B7\\u2022\\uFF08\\uFF09\\uFF0E\\uFF0F\\uFF3B\\uFF3D\\u2053\\u223C\\uFF5E~\\t]");

    /** As in Facebook's leads, in Twilio's logs, and in a spreadsheet that took the number for a formula. */
    private static final Pattern BEFORE_PLUS = Pattern.compile("^(?:p:|whatsapp:|=)(?=\\+)");

    private static final Pattern MAY_LACK_ZERO = Pattern.compile("[1-9][\\d .-]{6,20}");

    private static final boolean[] PLAIN = setOf("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_@.");
    private static final boolean[] PLAIN_PHONE = setOf("0123456789+ ()-");
    private static final boolean[] HEX = setOf("0123456789abcdef");
    private static final int HEX_DIGITS_OF_SHA256 = 64;
    private static final int LONGEST = 2048;

    private final Supplier<Normalisation> spelling;
    private @Nullable Normaliser normaliser;

    /** The tenant's spelling is asked for only if a value needs it. */
    Repairs(Supplier<Normalisation> spelling) {
        this.spelling = spelling;
    }

    /** Whether the tenant could have stored an identifier. */
    boolean isValid(String identifier) {
        byte[] text = identifier.getBytes(UTF_8);
        return normaliser().normalise(text, 0, text.length) == null;
    }

    /**
     * Whether the identifier may be what a cut has left of a longer one.
     *
     * @param cell which ends with it
     */
    boolean mayBeCut(String identifier, String cell) {
        if (AFTER_A_VALUE.matcher(cell).find() || Person.typeOf(identifier).endsWith("_sha256")) {
            return false;
        }
        // Where the tenant's region cannot be read, a national number is invalid only here. Without the spaces, a
        // number
        // in E.164 would pass at any length.
        return !identifier.startsWith("phone:")
                || !isValid(identifier)
                || (isLinked(identifier) && (isLinked(identifier + " 1") || isLinked(identifier + " 11")));
    }

    private boolean isLinked(String identifier) {
        return isValid(identifier) && normaliser().linkFlaw() == null;
    }

    /** One value, or each of the addresses in a list. */
    List<String> apply(String type, String value) {
        List<String> values = unwrapped(type, value);
        return type.equals("phone") ? List.of(withLeadingZero(values.getFirst())) : values;
    }

    /** A spreadsheet drops the 0 of a phone that it takes for a number. Only one that a node would leave out gains it. */
    private String withLeadingZero(String phone) {
        String region = !phone.startsWith("+") && MAY_LACK_ZERO.matcher(phone).matches()
                ? spelling.get().phoneRegion()
                : null;
        if (region == null || !isValid("phone:" + phone) || normaliser().linkFlaw() != Flaw.INCOMPLETE_PHONE) {
            return phone;
        }
        return Objects.requireNonNullElse(PhoneScreen.withLostZero(phone, region), phone);
    }

    private Normaliser normaliser() {
        if (normaliser == null) {
            normaliser = Normaliser.of(spelling.get());
        }
        return normaliser;
    }

    private static List<String> unwrapped(String type, String value) {
        if (value.length() > LONGEST || isPlain(type, value)) {
            return List.of(value);
        }
        if (type.equals("phone") && isPlainPhone(value)) {
            return List.of(PhoneScreen.withoutTrunkZero(value.strip()));
        }
        String text = Wrappings.unwrapped(SpreadsheetCells.text(Wrappings.visible(value)));
        if (type.equals("email")) {
            return addresses(text);
        }
        if (type.equals(Kind.EMAIL_HASH) || type.equals(Kind.PHONE_HASH)) {
            return List.of(Digests.bare(text));
        }
        if (WIDE_DIGITS.matcher(text).matches()) {
            text = Normalizer.normalize(text, Normalizer.Form.NFKC);
        }
        Matcher number = ZERO_FRACTION.matcher(text);
        text = number.matches() ? number.group(1) : text;
        return List.of(type.equals("phone") ? PhoneScreen.withoutTrunkZero(withPlainPunctuation(text)) : text);
    }

    /** What libphonenumber reads besides the punctuation that a node takes. Such a phone was invalid, so none changes. */
    private static String withPlainPunctuation(String phone) {
        return ODD_PUNCTUATION
                .matcher(BEFORE_PLUS.matcher(phone).replaceFirst(""))
                .replaceAll(" ")
                .strip();
    }

    /** Spares nearly every value the patterns. */
    private static boolean isPlain(String type, String value) {
        if (type.endsWith("_sha256")) {
            return value.length() == HEX_DIGITS_OF_SHA256 && consistsOf(value, HEX);
        }
        if (value.endsWith("0000")) {
            return false;
        }
        int innerEnd = value.length() - (type.equals("email") ? 1 : 3);
        for (int i = Math.max(0, innerEnd); i < value.length(); i++) {
            if (value.charAt(i) == '.') {
                return false;
            }
        }
        return consistsOf(value, PLAIN);
    }

    private static boolean isPlainPhone(String value) {
        return consistsOf(value, PLAIN_PHONE);
    }

    private static boolean consistsOf(String value, boolean[] chars) {
        for (int i = 0; i < value.length(); i++) {
            char c = value.charAt(i);
            if (c >= chars.length || !chars[c]) {
                return false;
            }
        }
        return true;
    }

    private static boolean[] setOf(String chars) {
        boolean[] set = new boolean[256];
        chars.chars().forEach(c -> set[c] = true);
        return set;
    }

    private static List<String> addresses(String text) {
        List<MatchResult> found = ADDRESS.matcher(text).results().toList();
        if (found.isEmpty() || found.getLast().end() < text.length()) {
            return List.of(text);
        }
        return found.stream()
                .map(address -> address.group(address.group(1) != null ? 1 : 2))
                .toList();
    }
}
