package io.idgraph.server.http;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** Gathers and unpacks a body, within its size limit and its memory lease. */
public final class RequestBody {
    private static final byte[] EMPTY = {};
    /** Covers a request's objects, so that requests without bodies are bounded too. */
    static final int OVERHEAD_BYTES = 2048;

    private static final long USUAL_GZIP_RATIO = 4;

    private final int limit;
    private final boolean gzipped;
    private final MemoryBudget.Lease lease;
    private int expectedLength;
    private byte[] bytes = EMPTY;
    private int length;

    RequestBody(Request request, Application.Admission admission, MemoryBudget.Lease lease) {
        this.limit = admission.maxBodyBytes();
        this.gzipped = isGzip(request.head().contentEncoding());
        this.lease = lease;
        long declared = request.declaredLength();
        checkSize(declared);
        expectedLength = declared > 0 ? (int) declared : limit;
    }

    /** A sender that has shown a key gets the memory for its whole body at once. Throws a 429 if there is none. */
    void allocate(long trustedLength) {
        resize((int) trustedLength);
    }

    /** What it will be once it is unpacked, about. */
    long expectedBytes(long declaredLength) {
        return gzipped ? Math.min(limit, USUAL_GZIP_RATIO * declaredLength) : declaredLength;
    }

    /** Only the first {@link #length} bytes count. */
    public byte[] array() {
        return bytes;
    }

    public int length() {
        return length;
    }

    /** Lets go of the bytes, in favour of what was made of them. Throws a 429 if that is larger and has no room. */
    public void replaceWith(long parsedBytes) {
        letGo();
        lease.growTowards(OVERHEAD_BYTES + parsedBytes);
        lease.set(OVERHEAD_BYTES + parsedBytes);
    }

    /** Makes room for this much in all, or throws a 429. */
    public void reserve(long heldBytes) {
        lease.growTo(heldBytes);
    }

    /** Makes room for an answer that may still be withheld. Throws a 429 if there is none. */
    public void reserveFor(Response answer) {
        try {
            lease.growTowards(answer.heldBytes());
        } catch (HttpError refusal) {
            answer.discard();
            throw refusal;
        }
    }

    /** Moves the memory to another account, once the body has told whose it is. Throws a 429 if that has no room. */
    public void chargeTo(String account, Rank rank) {
        lease.moveTo(account, rank);
    }

    /** Keeps so much of the memory counted until this work has ended, though the request is answered before. */
    public void keepCountedUntil(CompletableFuture<?> work, long heldBytes) {
        MemoryBudget.Lease apart = lease.splitOff(OVERHEAD_BYTES + heldBytes);
        var _ = work.whenComplete((_, _) -> apart.end());
    }

    void letGo() {
        bytes = EMPTY;
        length = 0;
    }

    /** If it throws, it has taken nothing. */
    void append(ByteBuf content, int more) {
        makeRoom(more);
        content.readBytes(bytes, length, more);
        length += more;
    }

    /** A bomb is inflated no further than the limit. */
    void unpack() {
        if (!gzipped) {
            return;
        }
        var packed = new ByteArrayInputStream(bytes, 0, length);
        int guess = (int) Math.min(limit, USUAL_GZIP_RATIO * length);
        expectedLength = limit;
        length = 0;
        bytes = EMPTY;
        resize(guess);
        // The JDK's stream takes a damaged later member for the end, which would drop its events in silence.
        try (InputStream in = GzipCompressorInputStream.builder()
                .setInputStream(packed)
                .setDecompressConcatenated(true)
                .get()) {
            for (int next = in.read(); next >= 0; next = in.read()) {
                makeRoom(1);
                bytes[length++] = (byte) next;
                length += in.readNBytes(bytes, length, bytes.length - length);
            }
        } catch (IOException e) {
            throw HttpError.malformed("the body is not whole, valid gzip");
        }
    }

    private void makeRoom(int more) {
        if (more > bytes.length - length) {
            checkSize((long) length + more);
            resize(grownCapacity(bytes.length, length + more, expectedLength));
        }
    }

    static int grownCapacity(int capacity, int needed, int expected) {
        return Math.max(needed, Math.min(expected, 2 * capacity));
    }

    private void resize(int capacity) {
        lease.growTo((long) OVERHEAD_BYTES + capacity);
        if (capacity > 0) {
            bytes = Arrays.copyOf(bytes, capacity);
        }
    }

    private void checkSize(long size) {
        if (size > limit) {
            throw HttpError.tooLarge("this call takes a body of at most " + limit + " bytes, unpacked");
        }
    }

    private static boolean isGzip(@Nullable String encoding) {
        if (encoding == null || encoding.isEmpty() || encoding.equalsIgnoreCase("identity")) {
            return false;
        }
        if (encoding.equalsIgnoreCase("gzip") || encoding.equalsIgnoreCase("x-gzip")) {
            return true;
        }
        throw new HttpError(415, "unsupported_encoding", "Content-Encoding must be gzip, or absent");
    }
}
