package io.idgraph.control.catalog;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.wire.ByteWriter;
import java.util.AbstractList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A catalog at one version, which any thread may encode: whole, or in pieces that take under a millisecond to read. */
public final class CatalogImage {
    private static final int SLOTS_PER_PIECE = 512;

    private final long version;
    private final byte[] head;
    private final PackedList.Frozen<TenantRecord> tenants;
    private final List<PackedList.Frozen<?>> lists;
    private final byte[] tail;

    /** The head and the tail are what comes before and after the tenants and their keys. */
    CatalogImage(long version, byte[] head, TenantTable tenants, ApiKeys keys, byte[] tail) {
        this.version = version;
        this.head = head;
        this.tenants = tenants.records.freeze();
        this.tail = tail;
        lists = List.of(this.tenants, keys.live.freeze(), keys.revoked.freeze());
    }

    public long version() {
        return version;
    }

    public ByteWriter writeTo(ByteWriter out) {
        return writeSlots(out.raw(head), 0, Integer.MAX_VALUE).raw(tail);
    }

    public int pieces() {
        return 1
                + Math.ceilDiv(lists.stream().mapToInt(PackedList.Frozen::slots).sum(), SLOTS_PER_PIECE);
    }

    /** The first is for {@link Catalog#read}, and the others, in order, for {@link Catalog#readPiece}. */
    public ByteWriter writePiece(int number, ByteWriter out) {
        return number == 0
                ? writeSlots(out.raw(head), 0, 0).raw(tail)
                : writeSlots(out, (number - 1) * SLOTS_PER_PIECE, number * SLOTS_PER_PIECE);
    }

    /** Without stand-ins. Whoever first reads the list decodes it. */
    public List<TenantEntry> listTenants() {
        return new AbstractList<>() {
            private @Nullable List<TenantEntry> decoded;

            @Override
            public TenantEntry get(int index) {
                return decode().get(index);
            }

            @Override
            public int size() {
                return decode().size();
            }

            private List<TenantEntry> decode() {
                if (decoded == null) {
                    decoded = tenants.values()
                            .map(TenantRecord::entry)
                            .filter(tenant -> !tenant.isStandIn())
                            .toList();
                }
                return decoded;
            }
        };
    }

    /** A catalog without keys, in which the other tenants only {@linkplain Catalog#tenantsOn count}. */
    public Catalog excerpt(Predicate<TenantRecord> isWanted) {
        Catalog excerpt = Catalog.read(writePiece(0, new ByteWriter()).reader());
        tenants.values().forEach(tenant -> {
            if (isWanted.test(tenant)) {
                excerpt.put(tenant);
            } else {
                excerpt.tenantTable().count(tenant.entry(), 1);
            }
        });
        return excerpt;
    }

    /** The lists' slots are numbered one after another. */
    private ByteWriter writeSlots(ByteWriter out, int from, int to) {
        int first = 0;
        for (PackedList.Frozen<?> list : lists) {
            list.writeTo(out, from - first, to - first);
            first += list.slots();
        }
        return out;
    }
}
