# `hotspots` misses a large profile

- **Found by** the developers, who listed it among the limits.
- **It showed** as an empty list after a hundred larger profiles had split, though one of three identifiers remained.
- **Cause:** the home keeps 64 entries, and a profile that was pushed off comes back only when it changes.
- **Open, with no fix tried:** refilling the list takes a scan of every slice.
- **Test:** `HotspotsTest`, expected to fail.
