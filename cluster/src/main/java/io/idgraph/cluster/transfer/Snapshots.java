package io.idgraph.cluster.transfer;

import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.table.Stash;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds one snapshot out of many parts, all begun at the same instant. */
public final class Snapshots {
    private Snapshots() {}

    public static Snapshot of(ByteWriter onlyChunk) {
        var remaining = new ArrayDeque<>(List.of(onlyChunk.toBytes()));
        return of(remaining::poll, () -> {});
    }

    public static Snapshot of(Scan scan) {
        return of(scan::next, scan::close);
    }

    /** The parts that the stash has now, from this one on. */
    public static Snapshot of(Stash stash, int firstPart) {
        var parts = IntStream.range(firstPart, stash.share().count()).iterator();
        return of(() -> parts.hasNext() ? stash.get(parts.nextInt()) : null, stash::release);
    }

    /** For a state that must not be saved: whoever reads this has to be stopped. */
    public static Snapshot endless() {
        return of(() -> Snapshot.NOT_YET, () -> {});
    }

    public static Snapshot onClose(Runnable action) {
        return of(() -> null, action);
    }

    /** Puts the label before each chunk, so that restoring can tell whose it is. */
    public static Snapshot labelled(ByteWriter label, Snapshot part) {
        return of(
                () -> {
                    byte[] chunk = part.next();
                    return chunk == null || Snapshot.isNotYet(chunk) ? chunk : label.followedBy(new ByteReader(chunk));
                },
                part::close);
    }

    /** Gives a chunk of over {@code bytesMax} in fragments, each after the label and whether it is the last. */
    public static Snapshot cut(Snapshot whole, int bytesMax, ByteWriter label) {
        var cutter = new Fragments.Cutter(whole::next, bytesMax);
        Fragments.Source labelled = () -> {
            boolean continues = cutter.isMidArray();
            Fragments.Fragment fragment = cutter.next();
            if (fragment == null || (fragment.endsArray() && !continues)) {
                return fragment == null ? null : fragment.bytes();
            }
            return new ByteWriter()
                    .raw(label.toBytes())
                    .bool(fragment.endsArray())
                    .raw(fragment.bytes())
                    .toBytes();
        };
        return of(labelled, whole::close);
    }

    public static Snapshot concat(List<Snapshot> parts) {
        var remaining = new ArrayDeque<>(parts);
        return of(
                () -> {
                    while (!remaining.isEmpty()) {
                        byte[] chunk = remaining.getFirst().next();
                        if (chunk != null) {
                            return chunk;
                        }
                        remaining.removeFirst().close();
                    }
                    return null;
                },
                () -> {
                    remaining.forEach(Snapshot::close);
                    remaining.clear();
                });
    }

    public static Snapshot of(Fragments.Source chunks, Runnable release) {
        return new Snapshot() {
            @Override
            public byte @Nullable [] next() {
                return chunks.next();
            }

            @Override
            public void close() {
                release.run();
            }
        };
    }
}
