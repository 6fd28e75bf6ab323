package io.idgraph.cluster.api;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.Feature;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the archive has of this cluster.
 *
 * @param tenants by name; none unless the cluster writes to an archive
 */
public record BackupStatus(BackupSetting setting, boolean areKeysArchived, List<Tenant> tenants) {
    /**
     * One tenant.
     *
     * @param position the end of its log, or null if its home did not answer
     * @param archivedTo how far a restore would get, or null if there could be none
     * @param removalsArchivedTo no restore brings back what was erased or had expired by then
     * @param oldest of the snapshots that are kept
     * @param error why the last step for it failed
     * @param hasLogSinceBirth whether a restore can also reach the positions before its oldest snapshot
     */
    public record Tenant(
            String name,
            @Nullable Long position,
            @Nullable Long archivedTo,
            long removalsArchivedTo,
            @Nullable SavedSnapshot oldest,
            @Nullable SavedSnapshot newest,
            @Nullable String error,
            boolean hasLogSinceBirth) {
        /** The first position that a restore can reach, or null until there is a snapshot. */
        public @Nullable Long archivedFrom() {
            return oldest == null ? null : Long.valueOf(hasLogSinceBirth ? 1 : oldest.position());
        }

        private Tenant withLogSinceBirth(boolean has) {
            return new Tenant(name, position, archivedTo, removalsArchivedTo, oldest, newest, error, has);
        }

        private static Tenant read(ByteReader in) {
            return new Tenant(
                    in.string(),
                    in.optional(ByteReader::varint),
                    in.optional(ByteReader::varint),
                    in.varint(),
                    in.optional(SavedSnapshot::read),
                    in.optional(SavedSnapshot::read),
                    in.optional(ByteReader::string),
                    false);
        }

        private void writeTo(ByteWriter out) {
            out.string(name);
            out.optional(position, (number, item) -> item.varint(number));
            out.optional(archivedTo, (number, item) -> item.varint(number)).varint(removalsArchivedTo);
            out.optional(oldest, SavedSnapshot::writeTo).optional(newest, SavedSnapshot::writeTo);
            out.optionalString(error);
        }
    }

    public static BackupStatus read(ByteReader in) {
        return new BackupStatus(
                BackupSetting.read(in),
                in.bool(),
                in.list(Tenant::read).stream()
                        .map(tenant -> tenant.withLogSinceBirth(in.hasMore() && in.bool()))
                        .toList());
    }

    public ByteWriter writeTo(ByteWriter out, int level) {
        out.add(setting::writeTo).bool(areKeysArchived).list(tenants, Tenant::writeTo);
        if (Feature.BIRTHS_IN_BACKUP_STATUS.isOnAt(level)) {
            tenants.forEach(tenant -> out.bool(tenant.hasLogSinceBirth()));
        }
        return out;
    }
}
