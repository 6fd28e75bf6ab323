package io.idgraph.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The file is made as docs/backups.md describes it. It is small enough to try every cut and every flipped bit. */
class BackupReaderFuzzTest {
    private final ByteBuffer file = ByteBuffer.allocate(512).order(ByteOrder.LITTLE_ENDIAN);
    private final byte[] sound;

    BackupReaderFuzzTest() {
        file.put("idgraph backup\n\1".getBytes(US_ASCII));
        addFrame(0, 1, new byte[49]);
        addFrame(1, 1, new byte[] {1, 2, 3});
        addFrame(2, 1, new byte[] {4, 5});
        addFrame(2, 2, new byte[0]);
        addFrame(3, 1, new byte[] {1, 0, 0, 0, 2, 0, 0, 0});
        sound = Arrays.copyOf(file.array(), file.position());
    }

    @Test
    void aSoundFileIsReadToItsEnd() throws IOException {
        assertThat(countFrames(sound)).isEqualTo(4);
    }

    @Test
    void everyOtherLengthIsRefused() {
        for (int length = 0; length < sound.length; length++) {
            assertRefused(Arrays.copyOf(sound, length));
        }
        assertRefused(Arrays.copyOf(sound, sound.length + 1));
    }

    @Test
    void everyFlippedBitIsRefused() {
        for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
            byte[] flipped = sound.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertRefused(flipped);
        }
    }

    private static void assertRefused(byte[] damaged) {
        assertThatIOException().isThrownBy(() -> countFrames(damaged)).withMessageContaining("backup");
    }

    private static int countFrames(byte[] bytes) throws IOException {
        int count = 0;
        for (var frames = new BackupReader(new ByteArrayInputStream(bytes)); frames.hasNext(); count++) {
            frames.next();
        }
        return count;
    }

    private void addFrame(int kind, int number, byte[] content) {
        int start = file.position();
        file.putInt(content.length).put((byte) kind).putLong(7).putInt(number).put(content);
        var checksum = new CRC32C();
        checksum.update(file.array(), start, file.position() - start);
        file.putInt((int) checksum.getValue());
    }
}
