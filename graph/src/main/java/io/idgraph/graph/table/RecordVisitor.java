package io.idgraph.graph.table;

/** Takes a record, whose bytes are valid only during the call. It must not use the record's table. */
public interface RecordVisitor {
    void visit(long key, byte[] source, int offset, int length);
}
