# Resource use over an hour

`bench/soak.py` on commit c48ab63, on a busy machine: six chunkservers of two shards, 2,048 permanent
chunks, 11,223 writers and 330 other volumes of up to 512 chunks. Each column is the peak of ten minutes,
for the largest process of its role.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Chunkserver descriptors | 106 | 106 | 108 | 105 | 104 | 107 |
| Chunkserver memory, MiB | 153 | 175 | 193 | 214 | 253 | **265** |
| Chunkserver disk, MiB | 444 | 529 | 415 | 409 | 413 | 413 |
| Controller descriptors | 32 | 30 | 30 | 31 | 29 | 34 |
| Controller memory, MiB | 32 | 32 | 31 | 31 | 31 | 31 |
| etcd memory, MiB | 89 | 103 | 108 | 109 | 107 | 107 |
| etcd disk, MiB | 129 | 130 | 130 | 130 | 130 | 130 |

## etcd

In an earlier run etcd's memory rose from 65 to 98 MiB in 18 minutes. etcd keeps its Raft entries in
memory until a snapshot, by default every 100,000 entries. This run has `snapshot-count: 1000`, and also
adds the short-lived writers, whose small entries displace large ones; the two were not separated.

## Chunkserver memory did not level off

It grew by about 2 MiB a minute, so that run failed. `Image::RemoveFile` left a deleted image's table pages in
the shard's page cache. That cache is bounded, at 64 MiB for each shard, but would take over an hour to fill here.
330 volumes of about 32 written chunks and 4 pages each, half of them on each chunkserver, come to about 80 MiB
of the 112. A unit test confirmed it, and 93f6119 evicts them.

| Chunkserver memory, MiB, on tmpfs | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| With that fix (b21dbb6) | 130 | 131 | 158 | 130 | 138 | 134 |
| After the allocator began to keep its pages, in huge pages (a47f227) | 292 | 292 | 292 | 292 | 292 | 292 |

Both runs pass. The second is the weaker evidence: resident memory now stays at its peak, so a slow leak could
hide in the pages that the allocator keeps.
