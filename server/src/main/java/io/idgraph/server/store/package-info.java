/** The real object stores: a shared directory, and S3. */
package io.idgraph.server.store;
