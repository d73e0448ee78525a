# K1140, K1141: single requests of a volume's credential took unbounded work

**Found by** `BoundedWorkTest` (model-written). It inflates each field of each request that a writer's or reader's credential may send, and measures the longest event's CPU time and the response. It fails if a server has such a method that it does not send.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K1140 | One request of 15 MiB occupied the controller's thread for up to 0.9 s | Millions of empty or unknown fields were parsed, and copied with the request, before any check | `CheckValueCount` counts the values in the encoded bytes, and refuses over 131,072 |
| K1141 | After 7,000 reports of one credential, each `kGetVolume` returned 4.9 MB | It described every handle | It describes 1,024, and counts the others |

No event of the chunkserver took over 50 ms.

**Cost.** A second pass over a client's requests above 128 KiB. The reproduction of [K860](k860-client-floods-controller.md) now pads its requests with one large field, because millions of small ones are refused.

**Responses.** That bound is for one request. With 4 MiB of reader states in each response, one credential fetched 1.46 GB in 2 simulated seconds.
A controller now charges each response to a query to a second token bucket of 20 MB a second. A writer whose readers publish the largest states can then poll 4 times a second, instead of 10.

**Tests.** `BoundedWorkTest.MillionsOfValuesAreNotParsed` and `HandlesOfOneVolume`. `ResponseBytesOfOneCredential` fails without the second bucket.
