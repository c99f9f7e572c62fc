# How a closed job's draws are sent and stored

A `Reports` has five columns of bytes: its rows, their uris, and its draws' rows, scores and text. A job may have 2,000,000 draws, so they must
travel in slices.

**On the wire, a piece is a range of bytes of those columns,** taken one after another. The other choice was pieces of whole draws. Finding the
text of such a piece needs the sizes of all earlier rows, and a holder keeps nothing between requests. Only a `Joiner` reads a piece.

**In the archive, a slice is whole draws,** since it is written in one pass. Its rows are turned into columns of four bytes before they are compressed.

**The digest** is that of the rows, then the other columns, then their lengths. With no other column it is what it always was, so stored results
still match their reports. Runners are covered through their keys.

For 2,000,000 draws with short uris and scores of 0 or 1, on a busy core:

| | |
|---|---|
| In memory | 80 bytes a draw |
| In the archive | 22 bytes a draw, in 155 slices |
| Packing, unpacking and the digest | 0.21, 0.21 and 0.10 s |
| The longest step in joining its pieces | 12 ms |
