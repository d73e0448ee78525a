# A strict mount

## Problem

Workarounds were 64% of the 4,470 lines of the FUSE adapter, and each round of them had left related bugs. Nearly all came from two things that the kernel did without the mount:
it served cached pages (K13, K33, K302), and it completed calls after their threads had gone on (K199, K237, K240, K241, K246).

## Decision

**The kernel caches no file data, and no call is asynchronous in the kernel.** The mount refuses to fill a page, and does not offer `FUSE_ASYNC_DIO`.
