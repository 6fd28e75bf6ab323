package io.idgraph.replication.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slowly reads all of a node's files, over and over, so that damage is mended before another copy has some too. */
public final class Scrub {
    private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);
    private static final long PAUSE_MILLIS = 60_000;
    private static final int READ_BYTES = 1 << 20;
    private static final long READ_GAP_MILLIS = 1_000;

    private final BackgroundIo io;
    private final Supplier<List<FileCheck>> allFiles;
    private final Deque<FileCheck> unchecked = new ArrayDeque<>();
    private long nextPassMillis;
    private long nextReadMillis = Long.MIN_VALUE;
    private boolean isReading;

    /** The first pass waits too, since a start reads every file. */
    public Scrub(BackgroundIo io, Supplier<List<FileCheck>> allFiles) {
        this.io = io;
        this.allFiles = allFiles;
        pause();
    }

    public void heartbeat() {
        if (unchecked.isEmpty() && io.loop().millis() >= nextPassMillis) {
            unchecked.addAll(allFiles.get());
        }
        FileCheck file = unchecked.peekFirst();
        if (file != null && !isReading && io.loop().millis() >= nextReadMillis) {
            isReading = true;
            nextReadMillis = io.loop().millis() + READ_GAP_MILLIS;
            io.run(() -> file.readSome(io.disk(), READ_BYTES), this::wasRead, failure -> {
                failed(file, failure);
                wasRead(false);
            });
        }
    }

    private void wasRead(boolean fileHasMore) {
        isReading = false;
        if (!fileHasMore) {
            unchecked.removeFirst();
            nextReadMillis = Long.MIN_VALUE;
            pause();
        }
    }

    private void pause() {
        nextPassMillis = io.loop().millis() + PAUSE_MILLIS;
    }

    private static void failed(FileCheck file, IOException failure) {
        if (failure instanceof CorruptFileException damage) {
            file.damaged(damage);
        } else {
            LOG.warn("Cannot check a file for damage: {}", failure.toString());
        }
    }
}
