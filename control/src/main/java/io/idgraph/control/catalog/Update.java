package io.idgraph.control.catalog;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.List;
import java.util.function.Consumer;

/** What brings a copy of the catalog up to date: the changes it lacks, or the whole if it is too far behind. */
public sealed interface Update {
    /** Applying them takes about a millisecond. */
    int CHANGES_MAX = 1_024;

    record Delta(long after, List<Change> changes) implements Update {
        /** Passes on those that lead on from the catalog's version. The action must apply them. */
        public void forEachNewTo(Catalog catalog, Consumer<Change> action) {
            long version = after;
            for (Change change : changes) {
                if (version == catalog.version()) {
                    action.accept(change);
                }
                version = change.versionAfter(version);
            }
        }
    }

    /** The first of many changes, which lead to this version. */
    record Partial(long version, Delta first) implements Update {}

    record Whole(Catalog catalog) implements Update {}

    /**
     * In place of a whole that is too large for one message.
     *
     * @param skipped the copy's version if that is from another history, or else -1
     */
    record Withheld(long version, long skipped) implements Update {
        /** A copy of this version can go on by changes. */
        public long nearVersion() {
            return version - RecentChanges.KEPT / 2;
        }
    }

    static ByteWriter write(Catalog catalog, long knownVersion) {
        int missing = catalog.countChangesAfter(knownVersion);
        if (missing > CHANGES_MAX) {
            ByteWriter out = new ByteWriter().u8(3).varint(catalog.version()).varint(knownVersion);
            return catalog.writeChangesAfter(knownVersion, CHANGES_MAX, out);
        }
        if (missing >= 0 || catalog.image().pieces() <= 2) {
            return writeEvenIfLarge(catalog, knownVersion);
        }
        return new ByteWriter()
                .u8(2)
                .varint(catalog.version())
                .zigzag(catalog.hasSkipped(knownVersion) ? knownVersion : -1);
    }

    static ByteWriter writeEvenIfLarge(Catalog catalog, long knownVersion) {
        return catalog.hasChangesAfter(knownVersion)
                ? catalog.writeChangesAfter(
                        knownVersion, Integer.MAX_VALUE, new ByteWriter().u8(1).varint(knownVersion))
                : catalog.writeTo(new ByteWriter().u8(0));
    }

    static Update read(ByteReader in) {
        int tag = in.u8();
        return switch (tag) {
            case 0 -> new Whole(Catalog.read(in));
            case 1 -> new Delta(in.varint(), in.list(Change::read));
            case 2 -> new Withheld(in.varint(), in.zigzag());
            case 3 -> new Partial(in.varint(), new Delta(in.varint(), in.list(Change::read)));
            default -> throw new MalformedException("unknown update " + tag);
        };
    }
}
