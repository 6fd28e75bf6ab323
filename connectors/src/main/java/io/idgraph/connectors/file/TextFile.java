package io.idgraph.connectors.file;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/** A file as text, with a bound on the length of a row so that a missing quote cannot fill the memory. */
public final class TextFile {
    static final int HEAD_CHARS = 1 << 16;
    static final int ROW_CHARS_MAX = 1 << 20;
    static final String WRONG_ENCODING =
            "the text is not in the expected encoding; for CSV or JSON, name it with --encoding";

    /** What our decoder puts in place of bytes that it cannot read. No text file has it. */
    private static final String UNDECODABLE = "\0";

    /** What other programs put there. */
    private static final char REPLACEMENT = '\uFFFD';

    private static final Pattern OBJECT = Pattern.compile("\\s*\\{\\s*\"");

    /** As in the title "[Confidential] Customers", or in SQL Server's names of columns. */
    private static final Pattern BRACKETED_WORDS =
            Pattern.compile("\\[ *[\\p{L}\\p{N}_]|\\{[\\p{L}\\p{N}_ -]*[\\p{L}\\p{N}]}");

    private final BufferedReader reader;
    private long rowLine = 1;
    private int rowChars;

    /** A byte-order mark overrides the encoding given. The caller closes the stream. */
    public TextFile(InputStream bytes, Charset encoding) throws IOException {
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : encoding;
        CharsetDecoder decoder = charset.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(UNDECODABLE);
        this.reader =
                new BufferedReader(new Metered(new WithoutMarks(new InputStreamReader(marked, decoder))), 1 << 16);
    }

    /** Whether the file starts as JSON does, perhaps below comments. Consumes nothing. */
    public boolean looksLikeJson() throws IOException {
        String start = head().stripLeading();
        boolean isBracket = start.startsWith("{") || start.startsWith("[");
        // Below "#id,email" a row may start with a GUID in braces.
        return (isBracket && !BRACKETED_WORDS.matcher(start).lookingAt())
                || start.lines()
                        .filter(line -> !line.isBlank() && !isComment(line))
                        .limit(1)
                        .anyMatch(line -> OBJECT.matcher(line).lookingAt());
    }

    boolean isBlank() throws IOException {
        String head = head();
        return head.length() < HEAD_CHARS && head.isBlank();
    }

    static boolean isComment(String line) {
        return line.startsWith("#") || line.startsWith("//");
    }

    /** The first 64K characters. Consumes nothing. */
    String head() throws IOException {
        char[] head = new char[HEAD_CHARS];
        reader.mark(head.length + 1);
        int length = IOUtils.read(reader, head);
        reader.reset();
        return new String(head, 0, length);
    }

    BufferedReader reader() {
        return reader;
    }

    void rowStarts(long line) {
        rowLine = line;
        rowChars = 0;
    }

    /** Two different values that are garbled alike would be taken for one identifier. */
    static boolean isGarbled(String text) {
        return isUndecodable(text) || text.indexOf(REPLACEMENT) >= 0;
    }

    static boolean isUndecodable(String text) {
        return text.contains(UNDECODABLE);
    }

    /** Each of several joined files brings a byte-order mark along, after which a quote or a brace would be mere text. */
    private static final class WithoutMarks extends FilterReader {
        private boolean isAtLineStart = true;

        WithoutMarks(Reader source) {
            super(source);
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            int kept = 0;
            while (kept < count && buffer[offset + kept] != ByteOrderMark.UTF_BOM) {
                kept++;
            }
            if (kept > 0) {
                isAtLineStart = buffer[offset + kept - 1] == '\n' || buffer[offset + kept - 1] == '\r';
            }
            for (int i = kept; i < count; i++) {
                char c = buffer[offset + i];
                if (c != ByteOrderMark.UTF_BOM || !isAtLineStart) {
                    buffer[offset + kept++] = c;
                    isAtLineStart = c == '\n' || c == '\r';
                }
            }
            return count < 0 ? count : kept;
        }
    }

    private final class Metered extends FilterReader {

        Metered(Reader source) {
            super(source);
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            if (rowChars > ROW_CHARS_MAX) {
                throw new BadFileException(
                        rowLine, "the row is over a million characters long; is a quote or a line break missing?");
            }
            int count = super.read(buffer, offset, length);
            rowChars += count;
            return count;
        }
    }
}
