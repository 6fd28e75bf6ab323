package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.PhoneReading;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A reading of a phone, or a phone's hash, as a key for {@link PhoneSightings}.
 *
 * @param country that of the reading, or {@link #HASH}
 */
record PhoneForm(int country, long key) {
    private static final int HASH = -1;
    private static final Pattern HEX = Pattern.compile("\\p{XDigit}{64}");
    private static final Pattern BASE_64 = Pattern.compile("[A-Za-z0-9+/_-]{43}=?");

    static PhoneForm of(PhoneReading reading) {
        // The 1 keeps leading zeros.
        return new PhoneForm(reading.country(), Long.parseLong("1" + reading.national()));
    }

    static PhoneForm ofHash(String hash) {
        if (HEX.matcher(hash).matches()) {
            return ofDigest(HexFormat.of().parseHex(hash));
        }
        return ofDigest(
                BASE_64.matcher(hash).matches()
                        ? Base64.getDecoder().decode(hash.replace('-', '+').replace('_', '/'))
                        : sha256().digest(hash.getBytes(UTF_8)));
    }

    /** This form, and the others in those countries that may be the same number. A hash leads to no other. */
    Stream<PhoneForm> matchesIn(Set<Integer> countries) {
        if (country == HASH) {
            return Stream.of(this);
        }
        Stream<Integer> possible = country == PhoneReading.ANY_COUNTRY
                ? Stream.concat(Stream.of(country), countries.stream().filter(other -> other > country))
                : Stream.of(country, PhoneReading.ANY_COUNTRY);
        return Stream.concat(
                possible.map(other -> new PhoneForm(other, key)), countries.contains(HASH) ? hashes() : Stream.empty());
    }

    private Stream<PhoneForm> hashes() {
        MessageDigest sha256 = sha256();
        return new PhoneReading(country, Long.toString(key).substring(1))
                .hashedSpellings()
                .map(spelling -> ofDigest(sha256.digest(spelling.getBytes(UTF_8))));
    }

    private static PhoneForm ofDigest(byte[] digest) {
        return new PhoneForm(HASH, ByteBuffer.wrap(digest).getLong());
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
