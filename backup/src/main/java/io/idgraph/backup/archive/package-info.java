/** The archive's objects: their names, their checksums, and the calls that store and fetch them. */
package io.idgraph.backup.archive;
