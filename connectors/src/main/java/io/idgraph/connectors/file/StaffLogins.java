package io.idgraph.connectors.file;

import io.idgraph.connectors.file.Person.LinkedId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds logins or emails that name the cashier, the agent or the owner of a record, and not the person in it. */
final class StaffLogins implements FileCheck {
    /** A customer may have this many addresses or phones, but most customers do not. */
    private static final int CONTACTS_OF_FEW = 3;

    /** The same for cards and other IDs. */
    private static final int IDS_OF_FEW = 5;

    /** Only a test account has this many, unless staff have entered some of the rows. */
    private static final int CONTACTS_OF_NONE = 11;

    private static final int SAMPLE_MAX = 50_000;
    private static final String CONTACTS = "emails or phones";

    /** Those who share rows with one suspect, by the sort of identifier that tells them apart. */
    private static final class Partners {
        final Map<String, Distinct> bySort = new TreeMap<>();

        void add(String sort, long partner) {
            bySort.computeIfAbsent(sort, _ -> new Distinct()).add(partner);
        }

        Map.Entry<String, Distinct> most() {
            return Collections.max(bySort.entrySet(), Comparator.comparingLong(Partners::people));
        }

        long people() {
            return people(most());
        }

        static long people(Map.Entry<String, Distinct> ofSort) {
            long count = ofSort.getValue().count();
            return ofSort.getKey().equals(CONTACTS) || count >= IDS_OF_FEW ? count : 1;
        }
    }

    private static final class Partner {
        String sort = "";
        long hash;
    }

    private static final class OfType {
        final Sample<Partners> suspects = new Sample<>(SAMPLE_MAX, Partners::new);

        /** A few clerks among millions of customers are in no sample of suspects, but they are in one of pairs. It has a suspect for each. */
        final Sample<Partner> pairs = new Sample<>(SAMPLE_MAX, Partner::new);

        void add(LinkedId suspect, String sort, long partner) {
            Partners partners = suspects.of(suspect.text(), suspect.hash());
            if (partners != null) {
                partners.add(sort, partner);
            }
            Partner pair = pairs.of(suspect.text(), Distinct.mix(suspect.hash() ^ Distinct.mix(partner)));
            if (pair != null) {

                pair.sort = sort;
                pair.hash = partner;
            }
        }

        Optional<Map.Entry<String, Partners>> busiestOfStaff() {
            Map<String, Partners> inPairs = new HashMap<>();
            pairs.entries()
                    .forEach(pair -> inPairs.computeIfAbsent(pair.getKey(), _ -> new Partners())
                            .add(pair.getValue().sort, pair.getValue().hash));
            return busiestIfStaff(suspects.kept()).or(() -> busiestIfStaff(inPairs));
        }
    }

    private final Fields fields;
    private final Map<String, OfType> byType = new TreeMap<>();

    StaffLogins(Fields fields) {
        this.fields = fields;
    }

    @Override
    public void look(Row row, Person person) {
        // The rules keep logins apart, whatever email they share.
        for (LinkedId suspect : person.logins().isEmpty() ? person.emails() : person.logins()) {
            List<LinkedId> others = person.besides(suspect);
            if (others.isEmpty()) {
                continue;
            }
            OfType ofType = byType.computeIfAbsent(suspect.type(), _ -> new OfType());
            // A row with three emails is still one person's. Unclaimed, they may be gifts, which the rules hold.
            if (others.getFirst().isIssued()) {
                others.stream()
                        .collect(Collectors.groupingBy(LinkedId::type))
                        .forEach((type, ids) ->
                                ofType.add(suspect, "values of " + IdentifierTable.shown(type), Person.hashOf(ids)));
            } else if (row.claimsContacts()) {
                ofType.add(suspect, CONTACTS, Person.hashOf(others));
            }
        }
    }

    @Override
    public List<String> objections() {
        return byType.entrySet().stream()
                .filter(type -> fields.nameOf(type.getKey()) != null)
                .flatMap(type -> type.getValue().busiestOfStaff().stream())
                .map(busiest -> objection(busiest.getKey(), busiest.getValue()))
                .toList();
    }

    @Override
    public boolean isPartial() {
        return byType.values().stream().anyMatch(type -> type.suspects.isPartial());
    }

    private String objection(String suspect, Partners partners) {
        String type = Person.typeOf(suspect);
        return "%s seems to name staff and not customers: %s has %d different %s. %s"
                .formatted(
                        fields.subject(type),
                        suspect,
                        partners.people(),
                        partners.most().getKey(),
                        fields.remedy(type, '\''));
    }

    private static Optional<Map.Entry<String, Partners>> busiestIfStaff(Map<String, Partners> suspects) {
        long all = 0;
        long ofFew = 0;
        long ofNone = 0;
        for (Partners partners : suspects.values()) {
            long people = partners.people();
            all += people;
            ofFew += people >= CONTACTS_OF_FEW ? people : 0;
            ofNone += people >= CONTACTS_OF_NONE ? people : 0;
        }
        if (2 * ofFew <= all && 10 * ofNone <= all) {
            return Optional.empty();
        }
        return new TreeMap<>(suspects)
                .entrySet().stream()
                        .max(Comparator.comparingLong(
                                suspect -> suspect.getValue().people()));
    }
}
