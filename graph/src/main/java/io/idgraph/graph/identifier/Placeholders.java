package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;

/**
 * Values that programs send when they have no value, and that no release has stored. This list must not grow, or a stored
 * identifier could no longer be read or unlinked: add to {@link Fillers} instead.
 */
final class Placeholders {
    private static final String WORDS_FOR_NOTHING =
            "null,nil,<nil>,none,undefined,nan,true,false,-1,[],{},[object object]";
    private static final String WORDS_FOR_NOBODY = "anon,anonymous,guest,unknown,invalid,n/a,na,not_authenticated";
    private static final String FIELD_NAMES = "id,email,distinctid,distinct_id";
    private static final String SHARED_ANDROID_IDS = "9774d56d682e549c,android,deface,lmy47d";
    private static final String FORM_FILLERS =
            "none@none,none@none.com,null@null.com,test@test.com,no@email.com,noemail@noemail.com";
    /** MD5, SHA-1 and SHA-256 of the empty string, then SHA-256 of "null" and of "undefined". */
    private static final String DIGESTS = "d41d8cd98f00b204e9800998ecf8427e,"
            + "da39a3ee5e6b4b0d3255bfef95601890afd80709,"
            + "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855,"
            + "74234e98afe7498fb5daf1f36ac2d78acc339464f950703b8c019892f982b90b,"
            + "eb045d78d273107348b0300c01d29b7552d622abbc6faf81b3ec55359aa9950c";

    private static final int LONGEST = 64;
    private static final byte[][][] BY_LENGTH = new byte[LONGEST + 1][][];

    static final List<String> VALUES = List.of(String.join(
                    ",", WORDS_FOR_NOTHING, WORDS_FOR_NOBODY, FIELD_NAMES, SHARED_ANDROID_IDS, FORM_FILLERS, DIGESTS)
            .split(",", -1));

    static {
        Arrays.setAll(
                BY_LENGTH,
                length -> VALUES.stream()
                        .filter(value -> value.length() == length)
                        .map(value -> value.getBytes(US_ASCII))
                        .toArray(byte[][]::new));
    }

    private Placeholders() {}

    /** Matches in any letter case, and inside single or double quotes. */
    static boolean matches(byte[] text, int start, int end) {
        int from = start;
        int to = end;
        while (to - from >= 2 && (text[from] == '"' || text[from] == '\'') && text[to - 1] == text[from]) {
            from++;
            to--;
        }
        if (isZerosAndDashes(text, from, to)) {
            return true;
        }
        if (to - from <= LONGEST) {
            for (byte[] placeholder : BY_LENGTH[to - from]) {
                if (Ascii.startsWithIgnoringCase(text, from, placeholder)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isZerosAndDashes(byte[] text, int start, int end) {
        int i = end - start > 1 && text[start] == '+' ? start + 1 : start;
        while (i < end && (text[i] == '0' || text[i] == '-')) {
            i++;
        }
        return i == end;
    }
}
