package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.CatalogImage;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends a large catalog to a node's copy, a piece at a time. */
final class CatalogPieces {
    private static final int TRIES_PER_PIECE = 5;
    private static final long OFFERED_MILLIS = 300_000;
    private static final int OFFERS_MAX = 8;

    private final Loop loop;
    private final CatalogCopy copy;

    /** By a random number, since two images of one version may be cut differently. */
    private final SequencedMap<Long, CatalogImage> offers = new LinkedHashMap<>();

    private boolean isFetching;

    /** Where to fetch from, if the catalog there has reached this version. */
    record Source(ControlRequest ask, long versionMin, Function<ByteWriter, CompletableFuture<ByteReader>> call) {}

    CatalogPieces(Loop loop, CatalogCopy copy) {
        this.loop = loop;
        this.copy = copy;
    }

    /** From the first source that works. Does nothing while another fetch is under way. */
    void fetch(Supplier<List<Source>> sources) {
        if (!isFetching) {
            isFetching = true;
            CompletableFuture<Void> fetched = CompletableFuture.failedFuture(ServiceException.tryOtherNode());
            for (Source source : sources.get()) {
                fetched = fetched.exceptionallyCompose(_ -> ask(source, 0, 0, 1)
                        .thenCompose(in -> new Fetch(source, in.i64(), in.smallVarint(), Catalog.read(in)).from(1)));
            }
            Futures.whenDone(fetched, (_, _) -> isFetching = false);
        }
    }

    ByteWriter answer(Catalog catalog, long versionMin, ByteReader in) {
        long offer = in.i64();
        int piece = in.smallVarint();
        if (piece == 0) {
            offer = offerReaching(catalog, versionMin);
        }
        CatalogImage image = offers.get(offer);
        if (image == null || piece >= image.pieces()) {
            throw ServiceException.tryOtherNode();
        }
        return image.writePiece(
                piece, piece == 0 ? new ByteWriter().i64(offer).varint(image.pieces()) : new ByteWriter());
    }

    private long offerReaching(Catalog catalog, long versionMin) {
        if (catalog.version() < versionMin) {
            throw ServiceException.tryOtherNode();
        }
        var last = offers.lastEntry();
        if (last != null
                && last.getValue().version() >= versionMin
                && catalog.hasChangesAfter(last.getValue().version())) {
            return last.getKey();
        }
        long offer = loop.random().nextLong();
        offers.put(offer, catalog.image());
        loop.schedule(OFFERED_MILLIS, () -> offers.remove(offer));
        if (offers.size() > OFFERS_MAX) {
            offers.pollFirstEntry();
        }
        return offer;
    }

    private CompletableFuture<ByteReader> ask(Source source, long offer, int piece, int tries) {
        ByteWriter request =
                source.ask().request(source.versionMin()).i64(offer).varint(piece);
        CompletableFuture<ByteReader> reply = source.call().apply(request);
        return tries == 1 ? reply : reply.exceptionallyCompose(_ -> ask(source, offer, piece, tries - 1));
    }

    private final class Fetch {
        private final Source source;
        private final long offer;
        private final int pieces;
        private final Catalog arrived;

        Fetch(Source source, long offer, int pieces, Catalog arrived) {
            this.source = source;
            this.offer = offer;
            this.pieces = pieces;
            this.arrived = arrived;
        }

        CompletableFuture<Void> from(int piece) {
            if (piece >= pieces) {
                copy.take(new Update.Whole(arrived));
            }
            if (piece >= pieces || copy.catalog().version() >= arrived.version()) {
                return CompletableFuture.completedFuture(null);
            }
            return ask(source, offer, piece, TRIES_PER_PIECE).thenCompose(in -> {
                arrived.readPiece(in);
                return from(piece + 1);
            });
        }
    }
}
