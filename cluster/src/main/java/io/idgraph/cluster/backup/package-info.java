/** A tenant as a file: its format, and how it is written and restored. */
package io.idgraph.cluster.backup;
