import sys,collections,re,subprocess
out=subprocess.run('perf script -i /tmp/shard-perf.data -F comm,ip,sym,dso --no-inline',shell=True,capture_output=True,text=True).stdout
def cl(s):
    m=re.match(r'\s*\w+ (.*) \((.*)\)$',s); n,d=m.groups()
    if n=='[unknown]': n='?'+d.split('/')[-1]
    n=re.sub(r'cleat::|std::|absl::\w+::|\(anonymous namespace\)::|internal_any_invocable::|container_internal::|LocalInvoker<false, void, |RemoteInvoker<false, void, ','',n)
    return n[:44]
inc=collections.Counter();own=collections.Counter();cal=collections.defaultdict(collections.Counter);N=0
for b in out.split('\n\n'):
    L=b.strip('\n').split('\n')
    if L[0].strip()!=sys.argv[1] or len(L)<2: continue
    st=[cl(x) for x in L[1:]]
    if any('WaitForEvents' in x or 'SpinFor' in x or 'sched_yield' in x for x in st): continue
    N+=1;own[st[0]]+=1;cal[st[0]][' < '.join(x[:26] for x in st[1:3])]+=1
    for s in set(st): inc[s]+=1
print(N)
for s,n in [x for x in inc.most_common() if x[1]<N*.6 and not re.match('void|auto|Local|Remote',x[0])][:int(sys.argv[2])]: print('%.1f %s'%(100*n/N,s[:34]))
for s,n in own.most_common(int(sys.argv[3])):
    print('* %.1f %s'%(100*n/N,s))
    for c,k in cal[s].most_common(5):
        if k/N>.004: print('  %.1f %s'%(100*k/N,c))
