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
    private static final int STEP_BYTES = 256 << 10;

    /** About a megabyte a second. */
    private static final int BYTES_PER_MILLI = 1 << 10;

    private final BackgroundIo io;
    private final Supplier<List<FileCheck>> allFiles;
    private final Deque<FileCheck> unchecked = new ArrayDeque<>();

    public Scrub(BackgroundIo io, Supplier<List<FileCheck>> allFiles) {
        this.io = io;
        this.allFiles = allFiles;
    }

    /** The first pass waits too, since a start reads every file. */
    public void start() {
        io.loop().schedule(PAUSE_MILLIS, () -> {
            unchecked.addAll(allFiles.get());
            step();
        });
    }

    private void step() {
        FileCheck file = unchecked.peekFirst();
        if (file == null) {
            start();
            return;
        }
        long before = file.checkedBytes();
        io.run(
                () -> file.readSome(io.disk(), STEP_BYTES),
                hasMore -> rest(file.checkedBytes() - before, hasMore),
                failure -> {
                    failed(file, failure);
                    rest(STEP_BYTES, false);
                });
    }

    private void rest(long bytesRead, boolean fileHasMore) {
        if (!fileHasMore) {
            unchecked.removeFirst();
        }
        io.loop().schedule(1 + bytesRead / BYTES_PER_MILLI, this::step);
    }

    private static void failed(FileCheck file, IOException failure) {
        if (failure instanceof CorruptFileException damage) {
            file.damaged(damage);
        } else {
            LOG.warn("Cannot check a file for damage: {}", failure.toString());
        }
    }
}
