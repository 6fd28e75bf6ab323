package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.LittleEndian;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** MD5, SHA-1 and SHA-256 of the usual spellings of placeholders. They are worked out when the first digest is seen. */
final class FillerDigests {
    private static final List<String> OTHER_SPELLINGS = List.of(
            "",
            " ",
            "0",
            "-",
            "--",
            "?",
            ".",
            "\"\"",
            "NaN",
            "[object Object]",
            "00000000-0000-0000-0000-000000000000");

    /** Eight bytes tell a digest from any other. */
    private static final LongSet STARTS = digestStarts();

    private FillerDigests() {}

    static boolean contains(byte[] digest, int offset) {
        return STARTS.contains(LittleEndian.getLong(digest, offset));
    }

    private static LongSet digestStarts() {
        List<byte[]> values = Stream.of(words(), emails(), phones())
                .flatMap(List::stream)
                .distinct()
                .map(value -> value.getBytes(UTF_8))
                .toList();
        LongSet starts = new LongOpenHashSet();
        for (String algorithm : List.of("MD5", "SHA-1", "SHA-256")) {
            try {
                MessageDigest digest = MessageDigest.getInstance(algorithm);
                values.forEach(value -> starts.add(LittleEndian.getLong(digest.digest(value), 0)));
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException("every Java runtime has " + algorithm, e);
            }
        }
        return starts;
    }

    private static List<String> words() {
        List<String> spellings = new ArrayList<>(OTHER_SPELLINGS);
        Stream.of(Placeholders.VALUES, Fillers.WORDS, Fillers.SENTINELS)
                .flatMap(List::stream)
                .forEach(word -> {
                    String lower = word.toLowerCase(Locale.ROOT);
                    String upper = word.toUpperCase(Locale.ROOT);
                    spellings.addAll(List.of(word, lower, upper, upper.charAt(0) + lower.substring(1)));
                });
        return spellings;
    }

    private static List<String> emails() {
        List<String> mailboxes = Stream.concat(Fillers.NO_MAILBOX.stream(), Fillers.IDLE_WORDS.stream())
                .toList();
        return Stream.concat(mailboxes.stream(), Fillers.PROVIDERS.stream())
                .flatMap(domain -> mailboxes.stream().map(mailbox -> mailbox + '@' + domain + ".com"))
                .toList();
    }

    private static List<String> phones() {
        List<String> numbers = new ArrayList<>(PhoneScreen.COUNTED_UP);
        for (int digit = 0; digit <= 9; digit++) {
            for (int length = 7; length <= 12; length++) {
                numbers.add(Integer.toString(digit).repeat(length));
            }
        }
        return numbers.stream()
                .flatMap(number -> Stream.of(number, "+" + number, "1" + number, "+1" + number))
                .toList();
    }
}
