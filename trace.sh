#!/bin/bash
export NET_TRACE=$(mktemp -d /dev/shm/net-trace.XXXX)
bench/compare.py build --repeats 1 "$@" 2>&1 | tail -n +2 | cut -c8-
python3 analyze.py; rm -r $NET_TRACE
