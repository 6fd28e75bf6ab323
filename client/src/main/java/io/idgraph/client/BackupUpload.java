package io.idgraph.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Restores a backup, with one call for each frame. Any node takes any of them, and each may be repeated. */
record BackupUpload(Tenant tenant, Progress progress) {
    /** The file is read twice, so that a damaged one is refused before the cluster has spent anything on it. */
    BackupInfo restore(Path file, @Nullable Integer partitions) throws IOException {
        BackupInfo.verify(file);
        try (InputStream in = Files.newInputStream(file)) {
            var frames = new BackupReader(in);
            Request begin =
                    Request.of("POST", "restore").with("partitions", partitions).withBody(frames.start());
            String ticket = tenant.call(begin).path("ticket").asText();
            try {
                send(frames, ticket, Files.size(file));
            } catch (IOException | RuntimeException failure) {
                abandon(ticket, failure);
                throw failure;
            }
            return frames.info();
        }
    }

    private void send(BackupReader frames, String ticket, long totalBytes) throws IOException {
        for (long done = frames.start().length; frames.hasNext(); ) {
            byte[] frame = frames.next();
            tenant.call(Request.of("PUT", "restore").with("ticket", ticket).withBody(frame));
            done += frame.length;
            progress.reached(done, totalBytes);
        }
    }

    private void abandon(String ticket, Exception cause) {
        try {
            tenant.call(Request.of("DELETE", "restore").with("ticket", ticket));
        } catch (IdgraphException alsoFailed) {
            cause.addSuppressed(alsoFailed);
        }
    }
}
