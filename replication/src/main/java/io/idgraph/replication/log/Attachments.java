package io.idgraph.replication.log;

import io.idgraph.replication.Attachment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A node's {@link Attachment}s. Each is deleted when the last machine, checkpoint or reader that holds it lets go. */
public final class Attachments {
    private static final String PREFIX = "attached-";

    private final BackgroundIo io;
    private final NodeStore store;
    private final Map<String, Integer> holders = new HashMap<>();
    private final Map<Integer, List<Attachment>> ofCheckpoint = new HashMap<>();

    /** Adds frames of chunks, and then the summary. It runs off the loop. */
    public interface Content {
        /** Returns the summary's offset. */
        long writeTo(FrameBuffer file);
    }

    /** Reads some open attachments, off the loop. */
    public interface Reading<T> {
        T from(List<FrameFile> files) throws IOException;
    }

    Attachments(BackgroundIo io, NodeStore store) {
        this.io = io;
        this.store = store;
    }

    /** Calls back later, with a synced file that the caller holds. */
    public void write(String label, Content content, Consumer<Attachment> then, Consumer<IOException> otherwise) {
        long salt = io.loop().random().nextLong();
        String name = PREFIX + label + "-" + HexFormat.of().toHexDigits(salt);
        IoSteps.start(() -> {
                    if (!store.canWrite()) {
                        throw new IOException("the last free space is kept for the log");
                    }
                    var file = new FrameBuffer(salt);
                    return io.disk()
                            .offLoop(() -> content.writeTo(file))
                            .thenCompose(offset -> IoSteps.start(
                                            () -> io.disk().writeWhole(name, file.bytes.array(), file.bytes.size()))
                                    .thenApply(_ -> new Attachment(name, salt, offset)));
                })
                .whenComplete((written, failure) -> io.loop().execute(() -> {
                    if (failure == null) {
                        hold(List.of(written));
                        then.accept(written);
                    } else {
                        store.discard(name);
                        otherwise.accept(new IOException(IoSteps.describe(failure)));
                    }
                }));
    }

    /** Calls back later. Damage is a {@link CorruptFileException}. */
    public <T> void read(
            List<Attachment> attachments, Reading<T> reading, Consumer<T> then, Consumer<IOException> otherwise) {
        List<FrameFile> files = new ArrayList<>();
        try {
            for (Attachment attachment : attachments) {
                files.add(new FrameFile(io.disk().open(attachment.name()), attachment.salt()));
            }
        } catch (IOException e) {
            files.forEach(FrameFile::close);
            io.loop().execute(() -> otherwise.accept(e));
            return;
        }
        io.run(
                () -> reading.from(files),
                result -> {
                    files.forEach(FrameFile::close);
                    then.accept(result);
                },
                failure -> {
                    files.forEach(FrameFile::close);
                    otherwise.accept(failure);
                });
    }

    public void hold(List<Attachment> attachments) {
        attachments.forEach(attachment -> holders.merge(attachment.name(), 1, Integer::sum));
    }

    public void release(List<Attachment> attachments) {
        for (Attachment attachment : attachments) {
            if (holders.computeIfPresent(attachment.name(), (_, count) -> count == 1 ? null : count - 1) == null) {
                store.discard(attachment.name());
            }
        }
    }

    /** For a checkpoint that a restart may or may not find in place of the last. */
    public void holdAlsoForCheckpoint(int group, List<Attachment> attachments) {
        hold(attachments);
        ofCheckpoint.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(attachments);
    }

    /** For a checkpoint that has durably replaced all before it. */
    public void holdOnlyForCheckpoint(int group, List<Attachment> attachments) {
        hold(attachments);
        release(Objects.requireNonNullElse(ofCheckpoint.put(group, new ArrayList<>(attachments)), List.of()));
    }

    /** After a restart, those that no checkpoint names. Replaying the log makes their content again. */
    void discardUnheld(List<String> names) {
        names.stream()
                .filter(name -> name.startsWith(PREFIX) && !holders.containsKey(name))
                .forEach(store::discard);
    }
}
