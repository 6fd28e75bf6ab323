package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Works on a few packed identifiers that lie end to end in an array, which is never changed. */
public final class PackedList {
    private PackedList() {}

    /** Where the identifier in this place starts, or the list's length. */
    public static int startOf(byte[] list, long place) {
        int at = 0;
        for (long passed = 0; passed < place && at < list.length; passed++) {
            at += PackedIdentifier.length(list, at);
        }
        return at;
    }

    public static byte[] with(byte[] list, int at, byte[] array, int offset) {
        int length = PackedIdentifier.length(array, offset);
        byte[] longer = Arrays.copyOf(list, list.length + length);
        System.arraycopy(list, at, longer, at + length, list.length - at);
        System.arraycopy(array, offset, longer, at, length);
        return longer;
    }

    /** The very list, if it has the identifier in neither spelling. */
    public static byte[] without(byte[] list, byte[] array, int offset) {
        for (int at = 0; at < list.length; at += PackedIdentifier.length(list, at)) {
            if (PackedIdentifier.equal(list, at, array, offset)
                    || HashedEmails.areAddressAndHash(list, at, array, offset)) {
                int length = PackedIdentifier.length(list, at);
                byte[] shorter = Arrays.copyOf(list, list.length - length);
                System.arraycopy(list, at + length, shorter, at, shorter.length - at);
                return shorter;
            }
        }
        return list;
    }

    static List<Identifier> read(byte[] list, long first, long most) {
        List<Identifier> read = new ArrayList<>();
        for (int at = startOf(list, first);
                at < list.length && read.size() < most;
                at += PackedIdentifier.length(list, at)) {
            read.add(Identifier.at(list, at));
        }
        return read;
    }
}
