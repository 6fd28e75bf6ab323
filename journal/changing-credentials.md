# Changing credentials

## Problem

Each node accepted one admin key, one cluster secret and the authorities in `ca.crt`, all read at its start. A new secret on one node cut
it off, so a leaked one meant stopping the whole cluster.

## Options

1. **Keep them in the control group.** One command would do it all. But a node needs the secret and a certificate to reach that group, so a
   node that was away would be locked out, and the files would still be needed.
2. **Accept two, and restart each node.** The least code. It takes three rolling restarts, and at 1,000 nodes that is hours of elections
   and cold code. A client that does not retry sees failures each time.
3. **Accept two, and take up changed files.** Chosen. It also suits tools that renew certificates by writing files.

A signal or an HTTP call could start the reload in place of polling. Either is one more step on each node, and neither helps a tool that only
writes files. Polling has to cope with a directory that is half copied: so a change must stand for two polls, and the key must fit the
certificate, and the certificate an authority, before any of it is used.

## Details that mattered

- **Each step changes one file for each secret.** The first sketch had `admin.key.next` and `admin.key.previous`. A copy that is caught
  between those files accepts neither the old nor the new. A list of both that stays the same from `add` to `drop` has no such moment.
  Two lines in `admin.key` itself would have broken every `$(cat admin.key)`.
- **Open connections.** A reload alone would leave in a peer that got in with the leaked secret, and would hide a wrong file until the
  next restart. So every peer connection is retired as an idle one is, with a goodbye that loses no message, and closed by force after 5 seconds.
- **A node proves one secret and accepts several.** Proving all would save the middle step, but the admin key and the authority need three
  anyway.

`RotationTest` changes all three on three processes with TLS, one node at a time, under clients that never retry.
