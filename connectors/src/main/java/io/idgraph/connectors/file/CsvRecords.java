package io.idgraph.connectors.file;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits CSV text into rows of cells, and counts its lines. */
final class CsvRecords {
    private final Cells cells = new Cells();
    private final Iterator<List<String>> records;
    private final Ending ending;
    private long line;

    /** @param linesAbove the lines of the file that come before this text */
    CsvRecords(Reader text, char delimiter, long linesAbove) {
        line = linesAbove;
        ending = new Ending(text);
        records = CsvReader.builder()
                .fieldSeparator(delimiter)
                .trimWhitespacesAroundQuotes(true)
                .allowUnclosedQuote(false)
                .skipEmptyLines(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .build(cells, ending)
                .iterator();
    }

    /** The line on which the last row ended. */
    long line() {
        return line;
    }

    /** With their padding. Null at the end. */
    @Nullable
    List<String> next() throws IOException {
        try {
            if (!records.hasNext()) {
                return null;
            }
            line += 1 + cells.lineBreaks;
            return records.next();
        } catch (CsvParseException e) {
            throw new BadFileException(line + 1, "a quoted cell does not end; write a quote inside one as \"\"");
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Whether a cell of the last row has a line break. */
    boolean spansLines() {
        return cells.lineBreaks > 0;
    }

    /** Whether the text has ended in the last row's last cell, without a line break or a closing quote. */
    boolean endsWithin() {
        return ending.isReached && ending.last != '\n' && ending.last != '\r' && ending.last != '"';
    }

    /** The parser asks for more text only once it has used all that it has. */
    private static final class Ending extends FilterReader {
        private boolean isReached;
        private char last;

        Ending(Reader text) {
            super(text);
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            isReached = count < 0;
            last = count > 0 ? buffer[offset + count - 1] : last;
            return count;
        }
    }

    private static final class Cells extends CsvCallbackHandler<List<String>> {
        private List<String> row = new ArrayList<>();
        private int lineBreaks;

        @Override
        protected void beginRecord(long startingLineNumber) {
            row = new ArrayList<>(row.size());
            lineBreaks = 0;
        }

        @Override
        protected void addField(char[] buffer, int offset, int length, boolean quoted) {
            for (int i = offset; quoted && i < offset + length; i++) {
                if (buffer[i] == '\r' || (buffer[i] == '\n' && (i == offset || buffer[i - 1] != '\r'))) {
                    lineBreaks++;
                }
            }
            row.add(length == 0 ? "" : new String(buffer, offset, length));
        }

        @Override
        protected void setEmpty() {
            row.add("");
        }

        @Override
        protected void setComment(char[] buffer, int offset, int length) {
            throw new IllegalStateException("comments are off");
        }

        @Override
        protected RecordType getRecordType() {
            return RecordType.DATA;
        }

        @Override
        protected int getFieldCount() {
            return row.size();
        }

        @Override
        protected List<String> buildRecord() {
            return row;
        }
    }
}
