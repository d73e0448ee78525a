#!/bin/bash
[ -x build/bin/cleat ] || exit 0
top=$PWD; out=$(mktemp -d); cd $out
variant() { mkdir -p $1/bin; ln -s $top/build/lib $1/lib
  printf '#!/bin/sh\nexport CLEAT_SWITCHES=%s CLEAT_TRACE=%s\nexec %s "$@"\n' ${1#?} $out/$1.trace $top/build/bin/cleat > $1/bin/cleat; chmod +x $1/bin/cleat; }
run() { i=$1; shift; for v in "$@"; do variant $v; done
  $top/bench/compare.py "$@" --workload t16 --volumes 1 --chunks 12 --rates 0 --duration-s ${D:-9} --warmup-s 1 --repeats 1 --working-set-mib 256 --interface $i 2>&1 | grep -v '^ms' | sed 's/ late.*//; s/commit //' > $i.txt; }
[ -z "$L" ] || run file_library $L &
[ -z "$M" ] || run mount $M &
wait; cat *.txt
for t in $T; do tail -n 4000 $t.trace | sort -n | awk -v t=$t '{l[NR]=$1;o[NR]=$2;b[NR]=$3; B+=$3; O+=($2>0&&!$3)} END{for(i=int(NR*.99);i<=NR;i++){n++;x+=b[i];y+=(o[i]>0&&!b[i])}; printf "%s in p50 %d p99 %d slow: bulk %d pages %d of %d; all %d %d of %d\n",t,l[int(NR/2)],l[int(NR*.99)],x,y,n,B,O,NR}'; done
cd $top; sed -i 's/^ROLE_FLAGS.*/ROLE_FLAGS = [[]]/' bench/file_scans.py
for s in $S; do echo $s $(CLEAT_SWITCHES=$s bench/file_scans.py 2>&1 | sed 's/, fstat [0-9]* us//g; s/ MiB.s//g' | tail -3); done
