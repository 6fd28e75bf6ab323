package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import java.io.IOException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Such as {@code audit-changes-2027-01-10-0.jsonl}. It is only ever appended to, so that a log shipper can follow it. */
record AuditFile(AuditEntry.Kind kind, long day, int part) implements Comparable<AuditFile> {
    private static final int SECTOR_BYTES = 4 << 10;
    private static final Pattern NAME =
            Pattern.compile("audit-(changes|reads|forbidden)-([0-9]{4}-[0-9]{2}-[0-9]{2})-(0|[1-9][0-9]{0,8})\\.jsonl");
    private static final Comparator<AuditFile> ORDER = Comparator.comparing(AuditFile::kind)
            .thenComparingLong(AuditFile::day)
            .thenComparingInt(AuditFile::part);

    static @Nullable AuditFile named(String name) {
        Matcher parts = NAME.matcher(name);
        try {
            return parts.matches()
                    ? new AuditFile(
                            AuditEntry.Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
                            LocalDate.parse(parts.group(2)).toEpochDay(),
                            Integer.parseInt(parts.group(3)))
                    : null;
        } catch (DateTimeParseException notOurs) {
            return null;
        }
    }

    String name() {
        return "audit-" + kind.name().toLowerCase(Locale.ROOT) + "-" + LocalDate.ofEpochDay(day) + "-" + part
                + ".jsonl";
    }

    /** Off the loop, like the next. An unreadable sector costs only its own lines, and the listener hears its offset. */
    byte[] read(Disk disk, IntConsumer ifUnreadable) throws IOException {
        DiskFile file = disk.open(name());
        try {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            for (int from = 0; from < bytes.length; from += SECTOR_BYTES) {
                int to = Math.min(from + SECTOR_BYTES, bytes.length);
                try {
                    file.read(from, bytes, from, to - from);
                } catch (IOException unreadable) {
                    Arrays.fill(bytes, from, to, (byte) '\n');
                    ifUnreadable.accept(from);
                }
            }
            return bytes;
        } finally {
            file.close();
        }
    }

    long size(Disk disk) throws IOException {
        DiskFile file = disk.open(name());
        try {
            return file.size();
        } finally {
            file.close();
        }
    }

    @Override
    public int compareTo(AuditFile other) {
        return ORDER.compare(this, other);
    }
}
