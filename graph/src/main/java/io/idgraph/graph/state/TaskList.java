package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tasks of automatic repair, numbered from 0 in the order in which they came. */
public final class TaskList {
    private static final int BYTES_PER_INDEXED_SPLIT = 80;

    private final ArrayList<RepairTask> tasks = new ArrayList<>(0);
    private long done;
    private long earliest = Long.MAX_VALUE;
    private long bytes;
    /** Built only when a piece loses a member or is parted while its task waits. */
    private @Nullable Map<Identifier, Long> splits;

    TaskList() {}

    /** The number of the first task that waits. */
    public long done() {
        return done;
    }

    /** The number that the next task will get. */
    public long end() {
        return done + tasks.size();
    }

    /** The lowest position among those that wait, or {@link Long#MAX_VALUE}. */
    public long earliest() {
        return earliest;
    }

    public void add(RepairTask task) {
        tasks.add(task);
        earliest = Math.min(earliest, task.position());
        bytes += task.bytes();
        if (splits != null) {
            task.addSplitTo(splits);
        }
    }

    /** The lowest position among the splits that name one of this profile's members, or {@link Long#MAX_VALUE}. */
    public long earliestSplitOf(Profile profile) {
        Map<Identifier, Long> named = splits == null ? RepairTask.earliestSplits(tasks) : splits;
        splits = named;
        IdentifierList members = profile.members();
        IntStream candidates = named.size() < members.slots()
                ? named.keySet().stream().mapToInt(members::indexOf)
                : IntStream.range(0, members.slots());
        return candidates
                .filter(member -> member != IdentifierList.ABSENT && profile.has(member))
                .mapToLong(member -> named.getOrDefault(members.get(member).canonical(), Long.MAX_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** For members that have been removed. If one came back, its new pairs would be retried. */
    public void withdraw(Predicate<RepairTask> such) {
        for (int i = 0; i < tasks.size(); i++) {
            RepairTask task = tasks.get(i);
            if (such.test(task)) {
                tasks.set(i, new RepairTask(RepairTask.Cause.WITHDRAWN, null, task.position()));
                bytes += tasks.get(i).bytes() - task.bytes();
                splits = null;
            }
        }
    }

    /** Those with these numbers that still wait. */
    public List<RepairTask> between(long from, long to) {
        int first = Math.clamp(from - done, 0, tasks.size());
        return List.copyOf(tasks.subList(first, Math.clamp(to - done, first, tasks.size())));
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    long bytes() {
        return bytes + (splits == null ? 0 : (long) BYTES_PER_INDEXED_SPLIT * splits.size());
    }

    void dropBelow(long number) {
        if (number > done) {
            long from = Math.min(number, end());
            replaceAll(from, between(from, end()));
        }
    }

    /**
     * Those that stay get new numbers, which voids any search that is under way. An earlier split may be all that reaches
     * a piece of a later one, so while any task waits it stays too, and counts only from this position.
     */
    void dropBefore(long position) {
        boolean anyWaits = tasks.stream().anyMatch(task -> task.position() >= position);
        List<RepairTask> staying = new ArrayList<>();
        for (RepairTask task : tasks) {
            if (task.position() >= position) {
                staying.add(task);
            } else if (anyWaits && task.cause() == RepairTask.Cause.SPLIT) {
                staying.add(new RepairTask(RepairTask.Cause.SPLIT, task.member(), position));
            }
        }
        replaceAll(end(), staying);
    }

    void writeTo(ByteWriter out, long from, long to) {
        out.varint(done).list(between(from, to), RepairTask::writeTo);
    }

    void readMore(ByteReader in) {
        done = in.varint();
        in.list(RepairTask::read).forEach(this::add);
    }

    private void replaceAll(long firstNumber, List<RepairTask> staying) {
        tasks.clear();
        tasks.trimToSize();
        done = firstNumber;
        earliest = Long.MAX_VALUE;
        bytes = 0;
        splits = null;
        staying.forEach(this::add);
    }
}
