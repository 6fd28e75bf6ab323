/** What a slice does for a tenant's home and readers: answers their questions, and commits write sets. */
package io.idgraph.cluster.slice;
