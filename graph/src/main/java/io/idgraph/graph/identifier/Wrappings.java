package io.idgraph.graph.identifier;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What cookies, logs, spreadsheets and copying by hand put around a value. */
public final class Wrappings {
    private static final int LAYERS_MAX = 3;
    private static final String FIRST_OF_QUOTES = "\"'\\%&\u201C\u2018";
    private static final Pattern QUOTED = Pattern.compile(
            "(\\\\{0,7}[\"']|%(?:25)?2[27]|%5[Cc]%22|&quot;)(.*?)\\1|[\\u201C\\u2018](.*)[\\u201D\\u2019]");

    /** A spreadsheet's mark for a number that is to stay text, or an export's guard against a formula. */
    private static final Pattern APOSTROPHE = Pattern.compile("'(\\(?\\d[^']*|[-+=@].*)");

    /** A value with its type, as MongoDB's tools, Python, Swift, Scala, Rust and Java print it. */
    private static final Pattern TYPED = Pattern.compile(
            "(?:new )?(?:ObjectI[dD]|UUID|Number(?:Long|Int)|Long|Int64|Decimal|np\\.(?:u?int\\d\\d|str_)|Optional|Some)\\((.*)\\)"
                    + "|Optional\\[(.*)]|\\{ ?[\"']\\$(?:oid|uuid|numberLong|numberInt)[\"'] ?: ?([\"'].*[\"']) ?}|[bu]('.*')");

    /** Persian and emoji need the two joiners, but only between characters outside ASCII. */
    private static final Pattern INVISIBLE = Pattern.compile(
            "[\\p{Cf}&&[^\\u200C\\u200D]]|(?<!\\P{ASCII})[\\u200C\\u200D]|[\\u200C\\u200D](?!\\P{ASCII})");

    private Wrappings() {}

    /** Without a few layers of quotes, escaped or not, and of types' names. */
    public static String unwrapped(String value) {
        String text = value;
        for (int layer = 0; layer < LAYERS_MAX && !text.isEmpty(); layer++) {
            Matcher wrapped = (FIRST_OF_QUOTES.indexOf(text.charAt(0)) < 0 ? TYPED : QUOTED).matcher(text);
            if (!wrapped.matches()) {
                Matcher marked = APOSTROPHE.matcher(text);
                return marked.matches() ? marked.group(1) : text;
            }
            int inner = wrapped.groupCount();
            while (wrapped.start(inner) < 0) {
                inner--;
            }
            text = wrapped.group(inner).strip();
        }
        return text;
    }

    /** Without byte-order marks, zero-width spaces, marks of direction and the like. */
    public static String visible(String value) {
        for (int i = 0; i < value.length(); i++) {
            if (Character.getType(value.charAt(i)) == Character.FORMAT) {
                return INVISIBLE.matcher(value).replaceAll("");
            }
        }
        return value;
    }
}
