/** The loop, network and disk as interfaces: all that protocol code may know of the world. */
package io.idgraph.platform;
