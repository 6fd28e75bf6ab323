package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.connectors.file.OldProfile.Member;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Ranking;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The old profiles of an {@link IdentifierTable}. They come tenant by tenant in the order of their names' hashes, so the
 * order of the table's rows changes no result. The refused rows come first.
 */
public final class GroupedRows implements Closeable {
    private static final long KEY_OF_REFUSED = -1;
    private static final long TENANT_BITS = 0x7FFFL << 48;
    private static final String GROUP_PREFIX = IdentifierTable.GROUP + ':';

    /**
     * What grouping needs of a tenant's policy.
     *
     * @param cutOffs for each type that expires, a time that its horizon has not passed
     */
    public record Terms(
            Normalisation spelling,
            Map<String, Integer> limits,
            int sizeMax,
            Ranking ranking,
            Map<String, Long> cutOffs) {}

    /** A row to send, and the part that it stems from. */
    record Placed(String part, Row row, boolean isAddition) {
        Placed(String part, Row row) {
            this(part, row, false);
        }
    }

    private record OfTenant(
            int number, String name, long keyBits, Terms terms, Normaliser normaliser, GroupSurvey survey) {}

    private record Name(int tenant, String group) {}

    private final ExternalSort byGroup;
    private final Function<String, Terms> termsOf;
    private final @Nullable String aliasType;
    private final Map<String, OfTenant> tenantsByName = new HashMap<>();
    private final List<OfTenant> tenants = new ArrayList<>();
    private final List<String> parts = new ArrayList<>();
    private final ByteWriter record = new ByteWriter();
    private long records;
    private boolean isDated;

    private final Deque<OldProfile> groups = new ArrayDeque<>();
    private ExternalSort.Reader reader;
    private long recordsRead;

    /** @param termsOf by {@link Row#tenant} */
    public GroupedRows(Function<String, Terms> termsOf, @Nullable String aliasType) {
        this(new ExternalSort(), termsOf, aliasType);
    }

    GroupedRows(ExternalSort byGroup, Function<String, Terms> termsOf, @Nullable String aliasType) {
        this.byGroup = byGroup;
        this.termsOf = termsOf;
        this.aliasType = aliasType;
        reader = byGroup.read();
    }

    /** Reads the whole table. If that breaks off, no group is known to be whole. */
    public void include(Table table) throws IOException {
        table.rewind();
        for (Row row = table.next(); row != null; row = table.next()) {
            if (parts.isEmpty() || !parts.getLast().equals(table.partName())) {
                parts.add(table.partName());
            }
            Row.Unusable refused = row instanceof Row.Link link ? include(link, false) : (Row.Unusable) row;
            if (refused != null) {
                store(KEY_OF_REFUSED, begin(refused).string(refused.code()).string(refused.reason()));
                if (refused.member() != null) {
                    include(refused.member(), true);
                }
            }
        }
        rewind();
        for (OldProfile group = nextGroup(); group != null; group = nextGroup()) {
            Objects.requireNonNull(tenantsByName.get(group.tenant)).survey.note(group);
        }
        tenants.forEach(tenant -> tenant.survey.finish());
        rewind();
    }

    /** As {@link FileCheck#objections}, to the column as a whole. */
    public List<String> objectionsTo(String column) {
        return tenants.stream()
                .flatMap(tenant -> tenant.survey.objectionTo(column).stream()
                        .map(objection -> tenant.name.isEmpty() ? objection : tenant.name + ": " + objection))
                .toList();
    }

    /** As {@link Row#tenant}. */
    public List<String> tenants() {
        return tenants.stream().map(OfTenant::name).toList();
    }

    double fractionRead() {
        return (double) recordsRead / Math.max(1, records);
    }

    @Override
    public void close() throws IOException {
        byGroup.close();
    }

    void rewind() {
        reader = byGroup.read();
        recordsRead = 0;
        groups.clear();
    }

    /** Whether any row has a time. */
    boolean isDated() {
        return isDated;
    }

    @Nullable
    String aliasOf(OldProfile group) {
        return aliasType == null ? null : aliasType + ':' + group.name;
    }

    /** The usable ones, the anchor first and the alias last. */
    List<String> identifiersOf(OldProfile group) {
        List<String> texts = new ArrayList<>();
        group.members().forEach(member -> texts.add(member.text()));
        Optional.ofNullable(aliasOf(group)).ifPresent(texts::add);
        return texts;
    }

    /** Null after the last. */
    @Nullable
    Placed nextRefused() {
        if (!reader.hasNextWith(KEY_OF_REFUSED)) {
            return null;
        }
        ByteReader in = nextRecord();
        return new Placed(parts.get(in.smallVarint()), new Row.Unusable(in.varint(), in.string(), in.string()));
    }

    /** Null at the end. It skips the refused rows. */
    @Nullable
    OldProfile nextGroup() {
        while (reader.hasNextWith(KEY_OF_REFUSED)) {
            nextRecord();
        }
        if (groups.isEmpty() && reader.hasNext()) {
            Map<Name, OldProfile> ofKey = new LinkedHashMap<>(2);
            for (long key = reader.key(); reader.hasNextWith(key); ) {
                read(nextRecord(), ofKey);
            }
            groups.addAll(ofKey.values());
        }
        return groups.poll();
    }

    /** One tenant's next groups, of about this many identifiers in all. Empty at the end. */
    List<OldProfile> nextGroups(int identifiers) {
        List<OldProfile> some = new ArrayList<>();
        long size = 0;
        while (size < identifiers) {
            OldProfile group = nextGroup();
            if (group == null) {
                break;
            }
            if (!some.isEmpty() && !some.getFirst().tenant.equals(group.tenant)) {
                groups.addFirst(group);
                break;
            }
            some.add(group);
            size += 1 + group.size();
        }
        return some;
    }

    private Row.@Nullable Unusable include(Row.Link row, boolean isRefused) {
        List<String> values = new ArrayList<>(row.identifiers());
        String given = null;
        for (int i = values.size() - 1; i >= 0; i--) {
            given = values.get(i).startsWith(GROUP_PREFIX) ? values.remove(i) : given;
        }
        if (given == null) {
            return new Row.Unusable(row.line(), "the row names no group");
        }
        if (values.isEmpty()) {
            if (!isRefused) {
                return new Row.Unusable(row.line(), "bad_row", "the row has no identifier", row);
            }
            values.add("");
        }
        OfTenant tenant = tenantsByName.computeIfAbsent(row.tenant(), this::newTenant);
        Identifier group = usable(given, tenant);
        if (group == null) {
            return new Row.Unusable(
                    row.line(),
                    "its group \"" + given.substring(GROUP_PREFIX.length())
                            + "\" is a placeholder or damaged, and may be that of strangers. If it is a true ID, give the column's values a prefix");
        }
        String name = PackedIdentifier.value(group.packed(), 0);
        tenant.survey.noteName(name);
        long ts = Objects.requireNonNull(row.event().ts());
        isDated |= ts > 0;
        for (String text : values) {
            Identifier identifier = usable(text, tenant);
            begin(row).varint(tenant.number).string(name).zigzag(ts).bool(identifier != null && !isRefused);
            if (identifier == null || isRefused) {
                record.string(identifier == null ? text : identifier.toString()).bool(isRefused);
            } else {
                identifier.writeTo(record);
            }
            store(tenant.keyBits | (Distinct.hash(name) & ~TENANT_BITS), record);
        }
        return null;
    }

    private void read(ByteReader in, Map<Name, OldProfile> into) {
        String itsPart = parts.get(in.smallVarint());
        long line = in.varint();
        var name = new Name(in.smallVarint(), in.string());
        OfTenant tenant = tenants.get(name.tenant);
        long ts = in.zigzag();
        Identifier identifier = in.bool() ? Identifier.read(in) : null;
        var member =
                new Member(identifier == null ? in.string() : identifier.toString(), identifier, ts, itsPart, line);
        into.computeIfAbsent(
                        name,
                        _ -> new OldProfile(
                                tenant.name, name.group, tenant.terms, member, tenant.survey::signOfCatchAll))
                .add(member, identifier == null && in.bool());
    }

    private OfTenant newTenant(String name) {
        Terms terms = termsOf.apply(name);
        tenants.add(new OfTenant(
                tenants.size(),
                name,
                Distinct.hash(name) & TENANT_BITS,
                terms,
                Normaliser.of(terms.spelling()),
                new GroupSurvey()));
        return tenants.getLast();
    }

    private static @Nullable Identifier usable(String text, OfTenant tenant) {
        byte[] bytes = text.getBytes(UTF_8);
        Normaliser normaliser = tenant.normaliser;
        return normaliser.normalise(bytes, 0, bytes.length) != null || normaliser.strictLinkFlaw() != null
                ? null
                : Identifier.at(normaliser.packed(), 0);
    }

    private ByteWriter begin(Row row) {
        record.resize(0);
        return record.varint(parts.size() - 1L).varint(row.line());
    }

    private void store(long key, ByteWriter finished) {
        byGroup.add(key, finished);
        records++;
    }

    private ByteReader nextRecord() {
        recordsRead++;
        return reader.next();
    }
}
