/** The commands that a checkout has, and the release archive does not. */
package io.idgraph.checks.commands;
