package io.idgraph.graph.identifier;

import java.text.BreakIterator;
import java.util.BitSet;
import java.util.Locale;

/**
 * Gives what {@code toLowerCase(Locale.ROOT)} gives, in linear time. The JDK finds a word's ends afresh for each character
 * near a capital sigma, and copies its result for each dotted I. Stored emails are spelt by it, so its oddities are kept.
 */
public final class LowerCase {
    private static final char SIGMA = '\u03a3';
    private static final char SMALL_SIGMA = '\u03c3';
    private static final char FINAL_SIGMA = '\u03c2';

    /** First and last of each range that the JDK takes for cased, beside the letters of each case. */
    private static final int[][] OTHER_CASED = {
        {0x2b0, 0x2b8},
        {0x2c0, 0x2c1},
        {0x2e0, 0x2e4},
        {0x345, 0x345},
        {0x37a, 0x37a},
        {0x1d2c, 0x1d61},
        {0x2160, 0x217f},
        {0x24b6, 0x24e9}
    };

    private LowerCase() {}

    public static String of(String text) {
        String sigmaless = text.indexOf(SIGMA) < 0 ? text : withSmallSigmas(text);
        return sigmaless.replace("\u0130", "i\u0307").toLowerCase(Locale.ROOT);
    }

    /** A sigma is final if it is the last cased character of its word, and not the first. */
    private static String withSmallSigmas(String text) {
        BitSet wordEnds = wordEndsOf(text);
        char[] small = text.replace(SIGMA, SMALL_SIGMA).toCharArray();
        int casedInWord = 0;
        int lastCased = 0;
        for (int at = 0; at < text.length(); ) {
            int point = text.codePointAt(at);
            if (isCased(point)) {
                casedInWord++;
                lastCased = at;
            }
            at += Character.charCount(point);
            if (at == text.length() || wordEnds.get(at) || seemsToEndWord(text, at, point)) {
                if (casedInWord > 1 && text.charAt(lastCased) == SIGMA) {
                    small[lastCased] = FINAL_SIGMA;
                }
                casedInWord = 0;
            }
        }
        return new String(small);
    }

    private static BitSet wordEndsOf(String text) {
        BreakIterator words = BreakIterator.getWordInstance(Locale.ROOT);
        words.setText(text);
        var ends = new BitSet(text.length());
        for (int end = words.next(); end != BreakIterator.DONE; end = words.next()) {
            ends.set(end);
        }
        return ends;
    }

    /** The JDK sees an end after any surrogate pair, unless it takes the pair for the start of the text. */
    private static boolean seemsToEndWord(String text, int at, int pointBefore) {
        return Character.isSupplementaryCodePoint(pointBefore) && at > 2 && text.charAt(at - 3) != '\uffff';
    }

    private static boolean isCased(int point) {
        int category = Character.getType(point);
        if (category == Character.LOWERCASE_LETTER
                || category == Character.UPPERCASE_LETTER
                || category == Character.TITLECASE_LETTER) {
            return true;
        }
        for (int[] range : OTHER_CASED) {
            if (point >= range[0] && point <= range[1]) {
                return true;
            }
        }
        return false;
    }
}
