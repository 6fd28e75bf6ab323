package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.connectors.file.OldProfile.Member;
import io.idgraph.connectors.file.OldProfile.Placed;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Seniors.Role;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The links that bring in the old profiles of an {@link IdentifierTable}. The groups come tenant by tenant in the order of
 * their names' hashes, so the order of the table's rows changes no result. The rows that belong to none come first.
 */
public final class GroupedRows implements Table, Closeable {
    private static final long KEY_OF_REFUSED = -1;
    private static final long TENANT_BITS = 0x7FFFL << 48;
    private static final String GROUP_PREFIX = IdentifierTable.GROUP + ':';

    /** What grouping needs of a tenant's policy. */
    public record Terms(Normalisation spelling, Map<String, Integer> limits, int sizeMax, List<String> aliasTypes) {}

    private record OfTenant(
            int number, String name, long keyBits, Terms terms, Normaliser normaliser, CatchAllNames catchAlls) {}

    private record Name(int tenant, String group) {}

    private final ExternalSort byGroup;
    private final Function<String, Terms> termsOf;
    private final @Nullable String aliasType;
    private final boolean isConfirmed;
    private final Map<String, OfTenant> tenantsByName = new HashMap<>();
    private final List<OfTenant> tenants = new ArrayList<>();
    private final List<String> parts = new ArrayList<>();
    private final ByteWriter record = new ByteWriter();
    private long records;

    private final Queue<OldProfile> groups = new ArrayDeque<>();
    private final Queue<Placed> rows = new ArrayDeque<>();
    private ExternalSort.Reader reader;
    private long recordsRead;
    private String part = "";

    /** @param termsOf by {@link Row#tenant} */
    public GroupedRows(Function<String, Terms> termsOf, @Nullable String aliasType, boolean isConfirmed) {
        this(new ExternalSort(), termsOf, aliasType, isConfirmed);
    }

    GroupedRows(
            ExternalSort byGroup, Function<String, Terms> termsOf, @Nullable String aliasType, boolean isConfirmed) {
        this.byGroup = byGroup;
        this.termsOf = termsOf;
        this.aliasType = aliasType;
        this.isConfirmed = isConfirmed;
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
                if (refused.login() != null) {
                    include(refused.login(), true);
                }
            }
        }
        rewind();
    }

    @Override
    public void rewind() {
        reader = byGroup.read();
        recordsRead = 0;
        groups.clear();
        rows.clear();
    }

    @Override
    public String partName() {
        return part;
    }

    @Override
    public double fractionRead() {
        return (double) recordsRead / Math.max(1, records);
    }

    @Override
    public @Nullable Row next() {
        if (reader.hasNextWith(KEY_OF_REFUSED)) {
            ByteReader in = nextRecord();
            part = parts.get(in.smallVarint());
            return new Row.Unusable(in.varint(), in.string(), in.string());
        }
        if (rows.isEmpty()) {
            OldProfile group = nextGroup();
            if (group == null) {
                return null;
            }
            rows.addAll(group.rows(aliasOf(group), isConfirmed));
        }
        Placed next = rows.remove();
        part = next.part();
        return next.row();
    }

    @Override
    public void close() throws IOException {
        byGroup.close();
    }

    @Nullable
    String aliasOf(OldProfile group) {
        return aliasType == null ? null : aliasType + ':' + group.name;
    }

    /** In place of {@link #next}. Null at the end. */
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

    private Row.@Nullable Unusable include(Row.Link row, boolean isRefused) {
        List<String> values = new ArrayList<>(row.identifiers());
        String given = null;
        for (int i = values.size() - 1; i >= 0; i--) {
            given = values.get(i).startsWith(GROUP_PREFIX) ? values.remove(i) : given;
        }
        if (given == null || values.isEmpty()) {
            return new Row.Unusable(row.line(), given == null ? "the row names no group" : "the row has no identifier");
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
        tenant.catchAlls.note(name);
        for (String text : values) {
            Identifier identifier = usable(text, tenant);
            begin(row)
                    .varint(tenant.number)
                    .string(name)
                    .zigzag(Objects.requireNonNull(row.event().ts()))
                    .bool(identifier != null && !isRefused);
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
        Member member;
        if (in.bool()) {
            Identifier identifier = Identifier.read(in);
            boolean isAlias = tenant.terms.aliasTypes().contains(identifier.type());
            member = new Member(
                    identifier.toString(), identifier, Role.of(identifier.packed(), 0), isAlias, ts, itsPart, line);
        } else {
            member = new Member(in.string(), null, in.bool() ? Role.LOGIN : Role.BROWSER, false, ts, itsPart, line);
        }
        OldProfile group = into.get(name);
        if (group == null) {
            boolean isCatchAll = tenant.catchAlls.include(name.group);
            into.put(name, new OldProfile(tenant.name, name.group, isCatchAll, tenant.terms, member));
        } else {
            group.add(member);
        }
    }

    private OfTenant newTenant(String name) {
        Terms terms = termsOf.apply(name);
        tenants.add(new OfTenant(
                tenants.size(),
                name,
                Distinct.hash(name) & TENANT_BITS,
                terms,
                Normaliser.of(terms.spelling()),
                new CatchAllNames()));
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
