package io.idgraph.connectors.file;

/** The rows of a file that has columns. */
interface HeadedRows extends Rows {
    Header header();
}
