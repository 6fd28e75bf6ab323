package io.idgraph.graph.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory outside the Java heap, by address. Nothing is checked here, so addresses never leave this package.
 *
 * <p>An {@code Arena} would zero each chunk at once, which makes it resident in small pages before huge ones can be
 * asked for. So chunks come from the C library.
 */
@SuppressWarnings("restricted")
final class Native {
    static final int HUGE_PAGE_BYTES = 2 << 20;
    static final int CACHE_LINE_BYTES = 64;

    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final MethodHandle ALIGNED_ALLOC =
            function("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MADVISE =
            function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(JAVA_LONG));

    private Native() {}

    /** Allocates whole cache lines, with any content. */
    static long allocate(long bytes) {
        boolean huge = bytes >= HUGE_PAGE_BYTES;
        long address = (long) call(ALIGNED_ALLOC, (long) (huge ? HUGE_PAGE_BYTES : CACHE_LINE_BYTES), bytes);
        if (address == 0) {
            throw new OutOfMemoryError("no memory for " + bytes + " more bytes of tables");
        }
        if (huge) {
            call(MADVISE, address, bytes, MADV_HUGEPAGE); // Only advice: a system without huge pages declines it.
        }
        return address;
    }

    /** Changes no byte, so another thread may be using them. Linux before 5.14 declines. */
    static void makeResident(long address, long bytes) {
        call(MADVISE, address, bytes, MADV_POPULATE_WRITE);
    }

    static void free(long address) {
        call(FREE, address);
    }

    static long getLong(long address) {
        return ALL.get(JAVA_LONG_UNALIGNED, address);
    }

    static void putLong(long address, long value) {
        ALL.set(JAVA_LONG_UNALIGNED, address, value);
    }

    static int getInt(long address) {
        return ALL.get(JAVA_INT_UNALIGNED, address);
    }

    static void putInt(long address, int value) {
        ALL.set(JAVA_INT_UNALIGNED, address, value);
    }

    static byte getByte(long address) {
        return ALL.get(JAVA_BYTE, address);
    }

    static void putShort(long address, short value) {
        ALL.set(JAVA_SHORT_UNALIGNED, address, value);
    }

    static void putByte(long address, byte value) {
        ALL.set(JAVA_BYTE, address, value);
    }

    static void read(long address, byte[] target, int offset, int length) {
        MemorySegment.copy(ALL, JAVA_BYTE, address, target, offset, length);
    }

    static void write(long address, byte[] source, int offset, int length) {
        MemorySegment.copy(source, offset, ALL, JAVA_BYTE, address, length);
    }

    static void copy(long from, long to, int length) {
        MemorySegment.copy(ALL, from, ALL, to, length);
    }

    static void zero(long address, int length) {
        ALL.asSlice(address, length).fill((byte) 0);
    }

    private static MethodHandle function(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call to the C library failed", e);
        }
    }
}
