package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.identifier.ContactFields;
import java.util.stream.Stream;

/** Some names of JSON fields, which match in any letter case and with any underscores, dashes, spaces or dollar signs. */
final class FieldNames {
    /** Where other systems' envelopes hold the event. */
    static final FieldNames ENVELOPES = new FieldNames(
            "payload", "after", "before", "data", "detail", "message", "body", "records", "fulldocument");

    static final FieldNames EMAILS = new FieldNames(ContactFields.EMAILS.toArray(String[]::new));
    static final FieldNames PHONES = new FieldNames(ContactFields.PHONES.toArray(String[]::new));

    /** These may be a second address or an office's number, so they are listed but not read. */
    static final FieldNames OTHER_EMAILS =
            new FieldNames(("mail emails emailid emailaddr primaryemail useremail customeremail"
                            + " contactemail workemail personalemail")
                    .split(" ", -1));

    static final FieldNames OTHER_PHONES =
            new FieldNames(("tel cell phones phoneno phonenum mobileno mobilephonenumber msisdn"
                            + " primaryphone userphone customerphone contactphone workphone homephone")
                    .split(" ", -1));

    private static final int LETTER_BITS = 31;

    private final byte[][] names;

    /** By first letter, a bit for each second letter. Most of an event's fields are ruled out by those two. */
    private final int[] openings = new int[LETTER_BITS + 1];

    /** Takes names of at least two lower-case letters. */
    FieldNames(String... names) {
        this.names = Stream.of(names).map(name -> name.getBytes(US_ASCII)).toArray(byte[][]::new);
        for (byte[] name : this.names) {
            openings[name[0] & LETTER_BITS] |= 1 << (name[1] & LETTER_BITS);
        }
    }

    boolean mayStartWith(int first) {
        return Stream.of(names).anyMatch(name -> (first | 0x20) == name[0] || isPunctuation(first));
    }

    /** Whether the scanner's text is one of them. */
    boolean match(JsonScanner json) {
        if (json.textLength() < 2 || !mayOpenWith(json.text()[json.textStart()], json.text()[json.textStart() + 1])) {
            return false;
        }
        for (byte[] name : names) {
            if (matches(name, json.text(), json.textStart(), json.textEnd())) {
                return true;
            }
        }
        return false;
    }

    private boolean mayOpenWith(int first, int second) {
        return (openings[first & LETTER_BITS] >>> (second & LETTER_BITS) & 1) != 0
                || isPunctuation(first)
                || isPunctuation(second);
    }

    private static boolean matches(byte[] name, byte[] text, int start, int end) {
        int matched = 0;
        for (int at = start; at < end; at++) {
            byte c = text[at];
            if (matched < name.length && (c | 0x20) == name[matched]) {
                matched++;
            } else if (!isPunctuation(c)) {
                return false;
            }
        }
        return matched == name.length;
    }

    private static boolean isPunctuation(int c) {
        return c == '_' || c == '-' || c == ' ' || c == '$';
    }
}
