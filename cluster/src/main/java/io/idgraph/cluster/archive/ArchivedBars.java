package io.idgraph.cluster.archive;

import io.idgraph.graph.state.Bars;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * One tenant's {@link Bars} in one cluster's folder, which a restore applies whatever position it goes to. Each object has
 * pages of them, end to end. They name identifiers only by fingerprints, and stay for ever.
 */
public record ArchivedBars(Archive archive, long cluster, long lineage) {
    public static final int FULL_BYTES = 1 << 20;

    private static final int FORMAT = 1;
    private static final int SMALL_OBJECTS_MAX = 32;
    private static final int LISTINGS_MAX = 5;
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}-(part|small|whole)-[0-9a-f]{16}");

    /** Its kinds sort in this order, after its position. */
    public enum Kind {
        /** More follows for the same position. */
        PART,
        SMALL,
        /** Too large to be joined with others. */
        WHOLE
    }

    /** An object's name within the folder. */
    public record Name(String text) {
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
                        .filter(NAME.asMatchPredicate())
                        .map(Name::new)
                        .toList());
    }

    /** That of the newest object, or 0. */
    public CompletableFuture<Long> lastPosition() {
        return list().thenApply(names -> names.isEmpty() ? 0 : names.getLast().position());
    }

    /** The position up to which no change is missing, or 0. */
    public CompletableFuture<Long> completeThrough() {
        return list().thenApply(names -> names.stream()
                .filter(name -> !name.is(Kind.PART))
                .mapToLong(Name::position)
                .max()
                .orElse(0));
    }

    public CompletableFuture<Void> add(long position, Kind kind, ByteWriter pages, RandomGenerator random) {
        String name = ArchivePaths.number(position) + "-" + kind.name().toLowerCase(Locale.ROOT) + "-"
                + ArchivePaths.number(random.nextLong());
        return archive.put(folder() + name, new ByteWriter().u8(FORMAT).raw(pages.array(), 0, pages.size()));
    }

    /** Hands over, oldest first and one at a time, the pages from after a position. Some may come twice. */
    public CompletableFuture<Void> forEach(long after, Function<Bars, CompletableFuture<?>> taker) {
        return forEach(after, taker, LISTINGS_MAX);
    }

    /** Joins the small objects at the end, if they are many. It deletes only what it has copied, so two writers lose nothing. */
    public CompletableFuture<Void> joinSmall(RandomGenerator random) {
        return list().thenCompose(names -> {
            List<Name> small = names.reversed().stream()
                    .takeWhile(name -> name.is(Kind.SMALL))
                    .toList()
                    .reversed();
            if (small.size() < SMALL_OBJECTS_MAX) {
                return CompletableFuture.completedFuture(null);
            }
            var joined = new ByteWriter();
            return Sweep.over(
                            small,
                            1,
                            name -> get(name).thenAccept(in -> joined.raw(in.array(), in.position(), in.remaining())))
                    .thenCompose(_ -> add(small.getLast().position(), kindOf(joined), joined, random))
                    .thenCompose(_ -> Sweep.over(small, name -> archive.delete(folder() + name.text)));
        });
    }

    /** For the last object of a position. */
    public static Kind kindOf(ByteWriter pages) {
        return pages.size() < FULL_BYTES / 8 ? Kind.SMALL : Kind.WHOLE;
    }

    private CompletableFuture<Void> forEach(long after, Function<Bars, CompletableFuture<?>> taker, int listingsLeft) {
        return list().thenCompose(names -> Sweep.over(
                        names.stream().filter(name -> name.position() > after).toList(),
                        1,
                        name -> get(name)
                                .thenCompose(in -> Sweep.over(pagesIn(in), 1, page -> taker.apply(Bars.read(page))))))
                // A running cluster may have joined some since the listing.
                .exceptionallyCompose(
                        thrown -> ServiceException.of(thrown).failure() == Failure.NOT_FOUND && listingsLeft > 1
                                ? forEach(after, taker, listingsLeft - 1)
                                : CompletableFuture.failedFuture(thrown));
    }

    public static void writePage(Bars bars, ByteWriter pages) {
        pages.nested(new ByteWriter().add(bars::writeTo).reader());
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
