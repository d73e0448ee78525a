# K884: a suspended device queue blocks its disk's thread

**Found by** an audit of the manual (model-run). **Open, without a test:** it needs a device-mapper device or an old kernel.

**Cause.** A shard [submits some transfers itself](../disk-submission.md), and the kernel can block in that call. A device that is about to be suspended equals a healthy one until then.

**Considered, not built.** Submitting every transfer on a kernel worker ends it, and adds a wake-up to each commit. Only the thread of the disk that has stopped is blocked, and its chunks fail over in either case.
