package io.idgraph.simulated;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Damages sound input, for fuzzing the code that reads it. */
public final class Mutator {
    /** Times the number of inputs in each fuzz test, as in {@code -Dfuzz=100}. */
    public static final int EFFORT = Integer.getInteger("fuzz", 1);

    private static final byte[] EDGES = {0, 1, 2, 0x3F, 0x40, 0x7F, -128, -1};
    private static final byte[][] LARGE_VARINTS = {
        {-1, -1, 0x7F},
        {-1, -1, -1, -1, 7},
        {-1, -1, -1, -1, -1, -1, -1, -1, 0x7F},
        {-1, -1, -1, -1, -1, -1, -1, -1, -1, 1}
    };

    private final RandomGenerator random;

    public Mutator(RandomGenerator random) {
        this.random = random;
    }

    /** A copy with one to three changes, which may alter its length. */
    public byte[] mutate(byte[] sound) {
        byte[] bytes = sound.clone();
        for (int left = random.nextInt(1, 4); left > 0 && bytes.length > 0; left--) {
            int at = random.nextInt(bytes.length);
            switch (random.nextInt(10)) {
                case 0 -> bytes = Arrays.copyOf(bytes, at);
                case 1 -> bytes = replace(bytes, at, new byte[0]);
                case 2 -> bytes = replace(bytes, at, LARGE_VARINTS[random.nextInt(LARGE_VARINTS.length)]);
                case 3 -> bytes = replace(bytes, at, pieceOf(bytes));
                default -> changeOneByte(bytes, 0);
            }
        }
        return bytes;
    }

    /** In place, and at or after the offset. */
    public void changeOneByte(byte[] bytes, int from) {
        int at = random.nextInt(from, bytes.length);
        bytes[at] = switch (random.nextInt(3)) {
            case 0 -> EDGES[random.nextInt(EDGES.length)];
            case 1 -> (byte) (bytes[at] ^ (1 << random.nextInt(Byte.SIZE)));
            default -> (byte) random.nextInt();
        };
    }

    private byte[] pieceOf(byte[] bytes) {
        int start = random.nextInt(bytes.length);
        return Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + random.nextInt(1, 32)));
    }

    private static byte[] replace(byte[] bytes, int at, byte[] replacement) {
        var out = new ByteArrayOutputStream();
        out.write(bytes, 0, at);
        out.writeBytes(replacement);
        out.write(bytes, at + 1, bytes.length - at - 1);
        return out.toByteArray();
    }
}
