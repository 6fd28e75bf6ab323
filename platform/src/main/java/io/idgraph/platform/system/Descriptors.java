package io.idgraph.platform.system;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Shares out the process's limit on open files, so that strangers never take what files and peers need. */
public final class Descriptors {
    private static final long ALL =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                    ? unix.getMaxFileDescriptorCount()
                    : Integer.MAX_VALUE;

    public static final long FOR_CLIENTS = ALL / 2;

    /** For those who have called the peer port, and have not yet shown the secret. */
    static final int FOR_HANDSHAKES = Math.clamp(ALL / 8, 16, 512);

    private Descriptors() {}
}
