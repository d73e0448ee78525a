#!/bin/bash
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
case $n in
0|1|2) (sleep 55; for f in $(grep -l "net-0" /proc/[0-9]*/task/*/comm 2>/dev/null | cut -d/ -f3); do grep VmRSS /proc/$f/status; done | xargs) & NET_VARIANTS=0,1,2,2048 ./trace.sh --rates 24000 --duration-s 48; wait;;
esac; true
