/** The options by which a command reaches a cluster and names a tenant. */
package io.idgraph.cli.remote;
