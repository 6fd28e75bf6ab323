package io.idgraph.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.simulated.SimulatedStore;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Searches raw files for identifiers' values: plain, packed, and as an unkeyed hash. */
record ValueSearch(TestCluster cluster, List<String> identifiers) {
    /** The files that have any, as {@code node/file}. */
    List<String> onNodes() {
        return cluster.world.machines().stream()
                .flatMap(machine -> machine.drive().fileNames().stream()
                        .filter(name -> isIn(machine.drive().contentOf(name)))
                        .map(name -> machine.name() + "/" + name))
                .toList();
    }

    List<String> inArchive() {
        SimulatedStore store = cluster.world.store(LossFixture.ARCHIVE);
        return store.names().stream()
                .filter(name -> isIn(store.contentOf(name)))
                .toList();
    }

    private boolean isIn(byte[] file) {
        return identifiers.stream().flatMap(ValueSearch::formsOf).anyMatch(text(file)::contains);
    }

    private static Stream<String> formsOf(String identifier) {
        byte[] value = identifier.substring(identifier.indexOf(':') + 1).getBytes(UTF_8);
        String packed = text(Identifier.of(identifier).packed());
        byte[] hash = sha256(value);
        // Not every record keeps the type beside the value.
        return Stream.of(
                text(value),
                packed.substring(packed.length() / 4),
                text(hash),
                HexFormat.of().formatHex(hash));
    }

    private static byte[] sha256(byte[] value) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(value);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    private static String text(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }
}
