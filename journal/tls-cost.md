# The cost of TLS

## Problem

TLS is on by default. A replicated 16 KiB write is encrypted three times and decrypted three times,
five of them on servers, whose budget is 75 us of CPU in all. The development kernel has no kernel
TLS.

## The cipher

One 16 KiB record on the development VM (AMD EPYC with VAES and AVX-512), in a loop of 20,000:

| Implementation | 16 KiB | 64 bytes |
| --- | --- | --- |
| OpenSSL 3.0 AES-128-GCM | 6.7 us | 0.33 us |
| OpenSSL 3.0 AES-256-GCM | 6.8 us | 0.35 us |
| OpenSSL 3.0 ChaCha20-Poly1305 | 5.0 us | 0.65 us |
| intel-ipsec-mb 1.3 AES-128-GCM | 1.3 us | 0.05 us |

Debian 12's OpenSSL does not use VAES. Its five passes would take 33 us of the 75.

## Options

1. `SSL_read` and `SSL_write` on a custom BIO: commit 20831f8.
2. OpenSSL for the handshake, then Cleat's own record layer on intel-ipsec-mb, as kernel TLS divides
   the work: commit d713e47, which removes option 1.

`cleat-floor --filter polling`, a 16 KiB request and a 64-byte response (two large passes). Three
alternating 1 s runs on a shared VM with a load average of 4 to 6:

| | p50 at depth 1, us | CPU for each round trip at depth 32, us |
| --- | --- | --- |
| 1. OpenSSL records | 52, 46, 54 | 31, 28, 37 |
| 2. Own records | 20, 25, 29 | 17, 10, 13 |
| Plaintext | 21, 14, 24 | 10, 13, 12 |

Option 2 is the choice: TLS is now within the noise of plaintext in this test. It also frees the
`SSL` object after the handshake, so an idle connection holds 4 KiB of heap at each end (measured
over 4,000 connections), and it updates keys every 2^23 records, which OpenSSL 3.0 leaves to the
application.

The costs are about 300 lines of security-critical code, and that intel-ipsec-mb exists only for
x86-64. To contain the first: the wire format is standard TLS 1.3, the unit tests run both
directions against OpenSSL's record layer (padding, split records and key updates included), every
single-bit change of a record is tested, and there is a fuzz target. With an OpenSSL that has VAES
code, `RecordCipher` could use EVP and drop the dependency.

A 16 KiB payload and its header need two records, because a record holds at most 16 KiB. Each byte
is encrypted once, and the second record costs under 0.1 us. Frames are copied into one buffer
before encryption and out of one after decryption; encrypting in place was not tried.

## In a cluster

`cleat bench` with 16 KiB writes on the memory profile, at commit dee6688, against `cleat dev up` with
and without `--plaintext`. Each figure is a single 4 s run on an idle 32-core machine, and the two TLS
runs differ by about as much as TLS differs from plaintext.

| | TLS | Plaintext |
| --- | --- | --- |
| p50 at 6,000 writes/s (T1), ms | 0.176, 0.147 | 0.126 |
| p50 at depth 1 (T5), ms | 0.153 | 0.104 |
| Server CPU for each write at peak, three replicas together (T7), us | 234 to 303 | 210 |

## Fuzzing

Each network parser's target ran for 10 minutes from an empty corpus under ASan and UBSan, with
`-max_len=4096`, and found nothing: `tls_record_fuzzer` 0.8 million inputs, `frame_fuzzer` 1.3 million,
`identity_uri_fuzzer` 4.2 million and `nbd_fuzzer` 17 million.

## The handshake

The first measurement was 3.5 ms of CPU on each side. I blamed ECDSA and tried Ed25519 certificates,
which changed nothing. The profile showed generic elliptic-curve arithmetic in the key exchange: the
machine's OpenSSL configuration prefers P-384. With X25519, 4,000 sequential connections took 12.5 s
instead of 32.6 s.

Even so, a handshake is ten times the latency of a write, so it never runs on a shard. The listener's
thread does the server side, a connector thread does the client side, and the shard receives an
authenticated socket. One thread completes 600 to 750 handshakes a second (busy machine). Four complete
1,600, with the clients in the same process (ddd681d; `cleat-floor --filter handshake --loops 7 --depth 8`).
Beyond about 3,200 handshake sides a second, more threads only double the CPU for each handshake, probably
in OpenSSL 3.0's global locks. That version shared the listening socket among its threads. It was replaced by one
acceptor that queues daemons apart from clients ([client-storms.md](client-storms.md)). Session resumption
is not built.

A burst of 4,000 attempts at first shared the connector's CPU until most of them timed out (897
connected). The connector now starts one attempt in each iteration (1,377 connected, which was the
listener's capacity with P-384; all 4,000 with X25519).
