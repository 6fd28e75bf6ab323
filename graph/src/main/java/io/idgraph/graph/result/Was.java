package io.idgraph.graph.result;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What a pair forgets when it links or is confirmed. The log keeps it, so that a revert can put it back. The ordinals are stored. */
public enum Was {
    /** It needed confirming. */
    DOUBTED,
    /** A block had cut or held it. */
    DEFERRED,
    /** Only an introduction joined its ends. */
    INTRODUCED,
    /** From the sixth edition, of a pair that stays held or stays linked: nobody had confirmed it. */
    UNCONFIRMED;

    public static List<String> wordsOf(int set) {
        return Arrays.stream(values())
                .filter(each -> (set & each.bitIf(true)) != 0)
                .map(Was::word)
                .toList();
    }

    public int bitIf(boolean isSet) {
        return isSet ? 1 << ordinal() : 0;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
