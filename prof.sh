#!/bin/bash
sleep $1
pid=$(grep -l "net-0" /proc/[0-9]*/task/*/comm 2>/dev/null | head -1 | cut -d/ -f3)
perf record -q -g -F 4000 -e cpu-clock -p $pid -o /tmp/shard-perf.data -- sleep 4 >/dev/null 2>&1
