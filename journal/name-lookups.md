# Name lookups that never block

## Problem

One absent etcd member with a slow DNS lookup ended the leadership again and again. Its probe timed out after 3 s, and
`curl_multi_remove_handle` then waited for the resolver's thread, on the one thread that carries all etcd traffic.

The project's other lookups had two faults of the same kind, both in the `Connector`. It kept each lookup in a `std::async`
future, whose destructor waits, so a command or a closing client hung until the lookup ended. And it discarded a result that
arrived after the attempt's 5 s timeout, so a name that took longer never connected. The listeners resolve their own addresses once, at
start-up, when nothing else runs yet.

## Options

| Option | Result |
| --- | --- |
| `CURLOPT_QUICK_EXIT`, which abandons the resolver's thread | Ends the reported fault in one line. But libcurl forgets an address after 60 s, so the next new connection to a *healthy* member waits for DNS, with the session's renewal on it. Each timed-out probe leaves another thread |
| One libcurl thread for each member | The same wait for healthy members, and shutdown still blocks |
| c-ares | Debian's libcurl is not built with it, and it bypasses NSS |
| **One `NameResolver` for both users; libcurl gets addresses through `CURLOPT_RESOLVE`** | Chosen. At most one detached thread for each name, and the last addresses are used while a lookup is repeated |

Only the last was built. It keeps the last addresses after any failure, not only after a temporary one: established
connections used to work through a wrong "no such name", and every request now asks the resolver. The cost is that the
first attempt after a host has moved goes to its old address. Every caller retries.
