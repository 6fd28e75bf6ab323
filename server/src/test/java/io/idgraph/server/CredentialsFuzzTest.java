package io.idgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.Rotation;
import io.idgraph.simulated.Mutator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running node reads these files whenever they change. Any exception but the two expected would end its watch. */
@Tag("long")
class CredentialsFuzzTest {
    private static final int MUTANTS_PER_FILE = 15 * Mutator.EFFORT;

    @TempDir
    Path directory;

    @Test
    void aDamagedFileIsTakenOrRefusedInWords() throws IOException {
        ClusterCredentials.create(directory).issueCertificate(List.of("localhost"));
        Rotation.ofAdminKey(directory).add();
        var mutator = new Mutator(new SplittableRandom(1));
        int refused = 0;
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.sorted().toList()) {
                byte[] sound = Files.readAllBytes(file);
                for (int i = 0; i < MUTANTS_PER_FILE; i++) {
                    Files.write(file, mutator.mutate(sound));
                    refused += isUsable() ? 0 : 1;
                }
                Files.write(file, sound);
            }
        }
        assertThat(refused).isGreaterThan(MUTANTS_PER_FILE);
        assertThat(isUsable()).isTrue();
    }

    private boolean isUsable() {
        try {
            ClusterCredentials credentials = ClusterCredentials.load(directory);
            credentials.requireUsableCertificate();
            return credentials.httpsContext().isServer();
        } catch (IOException | IllegalArgumentException flaw) {
            assertThat(flaw).message().isNotBlank();
            return false;
        }
    }
}
