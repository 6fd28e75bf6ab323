package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenTimeTest {
    @Test
    void isTheShareOfTheTimeWantedSinceTheLastLook(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("stat");
        var stolen = new StolenTime(file);
        assertThat(stolen.share()).as("on another system").isZero();
        Files.writeString(file, "cpu  500 0 500 9000 0 0 0 0 0 0\ncpu0 1 2 3\n");
        assertThat(stolen.share()).isZero();

        Files.writeString(file, "cpu  700 0 600 9400 0 0 0 300 0 0\n");
        assertThat(stolen.share()).isEqualTo(0.5);

        Files.writeString(file, "cpu  710 0 600 10380 0 0 0 310 0 0\n");
        assertThat(stolen.share()).as("nearly idle").isEqualTo(0.05);
    }
}
