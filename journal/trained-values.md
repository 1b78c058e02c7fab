# Which values a job trains, and making every cost follow them

**Problem.** Under the noise of epsilon 8, a thirty-second of a block's values teaches as much as all of them. The old format had 16 stripes,
interleaved row by row in the upload, and its sums, master and patch always had the block's size.

## The stripes

| Option | Outcome |
|---|---|
| Run j of 64 values in stripe j mod 64, as in the prototype | On SmolLM2's 576 columns it reaches every column. On 4,096 columns a stripe is the same 64 columns of every row, so the quality measured on the small model would not carry over |
| A prime number of stripes | No aliasing, but the leading stripes are neighbours: 8 of them are 512 consecutive values in one row of five |
| Whole rows | Makes the gradient cheaper, but leaves 31 of 32 outputs untouched. Not measured |
| All norm weights in stripe 0 | The prototypes showed no gain beyond their noise (60% and 60%; 56% and 57%), and the index map would depend on the tensors |
| **Run j in stripe (159 j + j // 256) mod 256** | The multiplier spreads leading stripes within a group of 256 runs, and the second term moves them from group to group. A test checks four widths |

## Two orders

An upload goes stripe by stripe, so a slow client's update is a prefix of the words, and a fold is one flat addition: the kernel lost its
stripe loop, and the key holders' mask sum is the keystream itself. The master and the patch follow the block's order, so a
commit and a client's patch still stream by range. The one permutation between them is by runs, on the client and on the leader.

## What still has the block's size

A revision is named by the SHA-256 of the whole block, which every client, export and earlier release verifies. So the leader reads version 0's block,
verifies it, writes the trained values into it and hashes it again. A hash tree would remove both passes, at the price of a new manifest format and of
exports that `sha256sum` cannot check. It was not built, since the two passes take well under 1% of a real round.

A snapshot is now a patch from version 0, because a whole block would be 60 times the size of the patches that it saves. Values that are not trained are never rounded to
the grid, so a job that continues another finds only some stripes on it, and decides on the dither from stripe 0.

## Defaults that a first rule got wrong

The first rule kept the server rate at 4 and let the share grow as the noise fell. That gave 18.6 MB uploads for a job of 20 rounds and 62 MB for 20,000
clients a round, which is 1.6 TB a round. With noise the automatic share now stops at 1/32, and the rate grows instead. `upload_bits` buys more.

Fixed stripes would also have left three quarters of a tiny model untrained for good, where dealt stripes reached all of it. The automatic share therefore
covers at least 16,384 values.
