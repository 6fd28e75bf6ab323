package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.PhoneScreen;
import io.idgraph.graph.identifier.Wrappings;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Undoes what exports do to a value, where that leaves no doubt. The API only leaves such values out. These rules must not
 * change lightly: a file imported again would name new identifiers.
 */
final class Repairs {
    /** A double holds 15 digits. A longer ID has lost some, and may be another's. */
    private static final Pattern ZERO_FRACTION = Pattern.compile("(\\+?\\d{1,15})[.,]00?");

    private static final Pattern WIDE_DIGITS = Pattern.compile("[\\uFF10-\\uFF19]+");
    private static final String BARE_ADDRESS = "[^\\s<>,;:\"@]+@[^\\s<>,;:\"@]*[^\\s<>,;:\"@.]";

    /** One address as mail programs write it, and the comma or the like after it. */
    private static final Pattern ADDRESS = Pattern.compile(
            "\\G(?:(?:\"[^\"]*\"\\s*|[^<>@\"]*)<(?:mailto:)?(" + BARE_ADDRESS + ")>|(?:mailto:)?(" + BARE_ADDRESS
                    + ")\\.?)\\s*(?:[,;][,;\\s]*|$)",
            Pattern.CASE_INSENSITIVE);

    private static final int LONGEST = 2048;

    private Repairs() {}

    /** One value, or each of the addresses in a list. */
    static List<String> apply(String type, String value) {
        if (value.length() > LONGEST || isPlain(type, value)) {
            return List.of(value);
        }
        String text = Wrappings.unquoted(Cells.text(Wrappings.visible(value)));
        if (type.equals("email")) {
            return addresses(text);
        }
        if (WIDE_DIGITS.matcher(text).matches()) {
            text = Normalizer.normalize(text, Normalizer.Form.NFKC);
        }
        Matcher number = ZERO_FRACTION.matcher(text);
        text = number.matches() ? number.group(1) : text;
        return List.of(type.equals("phone") ? PhoneScreen.withoutTrunkZero(text) : text);
    }

    /** Spares nearly every value the patterns. */
    private static boolean isPlain(String type, String value) {
        for (int i = 0; i < value.length(); i++) {
            char c = value.charAt(i);
            boolean isInnerDot = c == '.' && i < value.length() - (type.equals("email") ? 1 : 3);
            if (c > 'z' || !(Character.isLetterOrDigit(c) || isInnerDot || c == '-' || c == '_' || c == '@')) {
                return false;
            }
        }
        return true;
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
