/** Commands that move many events or profiles in and out. */
package io.idgraph.cli.data;
