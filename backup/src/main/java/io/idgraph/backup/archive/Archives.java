package io.idgraph.backup.archive;

import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.platform.Loop;
import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's way to its cluster's archive, and to any other. */
public final class Archives {
    private final Loop loop;
    private final ObjectStore.Opener stores;
    private final Supplier<BackupSetting> setting;
    private final BooleanSupplier mayWrite;
    private Faults faults;
    private long faultsOf;

    public Archives(Platform platform, Supplier<BackupSetting> setting) {
        this(platform, setting, () -> setting.get().writes());
    }

    public Archives(Platform platform, BackupCatalog catalog) {
        this(platform, catalog::setting, catalog::mayWrite);
    }

    private Archives(Platform platform, Supplier<BackupSetting> setting, BooleanSupplier mayWrite) {
        this.mayWrite = mayWrite;
        loop = platform.loop();
        stores = platform.stores();
        this.setting = setting;
        faults = new Faults(loop);
    }

    /** As in this node's copy of the catalog. */
    public BackupSetting setting() {
        return setting.get();
    }

    /** Where the cluster writes, or null if it has no archive or may only read it. */
    public @Nullable Destination destination() {
        BackupSetting now = setting();
        return mayWrite.getAsBoolean() ? new Destination(open(now.url()), now.cluster()) : null;
    }

    /** Throws {@code INVALID} if the URL names no store. */
    public Archive open(String url) {
        try {
            boolean isOwn = url.equals(setting().url());
            return new Archive(url, stores.open(url), isOwn ? ownFaults() : new Faults(loop), isOwn);
        } catch (IllegalArgumentException e) {
            throw new ServiceException(Failure.INVALID, String.valueOf(e.getMessage()));
        }
    }

    public List<Problem> problems() {
        return setting().writes() ? ownFaults().problems(setting().url()) : List.of();
    }

    private Faults ownFaults() {
        if (faultsOf != setting().cluster()) {
            BackupSetting own = setting();
            faultsOf = own.cluster();
            faults = new Faults(loop, () -> open(own.url()).has(ArchivePaths.claim(own.cluster())));
        }
        return faults;
    }

    /** An archive, and the ID under which this cluster writes there. With another ID, nothing has been archived yet. */
    public record Destination(Archive archive, long cluster) {}
}
