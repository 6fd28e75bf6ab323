package io.idgraph.connectors.file;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells the names under which an old system gathers what it could not match, such as {@code UNMATCHED}, from its profiles'
 * IDs. No list has every such word, so a name also counts that is spelled unlike all of one tenant's true IDs.
 */
final class CatchAllNames {
    /** Names that are alike in some way are a kind of ID once there are more than this. */
    private static final int FEW = 10;

    /** A character is rare if the table has this many numbered IDs for each name that has it. */
    private static final int RARITY = 100;

    /** A name that changes this often between letters and digits, or to a capital, was made by a machine. */
    private static final int CHANGES_OF_RANDOM = 4;

    private static final Pattern CODED_NUMBER = Pattern.compile("\\p{L}{2}[-_]?\\d+");

    private static final String HOLDER = "(?:profile|person|people|user|customer|visitor|contact|identity|identities"
            + "|identifier|id|group|cluster|bucket|record|traffic|cookie|device)s?";

    private static final String LACK =
            "(?:un|no|non|not)[-_ ]?(?:match|resolv|resolution|link|assign|identif|mapp|merg|stitch"
                    + "|cluster|group|attribut|classif|recogni|allocat|known|profil|defin|specif)\\p{L}*|no" + HOLDER;

    private static final String REST =
            "orphan(?:s|ed)?|others?|misc(?:ellaneous)?|default|catchall|fallback|rest|remainder"
                    + "|leftovers?|all|dummy|generic|shared|anon(?:ymous)?|guests?|bots?|junk|error|pending|temp|tmp|test|empty"
                    + "|blank|void|none|null|missing|ambiguous|quarantined?|x{3,}";

    private static final String WORDS =
            "(?:" + HOLDER + "[-_ ]?)?(?:" + LACK + "|" + REST + ")(?:[-_ ]?" + HOLDER + ")?";

    private static final Pattern WORD = Pattern.compile(WORDS);

    /**
     * A catch-all for each year or region, such as {@code unmatched-eu-1}. If there are many, each is one visitor's ID. A random
     * ID can begin with a word of three letters, so only a number may follow those.
     */
    private static final Pattern NUMBERED_WORD = Pattern.compile(
            "[^\\p{L}\\d]*(" + WORDS + ")(?:[-_.:/# ]?\\d+|(?<=\\p{L}{4})[-_.:/# ].*)", Pattern.CASE_INSENSITIVE);

    private static final Pattern NO_LETTER = Pattern.compile("\\P{L}");

    /** Negative numbers, nines, UUIDs of one digit, and days. A shorter row of nines is an ID that a counter reaches. */
    private static final Pattern SENTINEL = Pattern.compile(
            "-(?:\\d|9+)|9{8,}"
                    + "|(?<digit>\\d)(?:-?\\k<digit>){31}"
                    + "|\\d{4}(?<dash>[-/])[01]\\d\\k<dash>[0-3]\\d(?:[T ]00:00(?::00(?:\\.0+)?)?(?:Z| ?UTC|\\+00(?::?00)?)?)?");

    private final Set<String> numbered = new HashSet<>();
    private final Set<String> unnumbered = new HashSet<>();
    private final Map<String, Set<String>> byWord = new HashMap<>();
    private final Map<Character, Set<String>> byCharacter = new HashMap<>();
    private final BitSet usualCharacters = new BitSet();
    private String noted = "";

    /** The order of the names changes nothing. */
    void note(String name) {
        if (name.equals(noted)) {
            return;
        }
        noted = name;
        addUpTo(FEW * RARITY, hasDigit(name) ? numbered : unnumbered, name);
        String word = numberedWord(name);
        if (word != null) {
            addUpTo(FEW + 1, byWord.computeIfAbsent(word, _ -> new HashSet<>()), name);
        }
        for (int i = 0; i < name.length(); i++) {
            char c = name.charAt(i);
            if (!usualCharacters.get(c)) {
                Set<String> names = byCharacter.computeIfAbsent(c, _ -> new HashSet<>());
                names.add(name);
                usualCharacters.set(c, names.size() > FEW);
            }
        }
    }

    /** Once all names have been noted. */
    boolean include(String name) {
        if (standsOut(name) && !isOtherKindOfId(name)) {
            return true;
        }
        if (!hasDigit(name)) {
            return WORD.matcher(NO_LETTER.matcher(name.toLowerCase(Locale.ROOT)).replaceAll(""))
                    .matches();
        }
        String word = numberedWord(name);
        return word != null
                ? byWord.getOrDefault(word, Set.of()).size() <= FEW
                : SENTINEL.matcher(name).matches();
    }

    /** One rare character in a numbered name may be chance. A table that names many profiles by words has rare letters too. */
    private boolean standsOut(String name) {
        if (unnumbered.size() * FEW > numbered.size()) {
            return false;
        }
        int rare = 0;
        for (int i = 0; i < name.length(); i++) {
            char c = name.charAt(i);
            if (!usualCharacters.get(c) && byCharacter.getOrDefault(c, Set.of()).size() * RARITY <= numbered.size()) {
                rare++;
            }
        }
        return rare > (hasDigit(name) ? 1 : 0);
    }

    /** A table may have only a few IDs of some kind, such as UUIDs among numbers, or those of a small country. */
    private static boolean isOtherKindOfId(String name) {
        return isAddressOrRandom(name) || CODED_NUMBER.matcher(name).matches();
    }

    static boolean isAddressOrRandom(String name) {
        int changes = 0;
        for (int i = 1; i < name.length(); i++) {
            char before = name.charAt(i - 1);
            char c = name.charAt(i);
            if ((Character.isDigit(before) && Character.isLetter(c))
                    || (Character.isLetter(before) && Character.isDigit(c))
                    || (Character.isLowerCase(before) && Character.isUpperCase(c))) {
                changes++;
            }
        }
        return changes >= CHANGES_OF_RANDOM || (name.indexOf('@') > 0 && name.lastIndexOf('.') > name.indexOf('@'));
    }

    /** The first two characters spare most IDs the pattern. */
    private static @Nullable String numberedWord(String name) {
        if (!hasDigit(name) || SpreadsheetCells.isDigit(name, 0) || SpreadsheetCells.isDigit(name, 1)) {
            return null;
        }
        Matcher matcher = NUMBERED_WORD.matcher(name);
        return matcher.matches() ? matcher.group(1).toLowerCase(Locale.ROOT) : null;
    }

    private static void addUpTo(int size, Set<String> names, String name) {
        if (names.size() < size) {
            names.add(name);
        }
    }

    static boolean hasDigit(String name) {
        for (int i = 0; i < name.length(); i++) {
            if (SpreadsheetCells.isDigit(name, i)) {
                return true;
            }
        }
        return false;
    }
}
