package io.idgraph.client;

/** Is told how a backup or a restore is going, on the thread that runs it. */
public interface Progress {
    Progress NONE = (done, total) -> {};

    /** A backup's total is a guess, which {@code done} may pass. If it has to begin again, so does {@code done}. */
    void reached(long doneBytes, long totalBytes);
}
