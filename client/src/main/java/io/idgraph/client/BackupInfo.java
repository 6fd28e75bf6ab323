package io.idgraph.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/**
 * What a backup holds.
 *
 * @param position the tenant's, when the backup was taken
 * @param aboutBytes the cluster's guess at the file's size, made before it was written
 */
public record BackupInfo(long position, long identifiers, Instant created, long aboutBytes) {
    /** Reads the whole file, and needs no cluster. Throws if it is damaged or cut short. */
    public static BackupInfo verify(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            var frames = new BackupReader(in);
            while (frames.hasNext()) {
                frames.next();
            }
            return frames.info();
        }
    }
}
