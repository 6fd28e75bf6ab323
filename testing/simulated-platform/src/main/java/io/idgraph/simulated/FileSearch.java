package io.idgraph.simulated;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Searches raw files for identifiers' values: plain, packed, and as an unkeyed hash. */
public final class FileSearch {
    private final List<String> forms;

    public FileSearch(List<String> identifiers, Function<String, byte[]> packing) {
        forms = identifiers.stream()
                .flatMap(identifier -> formsOf(identifier, text(packing.apply(identifier))))
                .toList();
    }

    /** The files that have any, as {@code machine/file}. */
    public List<String> on(List<Machine> machines) {
        return machines.stream()
                .flatMap(machine -> machine.drive().fileNames().stream()
                        .filter(name -> isIn(machine.drive().contentOf(name)))
                        .map(name -> machine.name() + "/" + name))
                .toList();
    }

    public List<String> in(SimulatedStore store) {
        return store.names().stream()
                .filter(name -> isIn(store.contentOf(name)))
                .toList();
    }

    private boolean isIn(byte[] file) {
        return forms.stream().anyMatch(text(file)::contains);
    }

    private static Stream<String> formsOf(String identifier, String packed) {
        byte[] value = identifier.substring(identifier.indexOf(':') + 1).getBytes(UTF_8);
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
