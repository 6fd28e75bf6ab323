package io.idgraph.connectors.file;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.idgraph.client.Profile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Tells what has become of each old profile, by looking up all its identifiers after the import. The results of its links
 * would not do: a later group may meet it, and a second import changes nothing.
 */
public final class GroupReport {
    private static final int IDENTIFIERS_AT_ONCE = 10 * Known.LOOKUPS_PER_CALL;

    /** The first that applies. */
    enum Outcome {
        LEFT_OUT,
        SPLIT,
        MET_ANOTHER,
        WHOLE
    }

    /** @param apart what keeps it from being whole, or empty */
    private record Arrived(String tenant, String profileId, String name, String apart) {}

    private record Place(String tenant, String profileId) {}

    private final GroupedRows groups;
    private final Function<String, Known> tenants;
    private final boolean namesTenants;
    private final CsvWriter csv;
    private final long[] counts = new long[Outcome.values().length];

    /** @param tenants by {@link Row#tenant} */
    public GroupReport(GroupedRows groups, Function<String, Known> tenants, boolean namesTenants, Writer out) {
        this.groups = groups;
        this.tenants = tenants;
        this.namesTenants = namesTenants;
        csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
    }

    /** Lists all that are not whole, and returns the counts as a sentence. */
    public String write(Runnable afterEachCall) throws IOException {
        writeLine("tenant", "old_profile", "outcome", "profile_id", "detail");
        try (var byProfile = new ExternalSort()) {
            groups.rewind();
            for (var some = groups.nextGroups(IDENTIFIERS_AT_ONCE);
                    !some.isEmpty();
                    some = groups.nextGroups(IDENTIFIERS_AT_ONCE)) {
                lookUp(some, byProfile);
                afterEachCall.run();
            }
            compare(byProfile.read());
        }
        csv.flush();
        return String.format(
                Locale.ROOT,
                "Old profiles: %,d arrived whole, %,d were split, %,d met another, %,d were left out",
                counts[Outcome.WHOLE.ordinal()],
                counts[Outcome.SPLIT.ordinal()],
                counts[Outcome.MET_ANOTHER.ordinal()],
                counts[Outcome.LEFT_OUT.ordinal()]);
    }

    private void lookUp(List<OldProfile> some, ExternalSort byProfile) {
        List<OldProfile> sent = new ArrayList<>();
        List<String> identifiers = new ArrayList<>();
        for (OldProfile group : some) {
            Row.Unusable refusal = group.refusal();
            if (refusal == null) {
                sent.add(group);
                identifiers.addAll(groups.identifiersOf(group));
            } else {
                note(Outcome.LEFT_OUT, new Arrived(group.tenant, "", group.name, ""), refusal.reason());
            }
        }
        Map<String, Profile> profiles = tenants.apply(some.getFirst().tenant).profilesOf(identifiers, false);
        for (OldProfile group : sent) {
            Arrived arrived = judge(group, profiles);
            if (arrived.profileId.isEmpty()) {
                note(Outcome.LEFT_OUT, arrived, "its identifiers are erased, suppressed or expired");
            } else {
                var record = new ByteWriter()
                        .string(arrived.tenant)
                        .string(arrived.profileId)
                        .string(arrived.name)
                        .string(arrived.apart);
                byProfile.add(Distinct.hash(arrived.tenant + ' ' + arrived.profileId), record);
            }
        }
    }

    /** Its profile is that of its strongest identifier that the tenant has. */
    private Arrived judge(OldProfile group, Map<String, Profile> profiles) {
        String own = "";
        String example = "";
        int apart = 0;
        for (String identifier : groups.identifiersOf(group)) {
            String id = Optional.ofNullable(profiles.get(identifier))
                    .map(Profile::profileId)
                    .orElse("");
            own = own.isEmpty() ? id : own;
            if ((id.isEmpty() || !id.equals(own)) && apart++ == 0) {
                example = identifier + (id.isEmpty() ? " is erased, suppressed or expired" : " is in " + id);
            }
        }
        for (OldProfile.Member lost : group.lost()) {
            if (apart++ == 0) {
                example = (lost.part().isEmpty() ? "" : lost.part() + ", ") + "line " + lost.line() + " was refused";
            }
        }
        return new Arrived(
                group.tenant,
                own,
                group.name,
                apart > 1 ? example + ", and " + (apart - 1) + " more are apart" : example);
    }

    private void compare(ExternalSort.Reader reader) {
        while (reader.hasNext()) {
            Map<Place, List<Arrived>> ofKey = new LinkedHashMap<>(2);
            for (long key = reader.key(); reader.hasNextWith(key); ) {
                ByteReader in = reader.next();
                var arrived = new Arrived(in.string(), in.string(), in.string(), in.string());
                ofKey.computeIfAbsent(new Place(arrived.tenant, arrived.profileId), _ -> new ArrayList<>(1))
                        .add(arrived);
            }
            ofKey.values().forEach(this::noteAll);
        }
    }

    private void noteAll(List<Arrived> together) {
        for (int i = 0; i < together.size(); i++) {
            Arrived group = together.get(i);
            if (!group.apart.isEmpty()) {
                note(Outcome.SPLIT, group, group.apart);
            } else if (together.size() > 1) {
                note(Outcome.MET_ANOTHER, group, "it shares its profile with " + together.get(i == 0 ? 1 : 0).name);
            } else {
                counts[Outcome.WHOLE.ordinal()]++;
            }
        }
    }

    private void note(Outcome outcome, Arrived group, String detail) {
        counts[outcome.ordinal()]++;
        writeLine(group.tenant, group.name, outcome.name().toLowerCase(Locale.ROOT), group.profileId, detail);
    }

    /** The first cell is the tenant's. */
    private void writeLine(String... cells) {
        csv.writeRecord(List.of(cells).subList(namesTenants ? 0 : 1, cells.length));
    }
}
