package io.idgraph.connectors.file;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells the names under which an old system gathers what it could not match, such as {@code UNMATCHED}, from its profiles'
 * IDs. No list has every such word, so a name also counts that is spelled unlike all of one tenant's true IDs.
 */
final class CatchAllNames {
    /** So many IDs show nearly every letter that IDs of their kind can have. */
    private static final int NUMBERED_MIN = 100;

    /** With more, the table names its profiles by words. */
    private static final int WORDS_MAX = 10;

    private static final String HOLDER = "(?:profile|person|people|user|customer|visitor|contact|identity|identities"
            + "|identifier|id|group|cluster|bucket|record|traffic|cookie|device)s?";

    private static final String LACK =
            "(?:un|no|non|not)[-_ ]?(?:match|resolv|resolution|link|assign|identif|mapp|merg|stitch"
                    + "|cluster|group|attribut|classif|recogni|allocat|known|profil|defin|specif)\\p{L}*|no" + HOLDER;

    private static final String REST =
            "orphan(?:s|ed)?|others?|misc(?:ellaneous)?|default|catchall|fallback|rest|remainder"
                    + "|leftovers?|all|dummy|generic|shared|anon(?:ymous)?|guests?|bots?|junk|error|pending|temp|tmp|test|empty"
                    + "|blank|void|none|null|missing|ambiguous|quarantined?|x{3,}";

    private static final Pattern WORD =
            Pattern.compile("(?:" + HOLDER + ")?(?:" + LACK + "|" + REST + ")(?:" + HOLDER + ")?");

    /** A catch-all for each year or region, such as {@code unmatched-eu-1}. If there are many, each is one orphan's ID. */
    private static final Pattern NUMBERED_WORD =
            Pattern.compile("(?:" + LACK + "|orphan(?:s|ed)?)[-_.: ].*", Pattern.CASE_INSENSITIVE);

    private static final Pattern NO_LETTER = Pattern.compile("\\P{L}");

    /** A shorter row of nines is an ID that a counter reaches. */
    private static final Pattern NUMBER = Pattern.compile("-(?:\\d|9+)|9{8,}");

    private final Set<String> numbered = new HashSet<>();
    private final Set<String> words = new HashSet<>();
    private final Set<String> numberedWords = new HashSet<>();
    private final BitSet usualCharacters = new BitSet();

    /** The order of the names changes nothing. */
    void note(String name) {
        if (!hasDigit(name)) {
            if (words.size() <= WORDS_MAX) {
                words.add(name);
            }
            return;
        }
        if (numberedWords.size() <= WORDS_MAX && isNumberedWord(name)) {
            numberedWords.add(name);
        }
        if (numbered.size() < NUMBERED_MIN) {
            numbered.add(name);
        }
        for (int i = 0; i < name.length(); i++) {
            usualCharacters.set(name.charAt(i));
        }
    }

    /** Once all names have been noted. */
    boolean include(String name) {
        if (hasDigit(name)) {
            boolean isSentinel = (name.charAt(0) == '-' || name.charAt(0) == '9')
                    && NUMBER.matcher(name).matches();
            return isSentinel || (numberedWords.size() <= WORDS_MAX && numberedWords.contains(name));
        }
        boolean standsOut = numbered.size() == NUMBERED_MIN
                && words.size() <= WORDS_MAX
                && !name.chars().allMatch(usualCharacters::get);
        return standsOut
                || WORD.matcher(NO_LETTER.matcher(name.toLowerCase(Locale.ROOT)).replaceAll(""))
                        .matches();
    }

    /** The first letter spares nearly every row the pattern. */
    private static boolean isNumberedWord(String name) {
        return "unoUNO".indexOf(name.charAt(0)) >= 0
                && NUMBERED_WORD.matcher(name).matches();
    }

    private static boolean hasDigit(String name) {
        for (int i = 0; i < name.length(); i++) {
            if (SpreadsheetCells.isDigit(name, i)) {
                return true;
            }
        }
        return false;
    }
}
