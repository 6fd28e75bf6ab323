package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** Reads an event's time, in epoch milliseconds or RFC 3339. A java.time formatter would cost more than the event. */
final class Timestamps {
    static final long ABSENT = Long.MIN_VALUE;
    static final long INVALID = Long.MIN_VALUE + 1;

    /** The start of year 0, the earliest time that RFC 3339 can write. */
    private static final long EARLIEST = -62_167_219_200_000L;

    private static final int DIGITS_MAX = 18;
    private static final int SECONDS_END = "2026-01-01T00:00:00".length();

    private Timestamps() {}

    /** Consumes the next value. Parts of a millisecond are dropped. */
    static long read(JsonScanner json) {
        long ts = json.readLongInteger();
        if (ts >= 0) {
            return ts;
        }
        int first = json.peek();
        if (first == '"') {
            json.readString();
            ts = json.textLength() > SECONDS_END
                    ? rfc3339(json.text(), json.textStart(), json.textEnd())
                    : integer(json.text(), json.textStart(), json.textEnd());
        } else if (json.atNumber()) {
            ts = json.readNumber() ? integer(json.text(), json.textStart(), json.textEnd()) : decimal(json);
        } else {
            json.skipValue();
            return first == 'n' ? ABSENT : INVALID;
        }
        return ts < EARLIEST ? INVALID : ts;
    }

    /** The same, but a string may have any form of ISO 8601. */
    static long readIso8601(JsonScanner json) {
        boolean isString = json.peek() == '"';
        long ts = read(json);
        if (!isString || (ts != INVALID && !isDigitsOfDate(json))) {
            return ts;
        }
        long iso = Iso8601.parse(json.textAsString());
        return iso == INVALID ? ts : iso;
    }

    /** Whether the scanner's text is as long as 20260302, or 2026061. As milliseconds those are on the first day of 1970. */
    static boolean isDigitsOfDate(JsonScanner json) {
        int length = json.textLength();
        return (length == 7 || length == 8) && digits(json.text(), json.textStart(), length) >= 0;
    }

    /** Whether this is a time from 2001 to 2096 in seconds, which makes it one in early 1970. */
    static boolean looksLikeSeconds(long ts) {
        return ts >= 1_000_000_000L && ts < 4_000_000_000L;
    }

    private static long decimal(JsonScanner json) {
        if (json.textLength() > 2 * DIGITS_MAX) {
            return INVALID;
        }
        return (long)
                Math.floor(Double.parseDouble(new String(json.text(), json.textStart(), json.textLength(), US_ASCII)));
    }

    private static long integer(byte[] text, int start, int end) {
        boolean negative = start < end && text[start] == '-';
        int first = negative ? start + 1 : start;
        long value = first == end || end - first > DIGITS_MAX ? -1 : digits(text, first, end - first);
        return value < 0 ? INVALID : negative ? -value : value;
    }

    private static long rfc3339(byte[] text, int start, int end) {
        int year = (int) digits(text, start, 4);
        int month = (int) digits(text, start + 5, 2);
        int day = (int) digits(text, start + 8, 2);
        long minuteOfDay = minutes(text, start + 11, start + 14);
        long second = digits(text, start + 17, 2);
        boolean punctuated = text[start + 4] == '-'
                && text[start + 7] == '-'
                && (text[start + 10] == 'T' || text[start + 10] == 't' || text[start + 10] == ' ')
                && text[start + 13] == ':'
                && text[start + 16] == ':';
        if (!punctuated || !isDate(year, month, day) || minuteOfDay < 0 || second < 0 || second > 60) {
            return INVALID;
        }
        int at = start + SECONDS_END;
        long millis = 0;
        if (text[at] == '.') {
            int fraction = ++at;
            for (int unit = 100; at < end && digits(text, at, 1) >= 0; at++, unit /= 10) {
                millis += unit * digits(text, at, 1);
            }
            if (at == fraction) {
                return INVALID;
            }
        }
        long offset = offsetMinutes(text, at, end);
        if (offset == INVALID) {
            return INVALID;
        }
        long minute = LocalDate.of(year, month, day).toEpochDay() * 24 * 60 + minuteOfDay - offset;
        return (minute * 60 + second) * 1000 + millis;
    }

    /** Takes Z, +hh:mm, and the +hhmm that many date formatters write. */
    private static long offsetMinutes(byte[] text, int start, int end) {
        int length = end - start;
        if (length == 1 && (text[start] == 'Z' || text[start] == 'z')) {
            return 0;
        }
        if (!(length == 5 || (length == 6 && text[start + 3] == ':')) || (text[start] != '+' && text[start] != '-')) {
            return INVALID;
        }
        long minutes = minutes(text, start + 1, end - 2);
        return minutes < 0 ? INVALID : text[start] == '-' ? -minutes : minutes;
    }

    private static boolean isDate(int year, int month, int day) {
        return year >= 0
                && month >= 1
                && month <= 12
                && day >= 1
                && day <= Month.of(month).length(Year.isLeap(year));
    }

    private static long minutes(byte[] text, int hourAt, int minuteAt) {
        long hour = digits(text, hourAt, 2);
        long minute = digits(text, minuteAt, 2);
        return hour < 0 || hour > 23 || minute < 0 || minute > 59 ? -1 : hour * 60 + minute;
    }

    /** Negative unless all are digits. */
    private static long digits(byte[] text, int start, int count) {
        long value = 0;
        for (int i = start; i < start + count; i++) {
            int digit = text[i] - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = value * 10 + digit;
        }
        return value;
    }
}
