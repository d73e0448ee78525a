import sys,collections,re,subprocess
out=subprocess.run('perf script -i /tmp/shard-perf.data -F comm,ip,sym --no-inline --comms '+sys.argv[1],shell=True,capture_output=True,text=True).stdout
def cl(s):
    n=s.strip().split(' ',1)[-1]
    return re.sub(r'cleat::|std::|absl::\w+::|\(anonymous namespace\)::|internal_any_invocable::|container_internal::|void |LocalInvoker<false, |RemoteInvoker<false, |void, ','',n)[:36]
runs=[];prev=None;N=0
for b in out.split('\n\n'):
    st=[cl(x) for x in b.strip('\n').split('\n')[1:]][::-1];N+=1
    i=next((i for i,x in enumerate(st) if x.startswith('EventLoop::RunIteration')),None)
    if i is None: prev=None; continue
    st=[x for x in st[i+1:] if not x.startswith('RunReady')];k=tuple(st[:2])
    if k!=prev: runs.append((k,[]))
    runs[-1][1].append(tuple(st[2:]));prev=k
c=collections.defaultdict(list)
for k,v in runs:
    if len(v)>=3: c[k].append(v)
print(N)
for k,v in sorted(c.items(),key=lambda x:-sum(len(r)**2 for r in x[1]))[:9]:
    l=collections.Counter(s[-1][:26] for r in v for s in r if s)
    print(k[0][11:],k[-1],len(v),sum(len(r)>=5 for r in v),max(map(len,v)),*('%s=%d'%x for x in l.most_common(4)))
