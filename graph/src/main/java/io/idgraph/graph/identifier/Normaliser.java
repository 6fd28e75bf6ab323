package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import java.text.Normalizer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns outside text into packed identifiers. These rules are part of the stored format: were they to change, a
 * redelivered event could name new identifiers. ASCII input costs no allocation. One instance serves one thread.
 */
public final class Normaliser {
    private static final Kind[] BUILT_IN = {Kind.COOKIE, Kind.LOGIN, Kind.EMAIL, Kind.DEVICE, Kind.PHONE};
    private static final byte[][] BUILT_IN_NAMES = new byte[BUILT_IN.length][];

    /** By first letter, which no two built-in types share. */
    private static final @Nullable Prefix[] PREFIXES = new Prefix[256];

    private static final int SHORTEST_DIGEST_LENGTH = 32;

    /** A request with so many digests is likely to have hundreds. */
    private static final int MANY_DIGESTS = 32;

    private static final int UUID_LENGTH = PackedText.UUID_LENGTH;
    /** NFC makes no text less than a third of its size, so anything longer is refused without being decoded. */
    private static final int LONGEST_INPUT = 8 * PackedText.BYTES_MAX;

    static {
        for (int i = 0; i < BUILT_IN.length; i++) {
            BUILT_IN_NAMES[i] = BUILT_IN[i].type().getBytes(US_ASCII);
            PREFIXES[BUILT_IN_NAMES[i][0]] = Prefix.of(BUILT_IN[i]);
        }
    }

    /** A built-in type's name and colon, as the low bytes of a word. */
    private record Prefix(Kind kind, int length, long word, long mask) {
        static Prefix of(Kind kind) {
            byte[] text = (kind.type() + ':').getBytes(US_ASCII);
            long word = LittleEndian.getLong(Arrays.copyOf(text, Long.BYTES), 0);
            return new Prefix(kind, text.length, word, -1L >>> (Long.SIZE - Byte.SIZE * text.length));
        }
    }

    private final @Nullable String phoneRegion;
    private final boolean hashedEmails;
    private final byte[] type = new byte[PackedIdentifier.TYPE_LENGTH_MAX];
    private final byte[] lowered = new byte[PackedText.BYTES_MAX];
    private final ByteWriter packed = new ByteWriter(128);
    private Kind kind = Kind.OTHER;
    private int typeLength;

    private boolean isUsualUuid;
    private int digests;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private long prefetched;

    // The last value, trimmed, unless it was a usual UUID.
    private byte[] value = new byte[0];
    private int valueStart;
    private int valueEnd;
    private int mailboxEnd;
    private byte[] convertedPhone = value;

    private Normaliser(@Nullable String phoneRegion, boolean hashedEmails) {
        this.phoneRegion = phoneRegion;
        this.hashedEmails = hashedEmails;
    }

    /** One that keeps addresses and their hashes apart. */
    public Normaliser(@Nullable String phoneRegion) {
        this(phoneRegion, false);
    }

    public static Normaliser of(Normalisation spelling) {
        return new Normaliser(spelling.phoneRegion(), spelling.hashedEmails());
    }

    /** Throws {@link InvalidIdentifierException} if the text is invalid or a placeholder. */
    public Identifier parse(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        // getBytes turns a lone surrogate into a question mark, and so two texts into one.
        if (!text.equals(new String(bytes, UTF_8))) {
            throw new InvalidIdentifierException(Flaw.INVALID_UNICODE);
        }
        return parse(bytes, 0, bytes.length);
    }

    /** The same for UTF-8. */
    public Identifier parse(byte[] text, int start, int end) {
        Flaw flaw = normalise(text, start, end);
        if (flaw != null) {
            throw new InvalidIdentifierException(flaw);
        }
        return Identifier.at(packed(), 0);
    }

    /** Normalises UTF-8 {@code type:value}. Null means that the identifier is now in {@link #packed}. */
    public @Nullable Flaw normalise(byte[] text, int start, int end) {
        Prefix prefix = end - start >= Long.BYTES ? prefixAt(text, start) : null;
        if (prefix != null) {
            kind = prefix.kind();
            return normaliseValue(text, start + prefix.length(), end);
        }
        int colon = start;
        while (colon < end && text[colon] != ':') {
            colon++;
        }
        return colon == end ? Flaw.INVALID_TYPE : normalise(text, start, colon, text, colon + 1, end);
    }

    /**
     * Packs a login, device or cookie that starts here, if its value is a UUID or a digest in lower case that any link may
     * use. Packing proves that, and finds where it ends, so the text is read only once. Returns that place, or -1. It is
     * for the caller to see that no more of the value follows. It never returns {@code limit}.
     */
    public int packUsual(byte[] text, int start, int limit) {
        if (limit - start <= Long.BYTES + PackedText.DIGEST_LENGTH_MAX) {
            return -1;
        }
        Prefix prefix = prefixAt(text, start);
        if (prefix == null || prefix.kind().isContact()) {
            return -1;
        }
        int from = start + prefix.length();
        long first = LittleEndian.getLong(text, from);
        packed.resize(0);
        int length = PackedText.writeIfUuid(text, from, packed) ? UUID_LENGTH : packUsualDigest(text, from);
        PackedIdentifier.addKind(prefix.kind(), packed());
        return length == 0 || isOneCharacter(first) ? -1 : from + length;
    }

    /** Returns its length, or 0. */
    private int packUsualDigest(byte[] text, int start) {
        int length = PackedText.writeHexWords(text, start, packed);
        if (length != 32 && length != 40 && length != 64) {
            return 0;
        }
        countDigest();
        return FillerDigests.contains(packed(), packed.size() - length / 2) ? 0 : length;
    }

    /** The usual spelling of a built-in type is told from one word, with no loop to mispredict. */
    private static @Nullable Prefix prefixAt(byte[] text, int start) {
        Prefix prefix = PREFIXES[text[start] & 0xFF];
        return prefix != null && (LittleEndian.getLong(text, start) & prefix.mask()) == prefix.word() ? prefix : null;
    }

    private static boolean isOneCharacter(long word) {
        return word == Long.rotateLeft(word, Byte.SIZE);
    }

    /** The same as {@link #normalise(byte[], int, int)} for a type and a value that lie apart. */
    public @Nullable Flaw normalise(byte[] typeText, int typeStart, int typeEnd, byte[] text, int start, int end) {
        return readType(typeText, typeStart, typeEnd) ? normaliseValue(text, start, end) : Flaw.INVALID_TYPE;
    }

    private @Nullable Flaw normaliseValue(byte[] text, int start, int end) {
        isUsualUuid = end - start == UUID_LENGTH && packUsualUuid(text, start);
        return isUsualUuid ? null : normaliseText(text, start, end);
    }

    /** Most values are lower-case UUIDs. Packing proves that, and then only all zeros and all ones need a closer look. */
    private boolean packUsualUuid(byte[] text, int start) {
        if (kind == Kind.EMAIL || kind == Kind.PHONE || text[start + 8] != '-') {
            return false;
        }
        pack(text, start, UUID_LENGTH);
        return PackedIdentifier.isUuid(packed(), 0) && !isOneCharacter(LittleEndian.getLong(text, start));
    }

    private @Nullable Flaw normaliseText(byte[] text, int start, int end) {
        int from = start;
        int to = end;
        while (from < to && Ascii.isSpace(text[from])) {
            from++;
        }
        while (from < to && Ascii.isSpace(text[to - 1])) {
            to--;
        }
        return Ascii.isAscii(text, from, to) ? checkAndPack(text, from, to) : normaliseUnicode(text, from, to);
    }

    /** The last good identifier, at offset 0, until the next call. */
    public byte[] packed() {
        return packed.array();
    }

    /**
     * Why the last good identifier must be left out of a link, or null. An earlier release may have stored it, so it still
     * serves for reads and for other events. Ask before the text that was normalised changes.
     */
    public @Nullable Flaw linkFlaw() {
        if (isUsualUuid) {
            return kind == Kind.OTHER && PackedIdentifier.isOfHashType(packed()) ? Flaw.INVALID_HASH : null;
        }
        if (kind == Kind.EMAIL && hasUsualMailbox()) {
            return null;
        }
        if (kind != Kind.PHONE) {
            if (valueEnd - valueStart >= SHORTEST_DIGEST_LENGTH && PackedIdentifier.hexDigitsAt(packed()) > 0) {
                countDigest();
            }
            return LinkScreen.flawOf(kind, packed(), value, valueStart, valueEnd);
        }
        if (Phones.isE164(value, valueStart, valueEnd)) {
            return PhoneScreen.flawOfNumber(value, valueStart, valueEnd);
        }
        return PhoneScreen.flawOfSpelling(value, valueStart, valueEnd, convertedPhone, phoneRegion);
    }

    /** The same, but it also finds a filler's digest behind a label and {@link LaterFillers}, which releases up to 0.5.0 link. */
    public @Nullable Flaw strictLinkFlaw() {
        Flaw flaw = linkFlaw();
        if (flaw != null || isUsualUuid) {
            return flaw;
        }
        if (LaterFillers.include(kind, packed(), value, valueStart, valueEnd)) {
            return Flaw.PLACEHOLDER;
        }
        byte[] digest = kind.isContact() ? null : Digests.decodeLabelled(value, valueStart, valueEnd);
        return digest != null && LinkScreen.isFillerDigest(digest, 0, digest.length) ? Flaw.PLACEHOLDER : null;
    }

    private void countDigest() {
        if (++digests == MANY_DIGESTS) {
            prefetched = FillerDigests.prefetch();
        }
    }

    /** An address in the lower-case alphabet has no odd character, which spares a pass over its domain. */
    private boolean hasUsualMailbox() {
        return PackedIdentifier.isKnownLowerCase(packed(), 0)
                && LinkScreen.isUsualMailbox(value, valueStart, mailboxEnd, valueEnd);
    }

    private boolean readType(byte[] text, int start, int end) {
        for (int i = 0; i < BUILT_IN.length; i++) {
            if (BUILT_IN_NAMES[i].length == end - start
                    && Ascii.startsWithIgnoringCase(text, start, BUILT_IN_NAMES[i])) {
                kind = BUILT_IN[i];
                return true;
            }
        }
        return readOtherType(text, start, end) || readPaddedType(text, start, end);
    }

    private boolean readOtherType(byte[] text, int start, int end) {
        kind = Kind.OTHER;
        typeLength = end - start;
        if (typeLength < 1 || typeLength > type.length) {
            return false;
        }
        for (int i = 0; i < typeLength; i++) {
            byte c = Ascii.lower(text[start + i]);
            if (!(c >= 'a' && c <= 'z') && (i == 0 || !(Ascii.isDigit(c) || c == '_'))) {
                return false;
            }
            type[i] = c;
        }
        return true;
    }

    private boolean readPaddedType(byte[] text, int start, int end) {
        String decoded = Utf8.decode(text, start, end);
        if (decoded == null) {
            return false;
        }
        byte[] trimmed = trim(decoded).getBytes(UTF_8);
        return trimmed.length < end - start && readType(trimmed, 0, trimmed.length);
    }

    private @Nullable Flaw normaliseUnicode(byte[] text, int start, int end) {
        if (end - start > LONGEST_INPUT) {
            return Flaw.TOO_LONG;
        }
        String decoded = Utf8.decode(text, start, end);
        if (decoded == null) {
            return Flaw.INVALID_UNICODE;
        }
        if (hasTooManyMarks(decoded)) {
            return Flaw.TOO_LONG;
        }
        String trimmed = trim(decoded);
        String cased = kind == Kind.EMAIL ? LowerCase.of(trimmed) : trimmed;
        byte[] composed = Normalizer.normalize(cased, Normalizer.Form.NFC).getBytes(UTF_8);
        return checkAndPack(composed, 0, composed.length);
    }

    /** NFC sorts combining marks in quadratic time. It leaves at least a byte for each, so no valid value has more. */
    private static boolean hasTooManyMarks(String text) {
        return text.length() > PackedText.BYTES_MAX
                && text.codePoints().filter(Normaliser::isMark).count() > PackedText.BYTES_MAX;
    }

    private static boolean isMark(int point) {
        int category = Character.getType(point);
        return category == Character.NON_SPACING_MARK || category == Character.COMBINING_SPACING_MARK;
    }

    /** Takes a value that is trimmed and in NFC, and whose letters beyond ASCII already have their final case. */
    private @Nullable Flaw checkAndPack(byte[] text, int start, int end) {
        int length = end - start;
        if (length == 0) {
            return Flaw.EMPTY;
        }
        if (length > PackedText.BYTES_MAX) {
            return Flaw.TOO_LONG;
        }
        if (Placeholders.matches(text, start, end) && !isStorableZeroHash(text, start, length)) {
            return Flaw.PLACEHOLDER;
        }
        value = text;
        valueStart = start;
        valueEnd = end;
        if (kind == Kind.PHONE && !Phones.isE164(text, start, end)) {
            return convertPhone(new String(text, start, length, UTF_8));
        }
        if (kind == Kind.EMAIL && !isEmail(text, start, end)) {
            return Flaw.INVALID_EMAIL;
        }
        // Most values come in lower case already, and packing one into a lower-case alphabet proves it for free.
        pack(text, start, length);
        if (!PackedIdentifier.isKnownLowerCase(packed(), 0) && (kind == Kind.EMAIL || isHexId(text, start, length))) {
            for (int i = 0; i < length; i++) {
                lowered[i] = Ascii.lower(text[start + i]);
            }
            pack(lowered, 0, length);
        }
        return null;
    }

    /** Earlier releases took this hash in base64, and show it in hex. So reads, unlinks and blocks must take that. */
    private boolean isStorableZeroHash(byte[] text, int start, int length) {
        if (!hashedEmails || kind != Kind.OTHER) {
            return false;
        }
        pack(text, start, length);
        return HashedEmails.isZeroHash(packed(), 0);
    }

    private @Nullable Flaw convertPhone(String spelling) {
        String converted = Phones.toE164(spelling, phoneRegion);
        byte[] text = converted == null ? new byte[0] : converted.getBytes(US_ASCII);
        if (!Phones.isE164(text, 0, text.length)) {
            return Flaw.INVALID_PHONE;
        }
        if (hasOnlyZeros(spelling)) {
            return Flaw.PLACEHOLDER;
        }
        convertedPhone = text;
        pack(text, 0, text.length);
        return null;
    }

    private static boolean hasOnlyZeros(String spelling) {
        for (int i = 0; i < spelling.length(); i++) {
            if (Character.digit(spelling.charAt(i), 10) > 0) {
                return false;
            }
        }
        return true;
    }

    private void pack(byte[] text, int start, int length) {
        packed.resize(0);
        PackedIdentifier.write(kind, type, typeLength, text, start, length, packed);
        if (hashedEmails) {
            HashedEmails.unify(packed);
        }
    }

    private boolean isEmail(byte[] text, int start, int end) {
        boolean dotted = false;
        for (int i = end - 1; i > start; i--) {
            if (text[i] == '@') {
                mailboxEnd = i;
                return dotted;
            }
            dotted |= text[i] == '.' && i < end - 1 && text[i - 1] != '@';
        }
        return false;
    }

    /** A UUID, or a digest of 32, 40 or 64 hex digits, in any case. */
    private static boolean isHexId(byte[] text, int start, int length) {
        if (length != UUID_LENGTH && length != 32 && length != 40 && length != 64) {
            return false;
        }
        for (int i = 0; i < length; i++) {
            byte c = Ascii.lower(text[start + i]);
            boolean dash = length == UUID_LENGTH && (i == 8 || i == 13 || i == 18 || i == 23);
            if (dash ? c != '-' : !(Ascii.isDigit(c) || (c >= 'a' && c <= 'f'))) {
                return false;
            }
        }
        return true;
    }

    private static String trim(String text) {
        int from = 0;
        int to = text.length();
        while (from < to && isWhiteSpace(text.charAt(from))) {
            from++;
        }
        while (from < to && isWhiteSpace(text.charAt(to - 1))) {
            to--;
        }
        return text.substring(from, to);
    }

    /** Unicode's White_Space property. {@link String#strip} differs: it keeps no-break spaces. */
    private static boolean isWhiteSpace(char c) {
        return Ascii.isSpace(c) || c == 0x85 || Character.isSpaceChar(c);
    }
}
