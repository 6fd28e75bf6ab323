package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.PackedText;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import org.jspecify.annotations.Nullable;

/**
 * Pulls JSON out of a byte array without decoding or copying it. Intake uses this instead of Jackson because text that
 * stays UTF-8 is much cheaper to pack, and because a bad byte must spoil one identifier and not its whole request. It
 * checks JSON's syntax, but leaves the validity of UTF-8 to whoever uses a string, and is lenient with what it skips.
 *
 * <pre>
 * for (boolean more = json.enterObject(); more; more = json.nextField()) {
 *     if (json.textIs(NAME)) { json.readString(); ... } else { json.skipValue(); }
 * }
 * </pre>
 */
final class JsonScanner {
    static final int END = -1;

    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final long[] POWERS_OF_TEN = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

    private final byte[] bytes;
    private int position;
    private int end;
    private byte[] text;
    private int textStart;
    private int textEnd;
    private final ByteWriter unescaped = new ByteWriter();
    private final ByteWriter closers = new ByteWriter();

    /** Starts at the beginning of a request's body, past any byte-order mark. */
    JsonScanner(byte[] body, int length) {
        bytes = body;
        text = body;
        end = length;
        if (length >= 3 && body[0] == (byte) 0xEF && body[1] == (byte) 0xBB && body[2] == (byte) 0xBF) {
            position = 3;
        }
        if (length >= 2 && (body[0] == 0 || body[1] == 0 || (body[0] & 0xFE) == 0xFE)) {
            throw new MalformedJsonException("the body must be UTF-8, but looks like UTF-16 or binary data");
        }
        if (length >= 2 && body[0] == 0x1F && body[1] == (byte) 0x8B) {
            throw new MalformedJsonException("the body is gzipped, so it needs the header Content-Encoding: gzip");
        }
    }

    /** Goes on with another part of the same body. */
    void restrictTo(int start, int newEnd) {
        position = start;
        end = newEnd;
    }

    /** Goes to a place that {@link #position} gave. */
    void seek(int newPosition) {
        position = newPosition;
    }

    int position() {
        return position;
    }

    /** The first byte of the next token, or {@link #END}. */
    int peek() {
        int next = position < end ? bytes[position] : END;
        return next > ' ' ? next : peekPastSpace();
    }

    private int peekPastSpace() {
        for (; position < end; position++) {
            int c = bytes[position] & 0xFF;
            if (c > ' ' || (c != ' ' && c != '\n' && c != '\r' && c != '\t')) {
                return c;
            }
        }
        return END;
    }

    boolean atNumber() {
        int c = peek();
        return isDigit(c) || (c == '-' && position + 1 < end && isDigit(bytes[position + 1]));
    }

    void expectEnd() {
        if (peek() != END) {
            throw malformed("nothing more");
        }
    }

    void expectObjectNext() {
        if (peek() != '{') {
            throw malformed("'{'");
        }
    }

    /** True if the object has a field. Its name is then the text, and its value comes next. */
    boolean enterObject() {
        expect('{');
        return !accept('}') && readName();
    }

    boolean nextField() {
        if (accept(',')) {
            return readName();
        }
        expect('}');
        return false;
    }

    /** Gives the object's first field, or null. Only for one that is not known is the name the text. */
    <F extends Enum<F>> @Nullable F enterObject(KnownNames<F> names) {
        expect('{');
        return accept('}') ? null : readName(names);
    }

    <F extends Enum<F>> @Nullable F nextField(KnownNames<F> names) {
        if (accept(',')) {
            return readName(names);
        }
        expect('}');
        return null;
    }

    /** True if an element comes next. */
    boolean enterArray() {
        expect('[');
        return !accept(']');
    }

    boolean nextElement() {
        if (accept(',')) {
            return true;
        }
        expect(']');
        return false;
    }

    /** Makes the next string the text. */
    void readString() {
        expect('"');
        int start = position;
        int stop = nextSpecial(start);
        if (stop < end && bytes[stop] == '"') {
            setText(bytes, start, stop);
            position = stop + 1;
        } else {
            readEscapedString(stop);
        }
    }

    /** Makes the next string the text, if it is {@linkplain Normaliser#packUsual usual}. Else it consumes nothing. */
    boolean readUsualIdentifier(Normaliser normaliser) {
        return peek() == '"' && endsAt(normaliser.packUsual(bytes, position + 1, end));
    }

    /** The same for a lower-case UUID, which it {@linkplain PackedText#writeIfUuid packs}. */
    boolean readUuid(ByteWriter packed) {
        boolean isString = peek() == '"';
        int stop = position + 1 + PackedText.UUID_LENGTH;
        return isString
                && stop < end
                && bytes[stop] == '"'
                && PackedText.writeIfUuid(bytes, position + 1, packed)
                && endsAt(stop);
    }

    private boolean endsAt(int stop) {
        if (stop < 0 || bytes[stop] != '"') {
            return false;
        }
        setText(bytes, position + 1, stop);
        position = stop + 1;
        return true;
    }

    /** Makes the next number's spelling the text, and returns whether it is a plain integer. */
    boolean readNumber() {
        peek();
        int start = position;
        acceptHere('-');
        if (!acceptHere('0')) {
            skipDigits();
        }
        int integerEnd = position;
        if (acceptHere('.')) {
            skipDigits();
        }
        if (acceptHere('e') || acceptHere('E')) {
            if (!acceptHere('+')) {
                acceptHere('-');
            }
            skipDigits();
        }
        setText(bytes, start, position);
        return position == integerEnd;
    }

    /**
     * Reads an integer of 8 to 15 digits, as a time in milliseconds is, from two words. For any other value it consumes
     * nothing and returns -1.
     */
    long readLongInteger() {
        if (peek() == '0' || end - position < 2 * Long.BYTES) {
            return -1;
        }
        long first = LittleEndian.getLong(bytes, position) ^ ONES * '0';
        long second = LittleEndian.getLong(bytes, position + Long.BYTES) ^ ONES * '0';
        int more = leadingDigits(second);
        if (leadingDigits(first) < Long.BYTES || more == Long.BYTES) {
            return -1;
        }
        int stop = position + Long.BYTES + more;
        if (bytes[stop] == '.' || (bytes[stop] | 0x20) == 'e') {
            return -1;
        }
        setText(bytes, position, stop);
        position = stop;
        return valueOf(first) * POWERS_OF_TEN[more]
                + valueOf(second << Byte.SIZE << (Byte.SIZE * (Long.BYTES - 1 - more)));
    }

    /** This and the next take a word in which each digit has become its value. */
    private static int leadingDigits(long values) {
        return Long.numberOfTrailingZeros(((values + ONES * (0x80 - 10)) | values) & HIGH_BITS) >>> 3;
    }

    private static long valueOf(long values) {
        long pairs = (values * 10 + (values >>> 8)) & 0x00FF00FF00FF00FFL;
        long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
        return (fours * 10_000 + (fours >>> 32)) & 0xFFFFFFFFL;
    }

    /** Passes over the next value, and makes its JSON the text. */
    void readRaw() {
        peek();
        int start = position;
        skipValue();
        textSince(start);
    }

    /** Makes the JSON that has been consumed since that position the text. */
    void textSince(int start) {
        setText(bytes, start, position);
    }

    /**
     * A value that nobody reads must not cost a batch its events. So it may be nested to any depth, and hold Python's NaN
     * and Infinity, and strings with control characters or unknown escapes.
     */
    void skipValue() {
        closers.resize(0);
        while (true) {
            int first = peek();
            char closer = first == '{' ? '}' : ']';
            if (first != '{' && first != '[') {
                skipScalar(first);
            } else if (accept((char) first) && !accept(closer)) {
                closers.u8(closer);
                skipAnyName();
                continue;
            }
            for (; closers.size() > 0 && !accept(','); closers.resize(closers.size() - 1)) {
                expect(innermostCloser());
            }
            if (closers.size() == 0) {
                return;
            }
            skipAnyName();
        }
    }

    /** The array that holds the text, which lasts until the next token is read. */
    byte[] text() {
        return text;
    }

    int textStart() {
        return textStart;
    }

    int textEnd() {
        return textEnd;
    }

    int textLength() {
        return textEnd - textStart;
    }

    String textAsString() {
        return new String(text, textStart, textLength(), UTF_8);
    }

    boolean textIs(byte[] expected) {
        if (expected.length != textEnd - textStart) {
            return false;
        }
        // Names are short, and for those Arrays.equals costs more than a loop.
        int difference = 0;
        for (int i = 0; i < expected.length; i++) {
            difference |= text[textStart + i] ^ expected[i];
        }
        return difference == 0;
    }

    private char innermostCloser() {
        return (char) closers.array()[closers.size() - 1];
    }

    private void skipAnyName() {
        if (innermostCloser() == '}') {
            skipString();
            expect(':');
        }
    }

    private void skipScalar(int first) {
        if (first == '"') {
            skipString();
        } else if (atNumber()) {
            readNumber();
        } else {
            skipWord(
                    switch (first) {
                        case 't' -> "true";
                        case 'f' -> "false";
                        case 'N' -> "NaN";
                        case 'I' -> "Infinity";
                        case '-' -> "-Infinity";
                        default -> "null";
                    });
        }
    }

    private void skipString() {
        expect('"');
        for (position = nextSpecial(position); !acceptHere('"'); position = nextSpecial(position)) {
            if (position == end) {
                throw malformed("the string's closing quote");
            }
            position = Math.min(end, position + (bytes[position] == '\\' ? 2 : 1));
        }
    }

    private boolean readName() {
        readString();
        expect(':');
        return true;
    }

    private <F extends Enum<F>> F readName(KnownNames<F> names) {
        peek();
        KnownNames.Known<F> usual = end - position < KnownNames.BYTES_READ ? null : names.at(bytes, position);
        if (usual != null) {
            position += usual.length();
            return usual.field();
        }
        readName();
        return names.named(this);
    }

    /** Finds the next quote, backslash or control character, eight bytes at a time. */
    private int nextSpecial(int from) {
        int i = from;
        for (; i + Long.BYTES <= end; i += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, i);
            // A subtraction sets a byte's high bit where it borrows; only the lowest such byte is trusted.
            long borrows = ((word ^ (ONES * '"')) - ONES) | ((word ^ (ONES * '\\')) - ONES) | (word - ONES * ' ');
            long found = borrows & ~word & HIGH_BITS;
            if (found != 0) {
                return i + (Long.numberOfTrailingZeros(found) >>> 3);
            }
        }
        while (i < end && bytes[i] != '"' && bytes[i] != '\\' && (bytes[i] & 0xFF) >= ' ') {
            i++;
        }
        return i;
    }

    private void readEscapedString(int firstStop) {
        unescaped.resize(0);
        for (int stop = firstStop; ; stop = nextSpecial(position)) {
            unescaped.raw(bytes, position, stop - position);
            position = stop;
            if (acceptHere('"')) {
                setText(unescaped.array(), 0, unescaped.size());
                return;
            }
            if (!acceptHere('\\')) {
                throw malformed("the string's closing quote");
            }
            if (acceptHere('u')) {
                appendUtf8(readCodeUnit());
                continue;
            }
            int escape = position < end ? "\"\\/bfnrt".indexOf(bytes[position]) : -1;
            if (escape < 0) {
                throw malformed("an escape");
            }
            unescaped.u8("\"\\/\b\f\n\r\t".charAt(escape));
            position++;
        }
    }

    /** A lone surrogate is written as its three bytes. They are not valid UTF-8, so nobody takes them for text. */
    private void appendUtf8(char unit) {
        int point = unit;
        int mark = position;
        if (Character.isHighSurrogate(unit) && acceptHere('\\') && acceptHere('u')) {
            char low = readCodeUnit();
            point = Character.isLowSurrogate(low) ? Character.toCodePoint(unit, low) : unit;
        }
        if (point == unit) {
            position = mark;
        }
        int following = point < 0x80 ? 0 : point < 0x800 ? 1 : point < 0x10000 ? 2 : 3;
        unescaped.u8(following == 0 ? point : (0xFF80 >> following) | (point >> (6 * following)));
        while (following-- > 0) {
            unescaped.u8(0x80 | ((point >> (6 * following)) & 0x3F));
        }
    }

    private char readCodeUnit() {
        int unit = 0;
        for (int i = 0; i < 4; i++, position++) {
            int digit = position < end ? Character.digit(bytes[position], 16) : -1;
            if (digit < 0) {
                throw malformed("a hex digit");
            }
            unit = unit * 16 + digit;
        }
        return (char) unit;
    }

    private void skipDigits() {
        int i = position;
        while (i < end && isDigit(bytes[i])) {
            i++;
        }
        if (i == position) {
            throw malformed("a digit");
        }
        position = i;
    }

    private void skipWord(String word) {
        for (int i = 0; i < word.length(); i++) {
            if (!acceptHere(word.charAt(i))) {
                throw malformed("a value");
            }
        }
    }

    private void expect(char c) {
        if (!accept(c)) {
            throw malformed("'" + c + "'");
        }
    }

    private boolean accept(char c) {
        if (peek() != c) {
            return false;
        }
        position++;
        return true;
    }

    private boolean acceptHere(char c) {
        if (position == end || bytes[position] != c) {
            return false;
        }
        position++;
        return true;
    }

    private void setText(byte[] array, int start, int stop) {
        text = array;
        textStart = start;
        textEnd = stop;
    }

    private MalformedJsonException malformed(String expected) {
        return new MalformedJsonException("malformed JSON: expected " + expected + " at byte " + (position + 1));
    }

    private static boolean isDigit(int c) {
        return c >= '0' && c <= '9';
    }
}
