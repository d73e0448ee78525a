import sys, os, struct, glob, bisect, collections, gc
gc.disable()
V=[int(x,0) for x in os.environ.get('NET_VARIANTS','0').split(',')]
W=collections.defaultdict(list);A=collections.defaultdict(list);S=collections.defaultdict(list);R={};G=[];L=[];U=[];O=collections.defaultdict(list);B=[]
def var(ms):
    t=ms//500;n=len(V);r=t//n
    return V[((n-1-t%n if r&1 else t%n)+r//2*3)%n]
for f in glob.glob(os.environ['NET_TRACE']+'/*'):
    for r in struct.iter_unpack('13I12x',open(f,'rb').read()):
        t=r[0]
        if t==0: break
        if t==1: W[r[9],r[10]].append(r)
        elif t==2: A[r[6],r[7]].append(r)
        elif t==3: S[r[6],r[7]].append(r)
        elif t==4: R[r[6]]=r
        elif t==5: G.append(r)
        elif t==7: L.append(r)
        elif t==8: U.append(r)
        elif t==9: B.append(r)
        elif t==10 and r[4]%500>=100: O[var(r[4]),r[1]].append(r[2])
for s in S.values(): s.sort()
def leg(r): return [r[2]-r[1]-25,r[3]-r[2],r[4]-r[3],r[5]-r[4]]
def stages(g):
    w=next((w for w in W[g[5],g[6]] if g[3]<=w[1]<=g[4]),None)
    if not w or w[8] not in R: return
    r=R[w[8]];best=None
    for a in A[w[6],w[7]]:
        l=S[a[6],a[9]];i=bisect.bisect_left(l,(3,a[5]))
        for s in l[i:i+60]:
            if s[8]==a[8] or s[9]>=a[8]:
                if not best or s[5]<best[1][5]: best=(a,s)
                break
    if not best: return
    a,s=best
    return [g[4]-g[1],g[6]/1024,g[2]-g[1],g[3]-g[2],w[1]-g[3],*leg(w),a[1]-w[5],*leg(a),s[1]-a[5],*leg(s),r[1]-s[5],*leg(r),g[4]-r[5],100*w[11],100*(w[12]>0 or a[12]>0)]
F='%d K%d prev%d late%d sub%d W[%d %d %d %d] %d A[%d %d %d %d] log%d S[%d %d %d %d] %d R[%d %d %d %d] c%d%.0s%.0s'
groups=collections.defaultdict(list)
for g in G:
    if len(V)==1 or g[8]%500>=int(os.environ.get('SKIP',100)): groups[g[7],var(g[8])].append(g)
detail=[int(x,0) for x in os.environ.get('DETAIL','').split(',') if x]
t0=min(g[8] for g in G);t1=max(g[8] for g in G)
for k,l in sorted(groups.items()):
    u=[r for r in U if t0<r[4]<t1 and r[4]%500>100 and var(r[4])==k[1]] or [(0,0,0,0)]
    b=[sum(r[1]==i and t0<r[4]<t1 and r[4]%500>100 and var(r[4])==k[1] for r in B)*1600//len(u) for i in range(3)]
    l.sort(key=lambda g:g[4]-g[1]);n=len(l)
    per=collections.defaultdict(list)
    for g in l: per[g[8]//500].append(g[4]-g[1])
    p=sorted(x[int(len(x)*.99)] for x in per.values())
    print(*k,'/'.join(str(l[int(n*q)][4]-l[int(n*q)][1]) for q in(.5,.9,.99,.999)),'m',p[len(p)//4],p[len(p)//2],'busy',sum(r[2] for r in u)//len(u),'thr %.1f'%(sum(r[3] for r in u)/len(u)),*b,*('%s %d/%d'%(n,x[len(x)//2],x[int(len(x)*.99)]) for n,x in(('page',sorted(O[k[1],1])),('read',sorted(O[k[1],3]))) if x))
    show=os.environ.get('SHOW','50,99,big,own99') if k[1] in detail else os.environ.get('REST','')
    big=[g for g in l if g[6]>100000]
    for name,part in (('50',l[int(n*.48):int(n*.52)]),('99',l[int(n*.985):int(n*.995)]),('big',big[len(big)//4:len(big)*3//4]),('own99',sorted(l,key=lambda g:g[4]-g[2])[int(n*.985):int(n*.998)])):
        if name not in show.split(','): continue
        part=part[::len(part)//1500+1]
        rows=[x for x in map(stages,part) if x]
        if rows: print('',name,F%tuple(sum(c)/len(rows) for c in zip(*rows)))
if os.environ.get('STEPS'):
    t0=min(g[8] for g in G);t1=max(g[8] for g in G);s=collections.defaultdict(list)
    for r in L:
        if t0<r[4]<t1: s[' shard net copy client alloc'.split(' ')[r[1]],r[2]].append(r[3])
    print('; '.join('%s%d %d/s >200:%d >500:%d'%(*k,*(1000*sum(x>m for x in v)/(t1-t0) for m in(0,200,500))) for k,v in sorted(s.items()) if len(v)>200))
