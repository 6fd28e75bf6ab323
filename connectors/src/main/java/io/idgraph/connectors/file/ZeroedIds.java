package io.idgraph.connectors.file;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds long numeric IDs that have been through a floating-point number. A spreadsheet keeps 15 digits and JavaScript up
 * to 17, and both print zeros for the rest, so neighbours become one. Saved as 6.40012E+12 and read again, an ID keeps six.
 * A true ID may end in zeros too, but most do not.
 */
final class ZeroedIds implements FileCheck {
    private static final int DIGITS_KEPT = 15;
    private static final int DIGITS_SHOWN = 6;
    private static final int DIGITS_MIN = 12;
    private static final Pattern LONG_NUMBER = Pattern.compile("-?0*+([1-9]\\d{" + (DIGITS_MIN - 1) + ",511})");

    /** Chance gives so many, in most of a column's IDs, to about one small file in a thousand. */
    private static final int ZEROS_MIN = 5;

    /** Even of IDs that are multiples of a power of two, under one in a hundred ends in so many. */
    private static final int ZEROS_OF_RARE_ID = 3;

    private static final int IDS_MAX = 10_000;

    /** IDs that a double holds whole are counted apart, so that they hide no others. */
    private record Sort(String type, boolean isTooLong) {}

    /** An ID counts again with each further email, since that is how two people who became one look. */
    private static final class OfId {
        final Distinct emails = new Distinct();
        long line;
    }

    private static final class Counts {
        final SortedSet<String> shared = new TreeSet<>();
        boolean hasWhole;
        long ids;
        long withEmail;
        long zeroed;
        long zeros;
        long rare;
        String example = "";

        Counts(Sample<OfId> sample) {
            sample.entries()
                    .sorted(Comparator.comparingLong(id -> id.getValue().line))
                    .forEach(id -> add(id.getKey(), id.getValue()));
        }

        void add(String id, OfId seen) {
            long people = Math.max(1, seen.emails.count());
            ids += people;
            withEmail += Math.min(1, seen.emails.count());
            if (people > 1) {
                shared.add(id);
            }
            int lost = zerosForLostDigits(id);
            if (lost == 0) {
                hasWhole |= !isExactDouble(id);
                return;
            }
            if (zeroed == 0) {
                example = id + " on line " + seen.line;
            }
            zeroed += people;
            zeros += people * lost;
            rare += lost >= ZEROS_OF_RARE_ID ? people : 0;
        }

        /** The second test finds a file of which only a part has been rounded. */
        boolean hasTooManyZeros() {
            return (zeros >= ZEROS_MIN && 2 * zeroed > ids) || (rare >= 3 && 10 * rare > ids);
        }

        /** Snowflake IDs may all be exact doubles too, but few of them have two emails. */
        boolean joinsPeople() {
            return !hasWhole && 10L * shared.size() > withEmail;
        }
    }

    private final Fields fields;
    private final Map<Sort, Sample<OfId>> bySort = new LinkedHashMap<>();

    ZeroedIds(Fields fields) {
        this.fields = fields;
    }

    @Override
    public void look(Row row, Person person) {
        for (String identifier : row.identifiers()) {
            int colon = identifier.indexOf(':');
            if (!endsInDigits(identifier)) {
                continue;
            }
            Matcher number = LONG_NUMBER.matcher(identifier).region(colon + 1, identifier.length());
            if (colon > 0 && number.matches()) {
                note(identifier.substring(0, colon), number.group(1), person.emails(), row.line());
            }
        }
    }

    /** Spares most values the pattern. */
    private static boolean endsInDigits(String text) {
        int digits = 0;
        while (digits < Math.min(DIGITS_MIN, text.length())
                && SpreadsheetCells.isDigit(text, text.length() - 1 - digits)) {
            digits++;
        }
        return digits == DIGITS_MIN;
    }

    private void note(String type, String id, List<Person.LinkedId> emails, long line) {
        OfId seen = bySort.computeIfAbsent(
                        new Sort(type, id.length() > DIGITS_KEPT), _ -> new Sample<>(IDS_MAX, OfId::new))
                .of(id, Distinct.hash(id));
        if (seen == null) {
            return;
        }
        if (seen.line == 0) {
            seen.line = line;
        }
        if (!emails.isEmpty()) {
            seen.emails.add(Person.hashOf(emails));
        }
    }

    /** As Python prints a long ID that it has rounded. */
    private static boolean isExactDouble(String id) {
        var number = new BigInteger(id);
        return number.bitLength() > 56 && number.bitLength() - number.getLowestSetBit() <= Double.PRECISION;
    }

    private static int zerosForLostDigits(String id) {
        int digits = id.length();
        while (id.charAt(digits - 1) == '0') {
            digits--;
        }
        return Math.max(0, id.length() - (digits <= DIGITS_SHOWN ? DIGITS_SHOWN : Math.max(digits, DIGITS_KEPT)));
    }

    @Override
    public List<String> objections() {
        return bySort.entrySet().stream()
                .filter(sort -> fields.nameOf(sort.getKey().type()) != null)
                .flatMap(sort -> objection(sort.getKey().type(), new Counts(sort.getValue())).stream())
                .toList();
    }

    private Optional<String> objection(String type, Counts seen) {
        if (!seen.hasTooManyZeros() && !seen.joinsPeople()) {
            return Optional.empty();
        }
        String sign = seen.hasTooManyZeros()
                ? "%d of %d long ones end in zeros, such as %s".formatted(seen.zeroed, seen.ids, seen.example)
                : "none has more digits than a floating-point number, and %s has several emails"
                        .formatted(seen.shared.getFirst());
        return Optional.of(
                "A spreadsheet or a script seems to have rounded the IDs %s: %s. Export them again as text, or add --round-ids if they are whole."
                        .formatted(
                                fields.areColumns() ? "in \"" + fields.nameOf(type) + '"' : "of type " + type, sign));
    }
}
