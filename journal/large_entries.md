# Applying an entry with many index changes

A commit may change 600,000 index entries, and must become visible in one step. Staging, recording and applying them one by one took 0.35 to 2.2 s of a loop whose election timeout is 0.2 s.

| Option | Verdict |
|---|---|
| Refuse a transaction above some number of entries | It lowers a stated limit, and does not help a transaction that is already prepared. |
| Log one merged run | Index scans find the entries of an updated document directly before it in the log, and a removal does not state the size of its document key. It would also need a new cluster version. |
| Log one run per document | A memtable has 16 levels of runs, and puts the entries of further ones one by one. |
| Apply the entry over several turns | Every reader would need a way to ignore half an entry. |
| **Merge in memory** | Chosen. |

The fragments of a large entry are encoded and decoded in the background. `merge_index_entries` then replaces 8,192 or more index mutations by one run per index, on the primary after the encoding and on a follower after the decoding.
The log and the resulting state are the same as before, so releases can be mixed. A run of 32,768 entries or more may exceed the memtable's 16 levels. No node then delayed a request by more than 50 ms during that commit.

A statement of a transaction gives its write set the same runs. Replacing an array of 410,000 elements had stalled the primary for 0.2 to 0.7 s, and now does for 0.06 s. A transaction that holds most of the locks ends by
copying the others to a new table, and the old one is freed in the background.

The version history had one version per index entry, each of about 200 bytes. It now has one per document, with the document's entries packed in one buffer, which is the write's own run if it has one.
Moving the horizon past a write that exceeds the history's memory was the cheaper fix, but that memory is an eighth of the cache and so usually larger than the write.
