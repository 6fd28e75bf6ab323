package io.idgraph.backup.archive;

import io.idgraph.graph.state.Tombstones;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One tenant's {@link Tombstones} in one cluster's folder, which a restore applies whatever position it goes to. Each object has
 * pages of them, end to end. They name identifiers only by fingerprints, and stay for ever.
 */
public record ArchivedBars(Archive archive, long cluster, long lineage) {
    public static final int FULL_BYTES = 1 << 20;

    private static final int FORMAT = 1;
    private static final int SMALL_OBJECTS_MAX = 32;
    private static final int LISTINGS_MAX = 5;
    private static final Pattern NAME =
            Pattern.compile("[0-9a-f]{16}-(?:part|small|whole)-([0-9a-f]{16})(?:-([0-9a-f]{16})-(\\d{1,9}))?");

    /** Its kinds sort in this order, after its position. */
    public enum Kind {
        /** More follows for the same position. */
        PART,
        SMALL,
        /** Too large to be joined with others. */
        WHOLE
    }

    /**
     * An object's name within the folder.
     *
     * @param copy the same for the objects that were written together
     * @param isChained whether it has the two fields that follow, as from the second cluster level. Otherwise they are 0
     * @param after the copy has all changes past this position, up to its own
     * @param index how many objects of the copy came before it
     */
    public record Name(String text, String copy, boolean isChained, long after, int index) {
        public static Name unchained(long position, Kind kind, long nonce) {
            return parse(ArchivePaths.number(position) + "-" + kind.name().toLowerCase(Locale.ROOT) + "-"
                            + ArchivePaths.number(nonce))
                    .orElseThrow();
        }

        public Name chained(long after, int index) {
            return parse(text + "-" + ArchivePaths.number(after) + "-" + index).orElseThrow();
        }

        static Optional<Name> parse(String text) {
            return Optional.of(NAME.matcher(text))
                    .filter(Matcher::matches)
                    .map(parts -> parts.group(2) == null
                            ? new Name(text, parts.group(1), false, 0, 0)
                            : new Name(
                                    text,
                                    parts.group(1),
                                    true,
                                    HexFormat.fromHexDigitsToLong(parts.group(2)),
                                    Integer.parseInt(parts.group(3))));
        }

        public long position() {
            return HexFormat.fromHexDigitsToLong(text, 0, 16);
        }

        public boolean is(Kind kind) {
            return text.contains(kind.name().toLowerCase(Locale.ROOT));
        }
    }

    /** Oldest first. */
    public CompletableFuture<List<Name>> list() {
        return archive.list(folder())
                .thenApply(children -> children.stream()
                        .flatMap(child -> Name.parse(child).stream())
                        .toList());
    }

    /** That of the newest object, or 0. */
    public CompletableFuture<Long> lastPosition() {
        return list().thenApply(names -> names.isEmpty() ? 0 : names.getLast().position());
    }

    /** The position up to which no change is missing, or 0. */
    public CompletableFuture<Long> completeThrough() {
        return chain().thenApply(BarsChain::completeThrough);
    }

    /** By the names alone. */
    public CompletableFuture<BarsChain> chain() {
        return list().thenApply(names -> new BarsChain(names, Map.of()));
    }

    public CompletableFuture<Void> add(Name name, ByteWriter pages) {
        return archive.put(folder() + name.text, new ByteWriter().u8(FORMAT).raw(pages.array(), 0, pages.size()));
    }

    public CompletableFuture<Void> delete(Collection<Name> names) {
        return Sweep.over(names, name -> archive.delete(folder() + name.text));
    }

    /** Hands over, oldest first and one at a time, the pages from after a position. Some may come twice. It fails if any is lost. */
    public CompletableFuture<Void> forEach(long after, Function<Tombstones, CompletableFuture<?>> taker) {
        return forEachLeft(after, taker)
                .thenAccept(chain -> chain.flawsAfter(after).stream()
                        .findFirst()
                        .ifPresent(flaw -> {
                            throw new ServiceException(Failure.CONFLICT, flaw);
                        }));
    }

    /** The same for those that can be read. */
    public CompletableFuture<BarsChain> forEachLeft(long after, Function<Tombstones, CompletableFuture<?>> taker) {
        return list().thenCompose(names -> read(names, after, taker, LISTINGS_MAX));
    }

    /** Why {@link #forEach} would fail. */
    public CompletableFuture<List<String>> flawsAfter(long position) {
        return forEachLeft(position, _ -> CompletableFuture.completedFuture(null))
                .thenApply(chain -> chain.flawsAfter(position));
    }

    /** Why changes after a position are missing at the end, which no chain shows. Only the folder's extent knows of those. */
    public CompletableFuture<Optional<String>> lostEndAfter(long position) {
        CompletableFuture<ArchivedExtent.Ends> ends = new ArchivedExtent(archive, cluster).fetch();
        return Archive.flawIn(ends).thenCompose(flaw -> {
            long recorded = flaw.isEmpty() ? ends.join().removals().getOrDefault(lineage, 0L) : 0;
            return chain().thenApply(chain -> Optional.of("the archive lacks its removals up to position " + recorded)
                    .filter(_ -> recorded > Math.max(position, chain.furthest())));
        });
    }

    /** Joins the small objects at the end, if they are many. It deletes only what it has copied, so two writers lose nothing. */
    public CompletableFuture<Void> joinSmall(List<Name> names, RandomGenerator random) {
        List<Name> small = names.reversed().stream()
                .takeWhile(
                        name -> name.is(Kind.SMALL) && name.index == 0 && name.isChained == names.getLast().isChained)
                .toList()
                .reversed();
        long after = small.stream().mapToLong(Name::after).min().orElse(0);
        if (small.size() < SMALL_OBJECTS_MAX
                || !new BarsChain(small, Map.of()).flawsAfter(after).isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        var joined = new ByteWriter();
        return Sweep.over(
                        small,
                        1,
                        name -> get(name).thenAccept(in -> joined.raw(in.array(), in.position(), in.remaining())))
                .thenApply(_ -> Name.unchained(small.getLast().position(), kindOf(joined), random.nextLong()))
                .thenCompose(name -> add(small.getLast().isChained ? name.chained(after, 0) : name, joined))
                .thenCompose(_ -> delete(small));
    }

    /** For the last object of a position. */
    public static Kind kindOf(ByteWriter pages) {
        return pages.size() < FULL_BYTES / 8 ? Kind.SMALL : Kind.WHOLE;
    }

    private CompletableFuture<BarsChain> read(
            List<Name> names, long after, Function<Tombstones, CompletableFuture<?>> taker, int listingsLeft) {
        var chain = new BarsChain(names, new LinkedHashMap<>());
        return Sweep.over(names.stream().filter(name -> name.position() > after).toList(), 1, name -> {
                    CompletableFuture<List<ByteReader>> pages = get(name).thenApply(ArchivedBars::pagesIn);
                    return Archive.flawIn(pages).thenCompose(flaw -> {
                        flaw.ifPresent(why -> chain.unreadable().put(name, why));
                        return Sweep.over(
                                flaw.isEmpty() ? pages.join() : List.of(),
                                1,
                                page -> taker.apply(Tombstones.read(page).withExpiryFrom(page)));
                    });
                })
                // A running cluster may have joined some since the listing.
                .thenCompose(_ -> listingsLeft == 1
                                || (chain.unreadable().isEmpty()
                                        && chain.flawsAfter(after).isEmpty())
                        ? CompletableFuture.completedFuture(names)
                        : list())
                .thenCompose(now -> now.equals(names)
                        ? CompletableFuture.completedFuture(chain)
                        : read(now, after, taker, listingsLeft - 1));
    }

    public static void writePage(Tombstones bars, ByteWriter pages) {
        pages.nested(new ByteWriter().add(bars::writeTo).add(bars::writeExpiry).reader());
    }

    private static List<ByteReader> pagesIn(ByteReader in) {
        List<ByteReader> pages = new ArrayList<>();
        while (in.hasMore()) {
            pages.add(in.nested());
        }
        return pages;
    }

    private CompletableFuture<ByteReader> get(Name name) {
        return archive.get(folder() + name.text).thenApply(in -> {
            in.requireVersion("the archive's removals", FORMAT);
            return in;
        });
    }

    private String folder() {
        return ArchivePaths.removals(cluster, lineage);
    }
}
