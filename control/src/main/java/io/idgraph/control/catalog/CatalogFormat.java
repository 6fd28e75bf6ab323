package io.idgraph.control.catalog;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.SkippedVersions;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** How a {@link Catalog} is stored, and how earlier releases stored it. */
final class CatalogFormat {
    static final int FORMAT = 4;

    private static final int HAS_EARLIER_GENERATIONS = 2;
    private static final int HAS_FORMER_TENANTS = 4;

    /** Never at the first level. */
    private static final int HAS_VERSION_AT_LOSS = 8;

    /** Nor are these. */
    private static final int AWAITS_ARCHIVE = 16;

    private static final int HAS_RESTORE_ERAS = 32;
    private static final int HAS_HISTORY_HOLDS = 64;
    private static final int HAS_SETTING_DATES = 128;

    /** Up to release 0.3.0, the version's top bits counted the losses, and each had its own range of IDs. */
    private static final int LOSS_SHIFT = 40;

    private static final int IDS_PER_LOSS = 100_000;

    private CatalogFormat() {}

    static Catalog read(ByteReader in) {
        var catalog = new Catalog();
        catalog.storedFormat = in.requireVersion("the directory", FORMAT);
        catalog.version = in.varint();
        catalog.layoutVersion = catalog.version;
        in.list(NodeEntry::read).forEach(node -> catalog.nodes.put(node.id(), node));
        in.list(catalog.storedFormat > 2 ? ShardEntry::read : ShardEntry::readWithoutGeneration)
                .forEach(shard -> catalog.groups.put(shard.id(), shard));
        catalog.readPiece(in);
        if (catalog.storedFormat > 1) {
            catalog.cells().restore(in);
        }
        if (catalog.storedFormat > 3) {
            catalog.mark = in.i64();
            catalog.skipped = SkippedVersions.read(in);
        }
        if (catalog.storedFormat > 2) {
            int flags = in.u8();

            if ((flags & HAS_EARLIER_GENERATIONS) != 0) {
                in.list(ByteReader::varint);
            }
            catalog.losses().versionAtLoss = (flags & HAS_VERSION_AT_LOSS) != 0 ? in.varint() : 0;
            catalog.losses().awaitsArchive = (flags & AWAITS_ARCHIVE) != 0;
            if ((flags & HAS_SETTING_DATES) != 0) {
                catalog.settingDates().restore(in);
            }
            if ((flags & HAS_RESTORE_ERAS) != 0) {
                catalog.losses().eras().restore(in);
            }
            if ((flags & HAS_HISTORY_HOLDS) != 0) {
                catalog.losses().holds().restore(in);
            }
            catalog.lossSeconds = in.smallVarint();
            catalog.nextTenantId = in.smallVarint();
            catalog.nextShardId = in.smallVarint();
            catalog.replaced().restore(in);
            in.list(item -> catalog.retiredAt.put(item.string(), item.varint()));
            if ((flags & HAS_FORMER_TENANTS) != 0) {
                catalog.former.restore(in);
            }
        } else {
            catalog.nextTenantId = idAfter(
                    catalog.version,
                    catalog.tenants().stream().map(tenant -> tenant.entry().id()));
            catalog.nextShardId = idAfter(catalog.version, catalog.groups.keySet().stream());
        }
        if (catalog.storedFormat > 3) {
            catalog.losses().restore(in);
            catalog.unconfirmedLeavers.addAll(Lists.readNodes(in));
            catalog.shardsGivenUp.addAll(Lists.readShards(in));
            catalog.deleted().restore(in);
            catalog.level = in.smallVarint();
        }
        catalog.backup = catalog.storedFormat > 3 ? BackupSetting.read(in) : BackupSetting.NONE;
        if (Feature.NUMBERED_DELETIONS.isOnAt(catalog.level)) {
            catalog.deleted().restoreVersions(in);
        }
        if (Feature.CLOCK_STEPS.isOnAt(catalog.level)) {
            catalog.timesInDoubtUntil = in.varint();
        }
        return catalog;
    }

    static CatalogImage imageOf(Catalog catalog) {
        var head = new ByteWriter().u8(FORMAT).varint(catalog.version);
        head.list(catalog.nodes(), NodeEntry::writeTo).list(catalog.groups(), ShardEntry::writeTo);
        ByteWriter tail = writeTail(catalog, new ByteWriter());
        return new CatalogImage(catalog.version, head.toBytes(), catalog.tenantTable(), catalog.keys(), tail.toBytes());
    }

    private static ByteWriter writeTail(Catalog catalog, ByteWriter out) {
        catalog.cells().writeTo(out);
        catalog.skipped.writeTo(out.i64(catalog.mark));
        int flags = HAS_FORMER_TENANTS
                | (catalog.losses().awaitsArchive ? AWAITS_ARCHIVE : 0)
                | (catalog.losses().eras().isEmpty() ? 0 : HAS_RESTORE_ERAS)
                | (catalog.losses().holds().isEmpty() ? 0 : HAS_HISTORY_HOLDS)
                | (catalog.settingDates().isEmpty() ? 0 : HAS_SETTING_DATES);
        if (catalog.losses().versionAtLoss == 0) {
            out.u8(flags);
        } else {
            out.u8(flags | HAS_VERSION_AT_LOSS).varint(catalog.losses().versionAtLoss);
        }
        if (!catalog.settingDates().isEmpty()) {
            catalog.settingDates().writeTo(out);
        }
        if (!catalog.losses().eras().isEmpty()) {
            catalog.losses().eras().writeTo(out);
        }
        if (!catalog.losses().holds().isEmpty()) {
            catalog.losses().holds().writeTo(out);
        }
        out.varint(catalog.lossSeconds).varint(catalog.nextTenantId).varint(catalog.nextShardId);
        catalog.replaced().writeTo(out);
        out.list(
                catalog.retiredAt.entrySet(),
                (node, item) -> item.string(node.getKey()).varint(node.getValue()));
        catalog.former
                .writeTo(out)
                .add(catalog.losses()::writeTo)
                .strings(catalog.unconfirmedLeavers)
                .add(item -> Lists.writeShards(List.copyOf(catalog.shardsGivenUp), item))
                .add(catalog.deleted()::writeTo)
                .varint(catalog.level)
                .add(catalog.backup::writeTo);
        if (Feature.NUMBERED_DELETIONS.isOnAt(catalog.level)) {
            out.add(catalog.deleted()::writeVersions);
        }
        return Feature.CLOCK_STEPS.isOnAt(catalog.level) ? out.varint(catalog.timesInDoubtUntil) : out;
    }

    private static int idAfter(long version, Stream<Integer> used) {
        return 1 + Math.max(used.reduce(0, Math::max), (int) (version >>> LOSS_SHIFT) * IDS_PER_LOSS);
    }
}
