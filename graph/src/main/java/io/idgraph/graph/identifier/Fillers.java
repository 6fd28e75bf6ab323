package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The kinds of value that programs and people give when they have none. Unlike {@link Placeholders} these may grow from
 * one release to the next, since they are only left out of links.
 */
final class Fillers {
    private static final String NOTHING =
            "(not set),(none),(null),(blank),(empty),(unknown),<NA>,<null>,[REDACTED],not set,"
                    + "not provided,not available,not applicable,not found,not defined,not specified,not given,no value,no data,"
                    + "no id,no email,no phone,missing,unset,unavailable,unspecified,unassigned,undef,tbd,placeholder,Array";
    private static final String NOBODY =
            "anonymous user,guest user,unknown user,no user,not logged in,logged out,unauthenticated,unidentified,"
                    + "anonymous customer,guest customer,unknown customer,walk-in customer,cash customer";
    private static final String NO_CONSENT =
            "optout,opt out,opt-out,opt_out,opted out,opted_out,user opted out,no consent,"
                    + "no_consent,not consented,consent denied,consent_denied,consent refused,consent declined,consent required,"
                    + "consent revoked,consent withdrawn,denied,declined,refused,withheld,do not track,do not sell,"
                    + "do not contact,no tracking,tracking disabled,limit ad tracking,NOTARGET,unsubscribed";

    /** What vendors leave in place of a person who has been erased. */
    private static final String REMOVED =
            "deleted,deleted user,deleted_user,deleted-user,user deleted,deleted account,deleted customer,"
                    + "permanently deleted user,removed,removed user,erased,forgotten,purged,scrubbed,anonymized,anonymised,"
                    + "anonymized user,anonymised user,redacted,redacted for privacy,gdpr,gdpr deleted,gdpr removed,gdpr redacted,data deleted";

    /** The same in other words and languages, as in {@code Former member} and {@code gdpr_erased}. */
    private static final List<String> REMOVED_PHRASES = Stream.of(
                    pairs(
                            "deleted,removed,erased,anonymized,anonymised,redacted,deactivated,obfuscated,masked",
                            "user,member,customer,contact,account,email,pii,gdpr,by gdpr"),
                    pairs("former", "user,member,customer"),
                    Stream.of(
                            ("obfuscated,anonyme,anonymisiert,gelöscht,geloescht,gelöschter benutzer,supprimé,supprime,"
                                            + "utilisateur supprimé,eliminado,usuario eliminado,verwijderd")
                                    .split(",", -1)))
            .flatMap(phrases -> phrases)
            .toList();

    /** How programs print nothing, a promise or an erased value, without brackets or other odd characters. */
    private static final String PROGRAMS =
            "kotlin.Unit,Optional.empty,ZoneAwarePromise,Invalid Date,[deleted],[removed],[Filtered],[object Promise],"
                    + "NoneType,NSNull,DBNull,null value,Optional.none,stdClass Object,CustomerDrop,MonoJust,MonoFlatMap,"
                    + "__debezium_unavailable_value";

    /** What PostHog and Google's AMP client ID service give every visitor who has no ID. */
    private static final String VENDORS_NO_ID = "$posthog_cookieless,$posthog_cklsh,cookieless,$RETRIEVING";

    private static final String FIELD_NAMES = "user_id,userId,customer_id,anonymous_id,device_id,cookie_id,client_id,"
            + "visitor_id,external_id,account_id,your_user_id,email_address,phone_number,customer.email,user.email,"
            + "current_user.id,user_id_here,your_user_id_here,insert_user_id_here,unique_user_id,replace_me";

    /** Matched whatever their letter case and punctuation. */
    static final List<String> WORDS = Stream.of(
                    REMOVED_PHRASES.stream(),
                    Stream.of(
                            String.join(",", NOTHING, NOBODY, REMOVED, PROGRAMS, NO_CONSENT, VENDORS_NO_ID, FIELD_NAMES)
                                    .split(",", -1)),
                    Placeholders.VALUES.stream().filter(value -> value.matches("[<\\[]?[a-z][a-z_/ ]*[>\\]]?")))
            .flatMap(words -> words)
            .toList();

    /** What phones give every app in place of their MAC address. */
    static final String NO_MAC = "020000000000";

    /** What a column of integers makes of every number that is too large for it. */
    static final List<String> OVERFLOWS =
            List.of("2147483647", "4294967295", "9223372036854775807", "18446744073709551615");

    /** Matched as they stand, since Nat is a name. */
    static final List<String> SENTINELS = List.of(
            "NaT",
            "\\N",
            "-99",
            "-999",
            "-9999",
            "-99999",
            "-2147483648",
            "-9223372036854775808",
            "0.0",
            "-1.0",
            "$ERROR",
            "0.0.0.0",
            NO_MAC,
            "02:00:00:00:00:00",
            "02-00-00-00-00-00",
            "00:00:00:00:00:00");

    /** Mailboxes that are nobody's at any domain. */
    static final List<String> NO_MAILBOX =
            List.of(("noemail,no-email,no_email,no.email,nomail,noemailaddress,noreply,no-reply,"
                            + "donotreply,do-not-reply,none,null,undefined,unknown,notprovided,declined,refused,optout,nobody,notavailable,notgiven,placeholder")
                    .split(",", -1));

    /** The same, even at example.com, where some vendors put them. */
    static final List<String> REMOVED_MAILBOX = Stream.of((REMOVED + ",anonymous,anonym").split(",", -1))
            .filter(word -> !word.equals("gdpr"))
            .map(word -> word.replace(" ", ""))
            .toList();

    /** Reserved for addresses that must reach nobody, such as WordPress's for an erased customer. */
    static final String NO_DOMAIN = ".invalid";

    /** Words that could be somebody's mailbox or domain, but not both at once, nor a mailbox at a large provider. */
    static final List<String> IDLE_WORDS =
            List.of("na,no,not,test,email,mail,fake,dummy,sample,guest,anonymous,anon,invalid,asdf,xxx".split(",", -1));

    /** Nobody's at a domain such as deleted.com. */
    private static final List<String> ROLES = List.of("user", "customer", "email", "gdpr");

    static final List<String> PROVIDERS = List.of("gmail", "yahoo", "hotmail", "outlook", "aol", "icloud", "domain");

    private static final Set<String> FOLDED_WORDS = folded(WORDS);
    private static final Set<String> FOLDED_NO_MAILBOX = folded(NO_MAILBOX);
    private static final Set<String> FOLDED_REMOVED_MAILBOX = folded(
            Stream.concat(REMOVED_MAILBOX.stream(), REMOVED_PHRASES.stream()).toList());

    /** With no digits but an algorithm's or a last one, so that it is no ID. */
    private static final String MACRO_NAME = "(?i:md5|sha1|sha256|[a-z_.-]){2,40}\\d?";

    private static final String NO_VALUE = "(?:undefined|null|None|NaN)";

    private static final Pattern SHAPES = Pattern.compile(String.join(
            "|",
            // Punctuation alone.
            "[\\p{Punct}\\p{P}\\s]*+",
            // Words in brackets. Digits would make it an ID, such as a GUID in braces.
            "[(<\\[{][^\\d@]++(?<=[)>\\]}])",
            // A masked value.
            "[xX][xX-]{2,35}+|[\\u2580-\\u25FF]{3,}+|\\{[0-]++}",
            // An ID that was put together from a missing value: user_undefined, auth0|null, None-None.
            "(?:.*[:|/]|(?i:user|customer|cust|member|account|device|uid|id)[-_. ]|(?:" + NO_VALUE + "[-_. ]?){1,4})"
                    + NO_VALUE + "|.*\\d[-_.]undefined",
            // An error in place of a result.
            "(?:[\\w.]*(?:Error|Exception): |Liquid error\\b|translation missing: ).*",
            // A spreadsheet's error, in any language.
            "#(?:NV|N/[A-Z]|DIV/0!|[\\p{Lu}\\u00A1\\u00BF/_]{3,}+[!?])",
            // The name of a .NET type.
            "System\\.[A-Z][^@]*+",
            // A macro that was never filled in: {sha1_idfa}, __GAID__, %ADID%, $IDFA, {0}, %s.
            "[<\\[{]" + MACRO_NAME + "[>\\]}]|(__|%|##?|@@|!!|\\$\\$?)(?=.*[A-Z]{2}|(?<!_).*[a-z]_[a-z])" + MACRO_NAME
                    + "\\1",
            "\\$(?:[A-Z_]*_)?(?:(?:U|UU|GU|AD|GA|AA|OA|MA|USER|DEVICE|CLICK|CLIENT|VISITOR)?ID|IDF[AV])|\\$\\([A-Za-z_.]++\\)",
            "\\{\\d(?::\\w)?}|%(?:\\(\\w++\\)|\\d\\$)?[sdv@]|%![a-z]\\(.*|%[a-z]++\\.[a-z_.]++%|<\\?(?:php|=).*|@Model\\..*",
            // An object as JSON that has no value but zeros and nulls, or is React Native's promise.
            "\\{(?:\\s*+\"?\\w++\"?\\s*+:\\s*+(?:0|null|false|true|\\[]|\\{}|\"\")\\s*+,?)++}|\\{\\s*+\"?_(?:\\w|\\d\\d)\"?\\s*+:.*}",
            // A promise, a function or an object, as JavaScript, Dart, Python, Ruby, Java and Kotlin print it.
            "(?s:(?:Zone\\w*)?Promise ?\\{.*|(?:async )?(?:function\\b[\\w$ ]*+\\(.*}|\\([\\w, ]*+\\) ?=>.*)|Instance of '.*|Closure: .*)",
            "(?:Promise|Future|Task|Observable|Symbol)(?:<.*>|\\(.*\\)| \\{.*})|(?:ARRAY|HASH|CODE)\\(0x\\w++\\)|(?:Resource|Object) id #\\d++",
            "<(?:[\\w.:<> ]+ at 0x|bound method |(?:Future|Task) pending).*>|#<[A-Z].*>",
            // A shorter code would take in logins such as john.a.doe@abc.
            "(?:(?:[a-z]\\w*+\\.){2,9}+[A-Za-z][\\w$]*+@\\p{XDigit}{5,8}|\\w*Coroutine\\{\\w++}@\\p{XDigit}{1,8})(?:\\[.*)?",
            "\\[++(?:[BCIJ]|L[\\w.$]++;)@\\p{XDigit}{1,8}"));

    /** What opens and closes a mask, or a template that was never filled in. No pattern, which could take quadratic time. */
    private static final Map<String, String> GAPS =
            Map.of("{{", "}}", "${", "}", "#{", "}", "<%", "%>", "{%", "%}", "*|", "|*", "%%", "%%", "***", "");

    /** For each first letter, a bit for each number of letters that a word may have. */
    private static final int[] WORD_LENGTHS = new int[26];

    static {
        Stream.of(FOLDED_WORDS, FOLDED_NO_MAILBOX, FOLDED_REMOVED_MAILBOX, IDLE_WORDS, ROLES, List.of("nat"))
                .flatMap(words -> words.stream())
                .forEach(word -> WORD_LENGTHS[word.charAt(0) - 'a'] |= 1 << word.length());
        WORD_LENGTHS['x' - 'a'] = -1;
    }

    private Fillers() {}

    /** A quick test that most values fail. */
    static boolean mayBeWord(byte first, int letters) {
        int letter = Ascii.lower(first) - 'a';
        return letter < 0 || letter >= WORD_LENGTHS.length || (WORD_LENGTHS[letter] >>> letters & 1) != 0;
    }

    /** A quick test for the last word of an ID that was put together from a missing value. */
    static boolean mayEndInNoValue(byte[] text, int start, int end) {
        return end - start > 4
                && switch (text[end - 1]) {
                    case 'd' -> text[end - 2] == 'e' && text[end - 3] == 'n';
                    case 'l' -> text[end - 2] == 'l' && text[end - 3] == 'u';
                    case 'e' -> text[end - 2] == 'n' && text[end - 4] == 'N';
                    case 'N' -> text[end - 2] == 'a' && text[end - 3] == 'N';
                    default -> false;
                };
    }

    static boolean isOverflow(byte[] text, int start, int end) {
        int length = end - start;
        return (length == 10 || length == 19 || length == 20)
                && (text[start + 1] == '1' || text[start + 1] == '2' || text[start + 1] == '8')
                && (text[end - 1] == '7' || text[end - 1] == '5')
                && OVERFLOWS.contains(new String(text, start, length, US_ASCII));
    }

    static boolean matches(String value) {
        return SENTINELS.contains(value)
                || OVERFLOWS.contains(value)
                || FOLDED_WORDS.contains(fold(value))
                || SHAPES.matcher(value).matches()
                || hasGap(value)
                || isFillerEmail(LowerCase.of(value));
    }

    private static boolean hasGap(String value) {
        for (Map.Entry<String, String> gap : GAPS.entrySet()) {
            int start = value.indexOf(gap.getKey());
            if (start >= 0 && value.indexOf(gap.getValue(), start + gap.getKey().length()) >= 0) {
                return true;
            }
        }
        return false;
    }

    private static boolean isFillerEmail(String value) {
        int at = value.indexOf('@');
        int dot = value.indexOf('.', at);
        if (at < 0 || dot < 0) {
            return false;
        }
        String mailbox = fold(value.substring(0, at));
        String domain = value.substring(at + 1, dot);
        if (FOLDED_REMOVED_MAILBOX.contains(mailbox)
                || value.endsWith(NO_DOMAIN)
                || (ROLES.contains(mailbox) && FOLDED_REMOVED_MAILBOX.contains(domain))) {
            return true;
        }
        if (FOLDED_NO_MAILBOX.contains(mailbox)) {
            return !domain.equals("example");
        }
        return IDLE_WORDS.contains(mailbox)
                && (IDLE_WORDS.contains(domain) || NO_MAILBOX.contains(domain) || PROVIDERS.contains(domain));
    }

    /** Each of the first words with each of the second, in either order. */
    private static Stream<String> pairs(String firsts, String seconds) {
        return Stream.of(firsts.split(",", -1))
                .flatMap(first -> Stream.of(seconds.split(",", -1))
                        .flatMap(second -> Stream.of(first + ' ' + second, second + ' ' + first)));
    }

    private static Set<String> folded(List<String> words) {
        return words.stream().map(Fillers::fold).collect(toUnmodifiableSet());
    }

    private static String fold(String value) {
        StringBuilder folded = new StringBuilder(value.length());
        for (int i = 0; i < value.length(); i++) {
            char c = value.charAt(i);
            if (c == '@' || Character.isLetterOrDigit(c) || Character.isSurrogate(c)) {
                folded.append(Character.toLowerCase(c));
            }
        }
        return folded.toString();
    }
}
