package io.idgraph.client;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Saves a backup. Its parts are held in the memory of the nodes that led them when it began, so if one of those
 * stops, the download begins again at a later position.
 *
 * @param open asks the cluster for a new backup
 */
record BackupDownload(Supplier<InputStream> open, RetryPolicy policy, Progress progress) {
    private static final int ATTEMPTS_MAX = 5;
    /** Far more than a node takes over one frame. Without a limit, a paused one would hold the download for ever. */
    private static final Duration FRAME_TIME = Duration.ofSeconds(30);

    /** The file appears only once it is whole and on disk. As a temporary file, it is its owner's alone. */
    BackupInfo saveAs(Path target) throws IOException {
        Path file = target.toAbsolutePath();
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new IOException(file + " is not a regular file");
        }
        Path partial = Files.createTempFile(file.getParent(), file.getFileName() + ".", ".partial");
        try {
            BackupInfo info = download(partial);
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            syncNameOf(file);
            return info;
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    /** Otherwise a power loss could undo the move after the caller has deleted older backups. Windows opens no folder. */
    private static void syncNameOf(Path file) throws IOException {
        if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            try (var folder = FileChannel.open(file.getParent())) {
                folder.force(true);
            }
        }
    }

    private BackupInfo download(Path file) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try (InputStream in = open.get();
                    var out = new FileOutputStream(file.toFile())) {
                BackupInfo info = copy(in, out);
                out.getFD().sync();
                return info;
            } catch (Interruption broken) {
                var failure = new IdgraphException(
                        IdgraphException.NO_ANSWER,
                        Http.UNREACHABLE,
                        "the backup was interrupted, since a node stopped or the connection broke",
                        broken.getCause());
                if (attempt == ATTEMPTS_MAX || !policy.allowsRetries()) {
                    throw failure;
                }
                policy.onRetry().accept(failure);
            }
        }
    }

    private BackupInfo copy(InputStream in, OutputStream out) throws IOException, Interruption {
        BackupReader frames = receive(in, () -> new BackupReader(in));
        out.write(frames.start());
        for (long done = frames.start().length; frames.hasNext(); ) {
            byte[] frame = receive(in, frames::next);
            out.write(frame);
            done += frame.length;
            progress.reached(done, frames.info().aboutBytes());
        }
        return frames.info();
    }

    private static <T> T receive(InputStream in, Step<T> step) throws Interruption {
        Future<?> limit = Timers.at(Deadline.in(FRAME_TIME), () -> {
            try {
                in.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        try {
            return step.read();
        } catch (IOException e) {
            throw new Interruption(e);
        } finally {
            limit.cancel(false);
        }
    }

    private interface Step<T> {
        T read() throws IOException;
    }

    /** A failure of the cluster's side, which unlike a full disk here is worth another attempt. */
    private static final class Interruption extends Exception {
        private static final long serialVersionUID = 1;

        Interruption(IOException cause) {
            super(cause);
        }
    }
}
