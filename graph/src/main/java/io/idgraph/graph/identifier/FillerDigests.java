package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import io.idgraph.wire.LittleEndian;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** MD5, SHA-1 and SHA-256 of the usual spellings of placeholders. They are worked out when the first digest is seen. */
final class FillerDigests {
    private static final List<String> OTHER_SPELLINGS = List.of(
            "",
            " ",
            "  ",
            "\n",
            "\r\n",
            "null\n",
            // As SQL Server hashes its Unicode text.
            "N\0U\0L\0L\0",
            "n\0u\0l\0l\0",
            "@",
            "+",
            "+1",
            "+undefined",
            "0",
            "-",
            "--",
            "?",
            ".",
            "\"\"",
            "NaN",
            "***",
            "xxx",
            "XXX",
            "xxxx",
            "XXXX",
            "[ ]",
            "{ }",
            "[object Object]",
            "00000000-0000-0000-0000-000000000000");

    private static final List<String> OTHER_DOMAINS =
            List.of("site", "deleted", "removed", "redacted", "anonymized", "privacy");
    private static final List<String> OTHER_TOP_DOMAINS = List.of("net", "org", "de", "co.uk");

    /** Eight bytes tell a digest from any other. */
    private static final LongSet STARTS = digestStarts();

    private static final int FILTER_WORDS = 1 << 13;
    private static final int WORDS_PER_CACHE_LINE = 8;

    /** A Bloom filter, with each digest's bits in one word. Every hashed login is looked up, and the set is far larger. */
    private static final long[] FILTER = new long[FILTER_WORDS];

    static {
        STARTS.forEach(start -> FILTER[wordOf(start)] |= bitsOf(start));
    }

    private FillerDigests() {}

    static boolean contains(byte[] digest, int offset) {
        long start = LittleEndian.getLong(digest, offset);
        return (bitsOf(start) & ~FILTER[wordOf(start)]) == 0 && STARTS.contains(start);
    }

    /** Reads the filter in order, which takes as long as about thirty cache misses. The sum means nothing. */
    static long prefetch() {
        long sum = 0;
        for (int word = 0; word < FILTER_WORDS; word += WORDS_PER_CACHE_LINE) {
            sum += FILTER[word];
        }
        return sum;
    }

    private static int wordOf(long start) {
        return (int) (start >>> Integer.SIZE) & (FILTER_WORDS - 1);
    }

    private static long bitsOf(long start) {
        return 1L << start | 1L << (start >>> Byte.SIZE) | 1L << (start >>> Short.SIZE);
    }

    private static LongSet digestStarts() {
        LongSet starts = new LongOpenHashSet();
        List<String> words = words();
        List<String> usual = Stream.of(words, emails(List.of("com", "invalid")), phones(Set.of(1)))
                .flatMap(List::stream)
                .toList();
        List.of("MD5", "SHA-1", "SHA-256").forEach(algorithm -> add(algorithm, usual, starts));
        // The hash types take only this one, and the longer lists would cost three times as much for all.
        add("SHA-256", emails(OTHER_TOP_DOMAINS), starts);
        add("SHA-256", phones(PhoneNumberUtil.getInstance().getSupportedCallingCodes()), starts);
        return starts;
    }

    private static void add(String algorithm, List<String> values, LongSet starts) {
        try {
            MessageDigest digest = MessageDigest.getInstance(algorithm);
            values.forEach(value -> starts.add(LittleEndian.getLong(digest.digest(value.getBytes(UTF_8)), 0)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java runtime has " + algorithm, e);
        }
    }

    private static List<String> words() {
        List<String> spellings = new ArrayList<>(OTHER_SPELLINGS);
        Stream.of(Placeholders.VALUES, Fillers.WORDS, Fillers.SENTINELS, Fillers.OVERFLOWS)
                .flatMap(List::stream)
                .forEach(word -> {
                    String lower = word.toLowerCase(Locale.ROOT);
                    String upper = word.toUpperCase(Locale.ROOT);
                    spellings.addAll(List.of(word, lower, upper, upper.charAt(0) + lower.substring(1)));
                });
        return spellings;
    }

    /** Each filler that is an address, at the domains that fillers usually have. */
    private static List<String> emails(List<String> topDomains) {
        List<String> domains = Stream.of(Fillers.NO_MAILBOX, Fillers.IDLE_WORDS, Fillers.PROVIDERS)
                .flatMap(List::stream)
                .toList();
        List<String> emails = new ArrayList<>();
        for (String top : topDomains) {
            combine(Fillers.IDLE_WORDS, domains, top, emails);
            for (List<String> mailboxes : List.of(Fillers.NO_MAILBOX, Fillers.REMOVED_MAILBOX)) {
                combine(mailboxes, domains, top, emails);
                combine(mailboxes, OTHER_DOMAINS, top, emails);
            }
            combine(Fillers.REMOVED_MAILBOX, List.of("example"), top, emails);
        }
        return emails;
    }

    private static void combine(List<String> mailboxes, List<String> domains, String top, List<String> emails) {
        mailboxes.forEach(mailbox -> domains.forEach(domain -> emails.add(mailbox + '@' + domain + '.' + top)));
    }

    private static List<String> phones(Set<Integer> countries) {
        List<String> numbers = new ArrayList<>(PhoneScreen.COUNTED_UP);
        for (int digit = 0; digit <= 9; digit++) {
            for (int length = 7; length <= 12; length++) {
                numbers.add(Integer.toString(digit).repeat(length));
            }
        }
        List<String> prefixes = new ArrayList<>(List.of("", "+"));
        countries.forEach(country -> prefixes.addAll(List.of("" + country, "+" + country)));
        return prefixes.stream()
                .flatMap(prefix -> numbers.stream().map(prefix::concat))
                .toList();
    }
}
